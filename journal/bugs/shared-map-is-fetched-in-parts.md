# A memory map that several workers fill is fetched in parts

Status: open

**Found by** a script of an independent tester (a model). After `--from` on two or three workers the result was right, but the fetched `m.bin` differed from
that of a run on one worker, and `m.seat-1.bin` lay beside it.

**Wrong guess.** That `--from` lost the data. A plain run on two workers does the same.

**Cause.** Each worker has its own copy. `runtime/worker/map_stamps.py` merges copies when blocks arrive at a worker. A fetch treats them as any
files of one name: `with_distinct_names` keeps them all, and gives the name to the last.

**Why it is open.** The client would have to merge by the stamps, which some maps lack: those that a step opens, and large ones that a single block
of a worker uses. Merging without them would be a guess.

**Test.** `test_a_map_that_blocks_on_two_workers_have_filled_is_fetched_whole` in `tests/known_issues/test_files_from_another_job.py`.
