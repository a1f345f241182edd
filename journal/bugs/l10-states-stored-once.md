# One damaged object lost a saved iteration, or a final state

Status: partly fixed

**Found by** an independent tester (a model). The manual admitted it.

**Cause.** States were stored once, since an earlier checkpoint could recompute them.

**Fix.** Every object of a checkpoint is stored twice, or in chunks with parity if it is over 8 MiB. The chunks are views of the
state, so saving takes only the parity's memory more. A checkpoint's size counts both, so the store's reserve does.

**Cost.** A worker's state takes twice its size up to 8 MiB, and an eighth more from 64 MiB on.

**Test.** `tests/data/test_one_damaged_object.py`. On a real cluster,
`test_a_flipped_bit_loses_neither_a_saved_state_nor_a_final_one` in `tests/faults/test_stored_objects.py`.

**Left.** What earlier releases saved stays as it is, until the job saves again.
So one damaged object still loses such a state. No fix was tried. This has no expected failure: the copies would have to be made by a cluster
that runs on an old store, which is no quick test. The stored cluster of 0.4.0 in `tests/upgrade` has such objects, with no `.copy`.
