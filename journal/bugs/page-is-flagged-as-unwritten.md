# A page that was flagged as unwritten had new contents

Status: fixed

**Found by** a test of [the copy of changed pages](../changed-pages.md#two-wrong-guesses-of-which-one-gave-a-wrong-image), before any release had that copy. An independent tester (a model) noted that the cause was never confirmed.

**Cause.** It is confirmed now. `mremap` moves an untouched, watched mapping beside another, and the kernel joins them. `mremap_userfaultfd_prep` then drops the watch of the
joined mapping, whose old pages keep their flags through any write. After those steps, a written page still showed bit 57 in `pagemap`.
A mapping that had been written, moved away and moved back did not show it.

**Fix.** The guard that was added then is the right one: a page counts as unwritten only while its mapping is watched, and all flags are cleared before a new watch.

**Cost.** It was not measured.

**Test.** `test_a_copy_has_the_writes_to_a_mapping_that_mremap_has_joined_to_another` in `tests/snapshot/test_buffer.py`. Without the guard its image has the old bytes.
