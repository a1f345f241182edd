# Private mode does not order two ranks' uses of a name by their messages

Status: fixed

**Found by** an independent tester (a model). With no shared file system, GROMACS failed over a file that a rank had looked for long before another wrote it, and OpenFOAM over an early listing.
Blocks that ask whether a folder exists before they claim it by `mkdir` counted 90 cases for 60. Of three ranks that wrote one name in turn, the first kept it.

**Cause.** Only iterations order the ranks' notes, and a program has one.

**First fix.** A program's ranks announce each new name to the coordinator before they make it. A look that finds no announcement has come first, and is no need.

The coordinator numbers the announcements, and a listing needs only those that have come before it. OpenFOAM's `damBreak` and a box of water in GROMACS now complete.

*The last writer.* Each message carries a logical time, in four bytes of its envelope that were padding (`Port.stamp`). A version yields to one that another rank has begun at a later time.
Versions that no message orders still go by rank. Ordering them by the time of day made the names of a log's parts differ from run to run.

*The `mkdir`.* The loser's call fails, though it has looked first. That alone breaks `if not exists: mkdir`, so the first rank to look reserves the name, and the others' looks wait for it (`directory/reservations.py`).
A rank also finds the folder of one that is a step ahead, as under `mpiexec`.

**Its cost.** A look for a missing name takes a second round trip: 439 to 605 µs, against 244 to 302 (three runs each, on a busy host).
It waits while a rank that has just looked for the same name runs on, for up to 20 ms of that rank's processor time. A program's listing takes a round trip.

**What that left.** In a constructor or `setup`, before its first message, a block that has looked first may still make a folder that another has made. Released jobs have every block run
`if exists: rmtree` and then `mkdir` there. Up to the answer, their calls are those of a claim, and each needs the opposite answer.
Both other answers were tried, with three ranks' real directories and four habits. Each gave the claim one winner, and each broke jobs that are right today:

| in `setup` | today | a look finds the other's folder | the loser's `mkdir` fails |
| --- | --- | --- | --- |
| a claim that looks first | **3 winners** | 1 winner | 1 winner |
| `if exists: rmtree`, then `mkdir` | works | fails | fails |
| `if not exists: mkdir` and build a file there, then read it | works | fails | fails |
| `if not exists: mkdir`, then write a file of its own | works | works | fails |

The third makes the same calls as a claim that does its work in the folder, even after the answer. So a stop by name cannot be kept to claims either.

A rank at first reserved only four names at a time. An independent tester (a model) saw `if not exists: makedirs` of five new levels fail in 15 of 32 tries. It now reserves sixteen (`test_a_rank_reserves_every_level_of_a_deep_makedirs`).

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md): nothing infers whether ranks share a file any longer. They have one directory, as under `mpiexec`, unless the job says `--folders each`. The code that this bug was in is gone.

**Cost.** A job that writes needs a shared folder, or that option.

**Test.** `tests/directory/test_folders.py` and `tests/directory/test_on_a_cluster.py`.
