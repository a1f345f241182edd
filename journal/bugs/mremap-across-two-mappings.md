# `mremap` fails across a checkpointed mapping and a new neighbour

Status: open

**Found by** the work on [changed pages](../changed-pages.md).

**Cause.** The kernel does not merge a new mapping with one that a `userfaultfd` watches, and `mremap` grows only a range within one mapping.

glibc's `realloc`, NumPy through it, and Python's `mmap.resize` should not meet this. Each remaps only what one `mmap` made, and `realloc` copies if that fails. This is reasoned, not tested.

**A fix** would end the watch when `mremap` fails so, and repeat the call. That needs a stop at every `mremap`, of which `realloc` makes many.

**Test.** `tests/known_issues/test_programs.py::test_mremap_spans_a_checkpointed_mapping_and_a_new_neighbour`
