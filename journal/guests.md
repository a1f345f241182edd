# Which jobs can share a machine, and who goes first

Guests, nice values and pauses are gone. [Control groups](cores-by-control-groups.md) have replaced them.

## The problem

[Spread jobs](fleet-of-processes.md) waited for a core a third of their time or more, on machines with 1.3 to 2.6 idle cores. Those with serial phases did worst. Was the kernel steered badly, or was the load too high?

## Method

The fleet's solvers, with steady loads and halved iterations, ran on eight CPUs of a busy 32-core Intel VM. One run changed its mechanism in shuffled windows of 4 to 10 s, with each job's slack held still.
A job's figure is its time over its own baseline, less what the hypervisor stole. One window can be off by 0.1 or more, and no answers were checked. Twelve times a second we also read where every rank was,
to count the CPUs that were idle while ranks were queued.

## Whole jobs in pairs

One window of each, with the weights of [before](cores-through-the-kernel.md), and equal slack unless it says otherwise.

| pair | times | idle cores | of which with ranks queued |
| --- | --- | --- | --- |
| `thruster`, `aquifer`: both serial | 1.39, 1.24 | 1.5 | not counted |
| `thruster`, which is urgent, and `burner` (two windows) | 1.15, 1.18 | 0.4 | 0.4 |
| `tokamak`, `pendulums` | 2.07, 1.93 | 0.1 | 0.1 |
| `oilfield`, `seismic` | 1.50, 1.71 | 0.2 | 0.2 |
| `aquifer`, `groundwater` | 1.17, 2.73 | 1.1 | 0.8 |

**No pair stayed within 1.10.** Each needs more than the machine has. The kernel wastes little, except beside a job that waits hundreds of times a second. Two serial jobs leave cores idle because at times both are in their serial phases.
A machine delivers about 7.4 cores if one of its jobs is wholly parallel, and about 6.5 if none is.

## A host and a guest

So the case that can work is a whole job with serial phases, the *host*, and a part of another that has slack to spend. Here `tokamak` has a claim of 6 and 40 s of slack. The guest has 27 ranks that never wait for another machine,
a claim of 2, and 150 s. Each group of rows is one run, with three or four windows of each.

| | the host's time | the guest's cores | CPUs that the host lacked, though it had ranks queued |
| --- | --- | --- | --- |
| nice values, and pauses | 1.07 | 1.3 | 0.3 |
| nice values alone | 1.25 | 2.3 | 0.5 |
| nice values of 3 and 19 | 1.19 | 2.6 | 0.9 |
| the same, with the host pinned | 1.15 | 2.6 | 1.1 |
| `SCHED_IDLE` for the guest | 1.09 | 2.4 | 0.3 |
| the same, with the host pinned | 1.13 | 2.4 | 0.9 |
| | | | |
| nice values, and pauses | 1.23 | 2.0 | 0.5 |
| **`SCHED_IDLE`, and pauses** (chosen) | 1.12 | 2.1 | 0.2 |
| the same, with the host at nice 0 or 6 | 1.13 | 2.0 | 0.2 |

A still earlier run, of two windows each, had it the other way round: 1.07 with nice values and 1.21 with `SCHED_IDLE`, at the same cores for the guest. The last column is steadier than the times, and decided it.

A weight acts only within one CPU's queue. A CPU that runs a nice rank is not free, so a rank that wakes is not sent there, and the kernel seldom balances busy CPUs. One that runs only idle threads does count as free.
A guest still costs its host about 5% for each core that it takes.

Between equals `SCHED_IDLE` loses: `thruster` and `burner` took 1.11 and 1.43, against 1.15 and 1.18. So a guest must have twice the slack of the most urgent job, and at least 20 s. Pauses still give it its claim.

## What gained nothing

| idea | outcome |
| --- | --- |
| Ten steps of niceness for slack, not five, and nice 0 for the serial rank | 1.18 and 1.13, against 1.15 and 1.18. At equal slack one window each gave 1.58 and 0.91 against 1.73 and 1.00, which was not followed up. |
| The kernel's own slices, not 20 ms | 1.22 and 1.17 |
| Nice -10 for the serial rank, on two machines of four cores | no better than nice 0 |
| For three LAMMPS jobs with one rank a worker: no weights, no pauses, twice the steps for use, or `SCHED_IDLE` for light ranks | all 1.06 to 1.08, in five windows each, with 6.6 cores in use |

**A wrong guess:** we first found that an urgent job took 1.35 to 1.6, and blamed the range of the weights. A priority needs two iterations to arrive, and our windows had begun sooner.
Control groups were not tried, since an ordinary user seldom has one to divide.

## A claim that was overdrawn

A test failed once, when a hog with a claim of 0.5 had used 0.607 cores. We ran its two jobs for 30 s beside busy loops, and took every window of 4 s. There were three causes.

| the hog's cores: mean (most) | quiet | loops that stop and start |
| --- | --- | --- |
| before | 0.54 (0.68) | 0.75 (1.73) |
| a worker saves up no claim that it leaves unused, looks sooner when it has little in hand, and is charged for its own time | 0.52 (0.57) | 0.47 to 0.56 (0.61 to 0.93) |

Looking sooner raised the worker's own time from 0.04 cores to 0.07, which is why that is charged. What is left is probably the allowance of twice the last round's use, which for the first iteration is twice the setup's.

**A claim is in cores, not in shares of what is left.** Where strangers took half of the CPUs, the hog still got its 0.5, and its neighbour with a claim of 1.5 got 0.1. That is not mended.
