# One damaged object lost a saved iteration, or a final state

Status: fixed

**Found by** an independent tester (a model). The manual admitted it.

**Cause.** States were stored once, since an earlier checkpoint could recompute them.

**Fix.** Every object of a checkpoint is stored twice, or in chunks with parity if it is over 8 MiB. The chunks are views of the
state, so saving takes only the parity's memory more. A checkpoint's size counts both, so the store's reserve does.

**Cost.** A worker's state takes twice its size up to 8 MiB, and an eighth more from 64 MiB on.

**Test.** `tests/data/test_one_damaged_object.py`. On a real cluster,
`test_a_flipped_bit_loses_neither_a_saved_state_nor_a_final_one` in `tests/faults/test_stored_objects.py`.

**Earlier releases.** What 0.4.0 and before saved stayed single until the job saved again, which an ended job never does. Readers already looked for a `.copy`,
but for the one of `--from`. So [the scrub](../scrubbing.md) now writes it, as it would a lost one, and no manifest changes. `tests/store/test_scrub.py` and
`test_a_scrub_gives_every_stored_state_a_second_copy` in `tests/upgrade/test_stored_cluster.py` test that.
