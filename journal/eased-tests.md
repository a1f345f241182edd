# A second look at the tests that were eased

These tests were changed or dropped between 0.5.0 and the first release with ranks as processes. A model that wrote none of the changes judged each.
All trials ran on four cores of an overloaded host. "Read" means that the verdict rests on the change and its journal, with no run.

## Put back

| change | verdict and outcome |
| --- | --- |
| A kill during a replay accepted any later attempt, in place of exact counts of rollbacks. | Less strict. It demands exact counts again, which are 2 and then 3 in today's scenario. It still accepts a save below 100, which the new attempt may rightly have made. |
| A replay's bill was bounded by its job's time, in place of 4 minutes. | Less strict, since a slow job passes. The old bound is back in a second case that runs alone. The busy case stays as it is. |
| Programs with children were left out for root in Docker. | Less strict, with no reason given. They are back, and pass. |
| A cluster's start on a full disk was tried only with `state_only`. | Less strict. It is tried with images too, and passes. |
| A store with room for two checkpoints was tried only with `state_only`. | Less strict. A case with images has the same margin, and passes. |
| The audit believed an attempt that reported its fast copy lost. | Less strict. Where an injector ran, it demands faults on two holders, or a pause or a cut since the copy was made. |
| Four tests of leavers' files, and two mutants, went with the code that they tested. | A leaver no longer stores files, so there is no upload to delay: they travel with each rank. A test shrinks a job that has saved nothing, and catches the new `leaver-loses-files`. |
| The campaign did not read programs' saved work in mid-run. | Less strict. It now compares their saved lines and files with `mpiexec`'s, and demands that saved rows stay. |

## The old form fails

| change | verdict and outcome |
| --- | --- |
| The test of a claim saved every 10 s, in place of every second. | Less strict. The old form got 0.60 where it demands 0.7, in one run of four. It is [an open bug](bugs/claim-is-not-kept-whole.md). |
| A test passes `unchanged=["cffi"]`. | What it asserts is the same, and alone it needs no such option. But the refusal that it avoids is [an open bug](bugs/run-refuses-a-right-script.md). |
| The `--sharing` campaign had three long jobs and a head start. | Less strict, as it was. It was taken out, and [later rebuilt](bugs/sharing-campaign-misses-its-coverage.md) when the old workload's demand proved to rest on luck. The message library is still built first, as a wheel brings it. |
| The campaign demands a refusal of `--from` a job with variables. | Less strict. The old demand is [an open bug](bugs/from-refuses-a-job-with-variables.md). |

## As strict as before

| change | why |
| --- | --- |
| The drought's cliff moved from 1,500 to 2,000 at today's costs. | At 1,500 only the test's premise fails: the first job takes 1.04 and is not late, and its neighbours take 0.96. The old cliff stays with light ranks. |
| Three tests that wait for a shrink run alone. | Read. Their demands are the same. On busy cores a job has no slack, and a shrink would make it late. |
| `keeps-running` excuses waits after the last iteration, and faults of the job's own machines. | Read. It checks that a drought stops no iteration, and neither case is that. No other check bounds the wait after the last iteration. |
| The simulation's limit on progress grows by what a slow machine adds. | Read. It excuses only slowness that the test itself injects, after the patience has begun. |
| The simulation's judge accepts a lost fast copy after a cut between its reader and last holder. | Read. It needs an injected fault for every holder. |
| Two tests of full disks give images 400 MiB more. | Read. The disk is then filled, so the room is not left, and the old cases stay. |
| A flipped bit in an unchunked object is tried with `state_only`. | Read. That keeps the old form of the object, and the other case has images. |
| The corpus does not compare states that hold a descriptor's number. | Read. Two plain runs differ in it. The jobs still report whether a move has kept it. |

## Less strict, and not put back

These were only read. Each needs more than undoing a change.

| change | what is missing |
| --- | --- |
| `on-a-core` and `cores-fit` leave out floating ranks, and a running rank's work is trimmed by up to a tick. | The trimming is within the clock's error. Floating ranks hold no core, so the old check cannot apply, but nothing audits their use against their claims. |

## After the steering's promises were restored

These were judged later, again by a model that wrote none of them, on an overloaded host.

| change | verdict and outcome |
| --- | --- |
| A job whose work leaps in an endless drought, beside four others, had to be on time. For a while it had to take 1.10 to 1.5 times its time. | Less strict, and so was a second form that let the pool buy two machines back. The old test is back unchanged, and [the product was mended](bill-on-separate-machines.md#who-gets-the-idle-time). With light ranks the job is now on time too, so that case demands it, and the case in which it must be late has eight neighbours. |
| Lending must bill under 0.92 of `fixed` with three blocks a worker, in place of 0.85 with twelve. | Less strict, and the old form fails at 0.96. The new one gets 0.90. The simulator was rewritten in between, so it is not known how much of that is the product's. |
| No job may start in cores that another has yet to leave. | Dropped with claims, and the old form fails. A leaver on shared cores now ties up only its memory's share. |
| The load's check that a pinned job stays accepts the reason from before a takeover. | Right, since a new leader gives none. It also excused a status that had a reason of its own, which it no longer does. |
| The `--sharing` campaign's program has one rank a core again. | Stricter, and it needs the quiet cores that the campaign asks for. On five cores at a load of 200 it had no slack to share until the faults were over, so the campaign failed for want of a fault on its floating ranks. Alone it shared after 15 s, and gave `mpiexec`'s answer through eight such faults. |

The same seed was then run once on 15 quiet cores. It met every demand for coverage, with no wrong answer and a clean audit, but the watch for leaks failed it: three ranks outlived their folder by over 30 s.
The history has no ranks' ids, but only one worker outlived its attempt for so long. Its machine was cut off 0.2 s before its job rolled back, the leader was killed a second later, and then all controllers for 45 s.
It was dismissed 2 s after they were back. The watch is unchanged, and [the product was mended](bugs/replaced-attempt-keeps-its-ranks.md).

## Tried again for 0.6.0

Each test that is weaker than under claims was tried once more in its old form. The product passes none of them, so none is put back.

| old demand | now |
| --- | --- |
| Lending bills under 0.85 of `fixed`, with twelve blocks a worker. | 0.96, and 0.90 with three. |
| In a drought, the neighbours of a job that leaps take under 1.06. | It still fails, as [an expected failure](bugs/steering-misses-in-simulation.md). |
| A busy memory bus that the probe misses is not taken for work, with no other job on the machine. | It still fails, as an expected failure in `tests/known_issues/test_pool.py`. |
| No job starts in cores that another has yet to leave. | Read. It speaks of claims, which are gone. |
