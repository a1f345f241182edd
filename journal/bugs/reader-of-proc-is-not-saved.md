# A script that runs `ps` without a pause is hardly ever saved

Status: partly fixed

**Found by** an independent tester (a model), from what [the design](../plain-mode.md) admits. It has been reproduced.

**How it shows.** Of 50 saves, plain mode refused all, and namespaces 17 (one run each). `status` names the cause.

**Cause.** A rank cannot be saved while it lists `/proc`, or has a file open there. Plain mode makes `ps` so slow that this is nearly always so.

**Fix.** A freeze for a save lets a process that has something open in `/proc` or `/sys` run on, for up to 2 s, while the others stand still. So `ps` ends, and no other starts.
A file about the host, such as `/proc/meminfo`, is opened again by name if its position is 0. On a host with 800 processes, plain mode then refused 1 of 30 saves, against 28.
Namespaces refused 3, against 10. Those were amid `/sys`, which that first version did not wait for (one run each).

**Cost.** The first save that is refused for a file that stays open takes 2 s. At first each did, as another tester found, so the tracer now remembers such descriptors.

**Still open.** A file that is kept open and is about a process, or whose position is not 0. The kernel does not show the text that it holds for a half-read file, and reading the rest would take it from the rank.

**Test.** `test_a_rank_is_saved_though_it_starts_one_reader_of_proc_after_another` and the test before it. What is open is in `tests/known_issues/test_ranks.py`.

**Not reproduced.** One run of the tester's case stood still for 29 s, on a host with a load of 130. In twelve more, four at a time on three cores of an equally busy host, each stood still once, for 2.0 to 2.2 s.
