# Releasing 0.6.0

## What depends on the release's number

Every commit since 0.5.0 had called itself 0.5.0, so nothing that compares the number had ever seen it change. We read each use.

| use | outcome |
| --- | --- |
| Links, `join` and the roster | They compare the links' own version, and only print the number. |
| A job's list of packages, and a machine's fingerprint | Both leave Ebbtide out. |
| A Python job with `--python` | Its environment must have the machine's release, but only when ranks start afresh. A restored rank is not checked. |

The last check could have been dropped, since the messages of a rank are a stored format. It stays, because a new worker with an old environment has never been run. The changelog has the step.

## The code that guessed

35 files with 5,918 lines are gone since b21e84fa. `directory` and `job` are 4,580 lines smaller with what replaced them. Two stubs of 14 lines in all remain, which saved ranks still load.
The whole source grew by 4,700 lines, through other features.

## Checks before the release

All ran on two CPUs that other work shared, shortly before the last commits.

| check | outcome |
| --- | --- |
| Fifteen programs with awkward habits, on an install from a git URL | All right |
| The corpus | 673 of 708 jobs were right, and none differed. The last 212, with the other 35 among them, were run again on the released code, and were right. |
| `tests/upgrade` | 143 of 145 passed, with b21e84fa's private, shared and not yet undone jobs among them. |
| A cluster and suspended ranks of a9427516, by the tests of b21e84fa's | All opened, and ended right. |
| `benchmarks.programs` | Not run |

**One test of upgrades reached its limit of 400 s,** beside the corpus. Building two wheels took about 150 s of that. It passed on six cores.

**In the other, a whole cluster died at once.** A second checkout had run the same fixture, whose cluster has a fixed name, and `down` ends every process of that name.
The lock against this lay in `TMPDIR`, which each process of the tests has to itself. It is now in `/tmp`, and the test passed.

**Sixteen jobs of the corpus were left undisturbed.** They had waited over 10 s for a turn at the store, and the harness took that line of `status` for a refused snapshot. It now waits on, and they were right.

**`file_emptied_by_c` once completed with no flag,** where it should stop and ask for `--folders`. That showed [two faults](races-with-an-open.md), which are fixed.

## The final checks

Each ran once on 9f67c8e7. They shared eight cores of a busy host, and had six minutes.

| check | outcome |
| --- | --- |
| An install from a git URL | It gave version 0.6.0. |
| `ebbtide demo` on that install | The same bits as `mpiexec`, after one rollback. It took 0.92 of the time and 0.70 of the bill, but the host's load blurs both. |
| Fifteen programs with awkward habits | Ten were right. Time ran out before the other five ended. |
| `tests/upgrade` | 92 passed and none failed. Time ran out before the rest. |
| A cluster and suspended ranks of a9427516 | Not reached |

The final runs of [the clients' records](checking-clients-records.md) and [the campaigns](campaigns-on-busy-cores.md) are in their own entries.
