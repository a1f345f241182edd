# A repeated `--submission-id` with a new `--env` gets the old job

Status: fixed

**Found by** an independent tester (a model). `run` printed `mesh=coarse` for `--env MESH=fine`, and exited with 0.

**Cause.** After the refusal the client tried the packing of 0.2.0, without the environment.

**Fix.** The second try has the environment too.

**Test.** `tests/live/test_repeats_and_arrays.py`.
