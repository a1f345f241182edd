# `mremap` fails across a checkpointed mapping and a new neighbour

Status: fixed

**Found by** the work on [changed pages](../changed-pages.md).

**Cause.** The kernel does not merge a new mapping with one that a `userfaultfd` watches, or that came of a mould. And `mremap` grows only a range within one mapping.

**Fix.** From a process's first watch or restore, `mremap` stops at the tracer. One that fails so is made again for each part. [The options](../changed-pages.md#mremap-across-two-mappings) are in the journal.

**Test.** `tests/snapshot/test_shortcuts.py::test_mremap_spans_a_saved_mapping_and_a_new_neighbour`
