# Each rank of MPICH grows by 4 KiB for every other rank

Status: open

**Found by** an independent tester (a model), from what [the design](../mpi-over-our-libfabric.md) admits. It has been reproduced.

**How it shows.** A rank had 1,968 KiB of its own in a job of 2, and 2,236 in one of 66 (one run). So a job's memory and checkpoints have a quadratic part.

**Cause.** Each entry of MPICH's table of addresses has room for UCX's pointers, and so lies on a page of its own.

**No fix was tried.** It takes an MPICH that is built without UCX, and saved ranks need the present package.

**Test.** `tests/known_issues/test_ranks.py`.

**It is eight times worse with huge pages.** An independent tester (a model) measured 35.7 KiB for each other rank in real jobs, on a host whose huge pages are `madvise`, and 36 GiB for an idle job of 1,024 ranks.
`HUGE_PAGES` in `job/environment.py` makes all of each 32 KiB entry resident. Turning them off while MPI starts should bring back the 4 KiB. The test runs without that variable, since its effect depends on the host.
