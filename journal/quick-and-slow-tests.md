# Quick and slow tests

**Problem.** `make test` ran all 6,874 tests. On 32 busy cores, 28 at once, they took 15.5 minutes and 22,000 seconds between them. So nobody with two cores could run it.
Thirteen more cases ran one by one afterwards, because they needed quiet cores.

**Choice.** A test is quick if its folder holds state machines, simulations or a few small processes, it uses no cluster, and it is not marked `long`. `make test` runs those,
and the first case of each of 29 tests that are marked `story`. `make test-slow` selects the negation, so no test can fall between the two. A new folder is slow until it is listed.

| option | why not |
| --- | --- |
| A file of timings | It is wrong after the next change, and depends on the host. |
| Every test without a cluster | Many start real ranks with no cluster. The Python jobs' tests alone took 2,100 s. |
| Failing a quick test that is slow | A busy host would fail it. `make test` prints its ten slowest instead. |
| Sharing more clusters | The time goes into ranks' work: one fault test takes 100 s on one core, and the shortest stories, with their clusters, take 6. Fault tests also damage their clusters. Only the audit's recording, of a minute or more, is newly shared. |

**Figures,** each from one run on two cores of a 32-core host with a load of 150 to 200. The aim for the first two together is 20 minutes; no quiet host was tried.

| run | time | outcome |
| --- | --- | --- |
| The 29 stories, two at once | 9.7 minutes | All passed. |
| The 2,989 quick tests, two at once | 11.8 minutes | None failed for want of time. |
| The stories, four at once | about 9 minutes | Three ran out of time, with no wrong answer. |

On all 32 cores, beside two fault loads on five of them, `make test` took 95 s (aim: 5 minutes) and `make test-slow` 14.2 minutes. With its install and lint, `.ci/run` took 18.5 minutes (aim: 20), on a host that already had Debian's packages.

**Wrong guess.** That tests of clusters mostly wait, so that two cores carry four. Since ranks became processes they mostly compute, and four at once were little faster than two.
So the default is three tests for every four cores, from 2 to 24. Long tests start first, but the cases of one test stay in a row: four clusters of 120 workers would otherwise start at once.

**Tests that needed quiet cores** are now in `python -m benchmarks.quiet`, with their limits unchanged, and all twelve cases passed there in 204 s. The thirteenth, of `usleep`, now allows for a slow move.
The suite asserts the same decisions in virtual time. There a job gets 0.95 of its claim, where real time could demand only 0.7, and both mutants of those rules are still caught.
Three things are checked only by the benchmark: that load alone makes the default policy resize a real job, the bill of a real replay in minutes, and that a rank naps after a second's wait.

**The one failure** of the first run looked like a slow host, and was [a bug](bugs/filter-overwrites-a-rewritten-argument.md). The checks that mutants still apply, 218 tests, now take a second in `make lint`.
