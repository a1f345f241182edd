# The baseline on shared cores

## The problem

Steering by load spends the slack that the baseline gives, so each percent of error is a percent of the bill, or a late job. On [the bill's real solvers](where-the-bill-goes.md) the estimate was 0.86 to 0.98
of the truth, and in the trials 0.79 to 1.14. It was built for a job that starts alone, and keeps to its cores. Now most jobs float on full machines from their first seconds, and a program may have spare ranks.

Unless stated, figures are from four cores of a 32-core VM whose other cores were busy. Two runs of `mpiexec` often differed by 10% there. Jobs ran for 8 to 30 s.

## What sharing does to processor time

We recorded the workers' reports of two jobs of four that floated on the same four cores, between runs of each alone under `mpiexec`. Models could then be tried on the same input.

| job | the ranks' clock, over `mpiexec`'s time | the probe, over its time beside `mpiexec` |
| --- | --- | --- |
| Four Python jobs, with three blocks a core | 0.92 to 0.99 | 0.93 to 1.10 |
| Four programs with three ranks a core, and one with one | 0.93 to 1.05 | 0.95 to 1.04 |
| `groundwater` and LAMMPS, which wait every 1 to 4 ms | 1.08, 1.11 | 1.06, 1.01 |
| LAMMPS, with three ranks a core | 1.23 | 0.99 |

**We had expected sharing to inflate every job. It does not:** `mpiexec` fills its machine too, and the probe was no slower beside another job than beside it. Only a job that waits every few milliseconds pays, by about 0.1 to 0.3 ms a turn.
So the plain clock was right, and our corrections could only make it worse.

| correction | finding | now |
| --- | --- | --- |
| Neighbours cost 5%, or up to 12% as the probe rises | It believed every slowdown and no speed-up. Fed nine stretches of the recorded probes, it took off 1% in the median, and up to 10%. | Gone. What is left took off up to 2.5%. |
| A power of the size, fitted to the jumps at resizes | A sharing job's number of workers says nothing of its cores. | Gone. A saved model's correction is added in when it is opened. |
| A machine is slow if all its blocks slow down alike | A hot spot does that too, and a sharing job's blocks never move to clear it. | Gone. The probe alone says so, and a replay's sleeping workers report their simulated speed in its place. |
| Each block takes the speed of a stand-in's core | It was for pinned ranks at another size. | Gone. |
| A doubt for the scatter of iterations | It took uneven work for noise: 17% and 22% of two short runs, whose estimates were right to 2%. | Gone. |
| The wait for the slowest core, and stolen time | It added 0 to 2%. | Kept, and applied to programs too. |

We did not split the old 0.86 among the first three, since that needs the whole host. The model lost a fifth of its lines.

## One rule at any placement

Ranks that would share a core take turns on one clock, which lies in their machine's memory. The old model dropped the clock once any block had moved, and used the phases' sums with the waits last seen.
A program has no phases, and its rounds cut its steps anywhere, so that could not serve one with spare ranks.

Let C be the clock's advance, R the computing of its slowest group of ranks, and F that of the slowest fixed-size core, at the speeds that count. The estimate is **F + (C - R)**. Where no core's ranks are parted and machines are alike, that is C.

| step | why |
| --- | --- |
| A clock for each rank, which needs no shared memory | Tried first. The median error of 14 runs was 3%, but LAMMPS with three ranks a core read 1.44: a rank's waits for its own core's ranks are in F already. Set aside. |
| If C is below R, the estimate is F times C / R | Ranks on fuller machines run in later rounds, and each round's slowest would add up. |
| A program's rounds are joined for 3 s | Round by round, `shield` read 0.88, and joined 1.00 to 1.06. |
| Waits count only as far as F cannot have them | **Found by the bill's benchmark,** where a program with a serial phase read 1.07, and ended at 1.16 believing itself on time. Once its first rank was parted from its core's others, that phase was both in F and a wait. The bound also brought the 1.44 to 1.10. |
| Parted ranks regroup on their machine | With that bound and a clock for each rank, jobs with uneven ranks read 0.86 to 0.94. Any three ranks wait for the slowest about as a core's three would. |

Three programs with three ranks a core, widened to twelve workers on three machines, then read 1.03, 1.01 and 0.96. About 0.025 of each is Python's imports, which count for every rank.

## Uneven machines

A job is held to the mean speed of its workers' machines. With one rank a core, it is held to the slowest as far as `mpiexec` would need as many machines: else every large job would be late by no fault of ours.
The bill's benchmark holds such a job to the mean, and so is stricter. One that had a rank on a slowed machine read 1.26 by that measure.

With one of two machines 1.37 times slower, a clocked job read 0.98, and as a program 1.03. Real solvers read 1.00 to 1.07, and once 1.18. **But that truth is doubtful.** The timer that slowed a loop of sines by 1.26 to 1.40 slowed three solvers under
`mpiexec` by 1.33 to 1.58, and the probe by 1.5 to 1.7. A probe that is off in either direction raises the estimate, since the slowest counts. So a quarter of the correction is doubt. Really uneven machines were not tried.

A jump of 1.5 times is a fault, and earns nothing. A busier memory bus shows as a rise of the probe's time from memory over that in cache, and is taken out as far as the job streams. A small Python program had passed for one that streams,
by its interpreter, so 24 MiB of each of a program's ranks no longer count.

## The doubt

It is by how much the baseline may be too high: 0.3%, and 1.5% beside neighbours or where ranks take turns, and 0.15 ms for each turn, and up to 1.8% for a job that streams beside neighbours. That is 2 to 3% for the jobs that the policy lets share.
It covered every recorded job that waits seldom, but for imports. Less its doubt, the baseline of the three that wait most often was still 2 to 3% high. The policy gives those whole cores.

## Results

On a quiet host, the bill's `clocked` mix read 0.99 to 1.02. Its `solvers` read 0.86 to 0.94, and one 1.06, in a run in which the host was about 8% faster than for the references. So that run cannot show a gain.
Six of the fleet's solvers, on the busy host under the default policy and beside other processes, read 0.93 to 1.03.

**The programs that were kept untouched miss the target of 5%:** the median size of 16 errors was 12%. The three public ones are all tight, so the policy gave them whole cores.

| | alone | shrunk to half | under the policy, with other processes on its cores |
| --- | --- | --- | --- |
| Quantum ESPRESSO, for 5 s | -23% | -17% | +8% |
| Quantum ESPRESSO, for 24 s | -12%; +10% while our tests ran on its cores | +15% | |
| GROMACS | -4%, -12% | +13% | +23%, +46% |
| MrBayes | -2% | -12% | -10% |
| `particles`, with three blocks a core | -10% | | -5% |

Alone they read low. Open MPI's launch and its real messages are the likely causes, and were not measured apart. We did not trace GROMACS's +46%. In a shorter run, other processes raised its
baseline by 16%, of which computing was about a third, and the clock's waits the rest. None of these runs was late without seeming so, but that is weak evidence, since most were far too late.

## What is left

- **Messages.** The clock charges an ideal MPI's time, so a program that mostly copies them is held to less than the real one takes.
- **Tight programs that take turns,** because they are shrunk or have a stranger on their cores, compute more slowly, and that passes for work.
- **Spare ranks that add work.** No run with 24 ranks shows what 8 would have done.
- **A neighbour that slows the ranks and not the probe.** The timings once caught that on one machine of several, and no longer do.
