# Unsteady tests

**Problem.** Each whole run of about 7,400 tests had one or two failures, and seldom the same ones. None was a wrong answer.
The trials below ran six tests at once on eight cores of a busy host, which is the ratio that `make` uses.

## What failed, and why

| test | cause | change |
| --- | --- | --- |
| The tutorial: "worker crashed" | Its mark allowed 900 s, but `faulthandler_timeout` ended any test's process after 420 s. Under load it took 444 s, of which 253 s were the run under `mpiexec`. | The backstop is 1,020 s, and collection refuses a mark that comes near it. `mpiexec` runs beside the other steps, so the test takes 246 s. |
| Reading a failed job: never saved | The job raised after 30 iterations, or about a second, and a busy host may store its first checkpoint later than that. The manual promises no checkpoint by then. This cause was found by reading. | The job raises when a file appears, which the test makes once it has seen a save. The other tests that need a failed job's save already did so. |
| Shared memory under faults | Beside a job of 128 ranks, an iteration of many collectives took 0.7 s. The job completed, but just after the test's 120 s. | See *Heavy tests*. |
| The peak: jobs on more than ten machines | A spread job takes at most a third of a machine, which forces only 8 machines of 48 cores. The rest is chance: 9.7 to 11.1 in 14 runs, of which 3 failed. | The test's machines have 32 cores, which forces 11. It now gets 14.3 to 16.0, and kills three machines in place of two. Its assertions are the same, though the bound now tests only that rule. |
| A week's forecast: 200 s of 300 | Two simulations ran in turn, each a minute of a core. | They run side by side. |

## Heavy tests

Long tests begin each process's stretch, so all the heaviest clusters started together. The kernel shares the cores among sessions and threads, and not among tests:
one case of `test_main_job.py` had 21 runnable processes on average, where most tests have one to three. Beside it and the tutorial, six processes finished 17 tests in five minutes. Without the heavy tests they finished 238.

| option | why not |
| --- | --- |
| Longer limits | A fault test's limit is part of what it checks. |
| A control group for each test | It needs root, and would leave the 128 ranks little more than a core. |
| `nice` | With `sched_autogroup` it acts only within a session, and each service starts its own. |
| Fewer tests at once throughout | The whole run would pay for six files. |

So nine tests are marked `heavy`, and `make test-heavy` runs them first, a quarter as many at once. The cases of one file stay in a row.
Their bodies, limits and seeds are the same, but they meet less load by chance, and the test of shared memory was moved after it had missed its limit.
That test and the one of collectives still pass beside six ordinary tests on eight cores, in 106 s and 83 s.

**Wrong guess.** That the peak's 217 s of 300 were the danger. It took 214 to 247 s even on crowded cores, since it mostly waits by the clock. Its danger was a bound on a figure that nothing forced,
and that showed only when the figure was printed for many runs. A run that passes says nothing of its margin.

## Finding narrow margins

A throwaway plugin noted each wait that used over 35% of its limit, and delayed every `scale`, `suspend` and `cancel` that a test makes by 1.5 s, to show jobs that end before their test has acted.
It failed none of 2,496 tests of the commands, programs, stores and clouds. The narrowest margins were the forecast's, and 27 s of 55 for a job that crashes until it is given up (`test_like_a_script.py`), which stays as it is.

Among the tests of data it found two whose jobs, of a few seconds, ended before the test's kill or suspension. Both now run until a file appears.
Running one of them four times at once showed a third race, with no delay: after a shrink it killed the first worker in the list, which was still leaving, so nothing rolled back. It now kills a member, as do three helpers of other tests.
A failure with "was replaced during the restore" came from outside: a new hard link to a library changes its `ctime`, and a restore that is under way is then tried again.
