# Sharing a machine by control groups

## The problem

Jobs that shared a machine had *claims* on its cores. Workers enforced those with nice values for each rank, the idle policy for guests, and pauses. That took
about twenty constants, and needed a right that few hosts grant. Steering by measured load has no claims. It needs two things of a machine:
that the job with the least slack goes first, and a true figure for the idle time.

Earlier trials, on seven rented machines with three ranks a core, billed 0.78 to 0.84 of `mpiexec` with one control group for each job, and 0.82 with nice values. Their worst
stretches were 1.05, 1.10 and 1.41, against 1.19. That is within their noise, so groups won on being simpler: the kernel divides a job's weight among whichever ranks can run.

## Method

A real agent, coordinators and workers ran on four CPUs of a busy 32-core AMD VM, under Linux 7.3 with cgroup v1. A script stood in for the controller, and set each job's slack.
Jobs have a fixed size of 2. Most are the clocked solver of `benchmarks/bill`, whose iteration is 0.2 s in parallel and 0.3 s in series, so one needs 1.4 cores.
A *spell* is what a rank computes between two waits. One run changed its mechanism in shuffled windows of 3 to 20 s, one to eight of each. Answers were not checked.
Stretches are over `mpiexec`'s time, and can be off by 0.05 to 0.1. Figures compare only within one run.

## A weight is not enough

Five jobs overfill the machine. One has no slack, and the others have 30 s. Cells are the needy job's stretch.

| its spell; ranks a core | no groups | 64 times the others' weight | and slices of 0.5 ms for it | **the others' groups are idle** |
| --- | --- | --- | --- | --- |
| 20 ms; 1 | 1.55 | 1.04 | 1.12 | 1.00 |
| 10 ms; 1 | | 1.22 | 1.12 | 1.01 |
| 1 ms; 1 | | 1.35 | 1.27 | 1.04 |
| 0.25 ms; 1 | | 1.37 | 1.38 | 1.06 |
| 7 ms; 3 | 1.98 | 1.04 | | 0.89 |
| 3 ms; 3, with 32 times the weight | | 1.16 | | 0.90 |
| the machine's idle share | 0.00 | 0.00 | 0.00 | 0.01 to 0.03 |

**A wrong guess:** we took a factor of 64 for absolute priority. But a weight acts only within one CPU's queue. No CPU is free when a rank wakes, so it probably often joins its partner on one.
A CPU that runs only idle groups (`cpu.idle`) does count as free. We had [found the same](guests.md) of nice values, and had to find it again.

An idle group has a fixed weight of 0.3, where a process has 100. With 10,000 for the heaviest job, an idle one could not even end its iteration in order to be moved. So the heaviest has 32,
which leaves an idle one about 1%. The needy job took 1.05 with 32, and 1.04 with 10,000.

## The rule

| choice | reason |
| --- | --- |
| A second of slack halves a weight | That had held seven jobs within 1% of each other. |
| Far from the deadline, 28% more slack does | A job of hours has minutes of slack, and a small change in its estimate would otherwise swing it from first to last. One `asinh` gives both scales. No run was that long. |
| A job is idle below a quarter | That is 2 s of slack. Between equals, idle priority had lost. |
| A job with no slack keeps a quarter | A job that cannot be moved may stay late for good. By differences alone, it would pull all its neighbours down to its own lateness. |
| The weight is for each worker | A job that is spread then has the same priority on each machine, whatever part of it is there. |
| Slack falls by the time that ranks wait, and not by the wall | By the wall, an iteration of 5 s would swing a weight 32-fold. With no fall, a starved job would never hear that it had run short. |
| Workers tell the watchdog their waits | No share is guaranteed any more, from which it could work them out. |

With true slack fed back, three jobs that need 4.2 cores fared like this. The first has one rank a core.

| | groups | no groups |
| --- | --- | --- |
| three alike, with spells of 10 to 20 ms | 1.14, 1.14, 1.14 | 1.14, 1.11, 1.14 |
| the first has spells of 1 ms (without idle groups) | 1.16, 1.10, 1.10 | 1.12, 1.15, 1.15 |
| the first has spells of 0.25 ms (without idle groups) | 1.25, 1.11, 1.11 | 1.42, 1.04, 1.04 |
| the others have three ranks a core | 1.15, 1.13, 1.14 | 1.29, 1.13, 1.13 |

So **a job shares without loss if its spells last a few milliseconds, and should keep whole cores below one.** That is 1,000 waits for each second that it computes.

**Without the right to groups we do nothing.** Like jobs lose nothing by that, and a job with few ranks beside jobs with many lost 0.14. Nice values would help only a user who may raise
priorities but not make groups, and pauses only hand the loss to another job. The controller sees the falling slack, and adds machines.

## Where the groups go

They lie beneath the agent's own group, in one for the machine, so that two machines of one host do not weigh against each other. That one weighs a process for each core,
since the kernel spreads a group's weight over its CPUs. Agents and workers stay outside it, and so get at least half of a CPU.

Under cgroup v2, a group with children usually has no processes. Moving the agent down would have moved its memory and left a trace in a group that Slurm or systemd owns. Threaded groups need neither.
That follows the kernel's documentation: no host here has the `cpu` controller under v2.

A group is named after its agent's directory, and whatever started the agent removes it. We first let any agent remove any empty group of Ebbtide's, which needs no owner,
but has one cluster change what another has made.

## Idle beside a queue

A full machine still shows idle time. Plain C processes that meet at futexes show that it is the kernel's doing. Cells are the share of four CPUs that did useful work, for three jobs of two processes; about 0.97 was possible.

| spell | 0.3 to 0.5 ms | 2 ms | 10 to 20 ms |
| --- | --- | --- | --- |
| as it is | 0.77 to 0.82 | 0.87 to 0.89 | 0.93 to 0.95 |
| `SCHED_BATCH` | 0.76 | 0.90 | 0.93 |
| an idle spinner on each CPU, so that none sleeps | 0.79 | 0.81 | 0.85 |
| an idle thread that naps for 0.3 or 1 ms, so that the kernel looks again | | 0.89 | 0.93 |
| a *puller* on each CPU: an idle process that finds a queued rank in `/proc`, and fetches it by its affinity | 0.90 | 0.95 | 0.97 |

The cause was not traced. All 32 CPUs are one scheduling domain, most of which was busy with other work. This kernel also packs light threads together, bounds its search for an idle CPU, and skips some balancing at random.
Those are settings of the whole host, as is a domain of a machine's own, so we changed none.

Beside real workers, pullers in C cut the bill by 4.6%, 2.3%, 4.6% and 0%, the last on a machine with no idle time. Outside an idle control group they raised it by a quarter. We then built them into the agent, in Python.
They changed the bill by -1.5% to +4%, and **by +26% beside idle jobs,** with whom they compete as equals. With a nap after each turn that was +5%, and the gain was gone too. So they were dropped.
A puller in C that stands aside wherever an idle job runs might gain 3%. It would also bind ranks to one CPU for moments, which is unsafe for a library that counts its CPUs.

For real solvers with three ranks a core, slices of 20 ms billed 0.991 and the kernel's own 0.989, while `SCHED_BATCH` billed 1.09. Slices stay as they were.

## The idle time that agents report

It is the lesser of what the kernel found idle and what the machine's own jobs left, which covers a machine on a shared host and a replay's sleeps alike. Use is posted late, so
the second is a running balance; the lesser of two noisy readings each second would be too low. It was within 0.003 of the kernel's figure in nearly every window above.

## Whole cores

**On a machine with no CPUs of its own,** each worker pinned its ranks wherever the kernel had woken it. A CPU on which a rank naps looks idle, so two often chose one, and OpenFOAM took 68% longer.
Threads and floating ranks were tied to CPUs drawn once at random. Now the table holds one CPU for each core, no two whole cores share one, and a worker that is kept waiting moves its core to a CPU that was idle.
A rank that is not kept waiting polls as on an own core. Two threads beside two busy strangers had 0.5 of a core each, and now have 0.94 to 1.00. Reading only the first thread's waits gave 0.76.

OpenFOAM's dam break, with four ranks on the default cluster, ran three times in turn under each. The later release also has other savings, in tracing and in waiting. Both gave the same fields.

| seconds | `mpirun` | before | after |
| --- | --- | --- | --- |
| stepping, by its own clock | 6 to 7 | 13 to 16 | 6 to 7 |
| the whole command | 6.3 to 7.1 | 15.7 to 19.4 | 8.4 to 9.9 |

**A rank's own bindings** were kept within its worker's cores only after a restore. Every local rank is 0, so four ranks that bound themselves by that had 0.25 of a core each. They now have 0.89 to 0.94.
A look now and then would have been simpler than the tracer, but loses to a program that binds at every step.

**Pooling stays.** `burner`, with three ranks a core, took 0.96 of `mpiexec`'s time pinned, 0.86 pooled and, in another run, 0.82 floating. Sharing does the work as well, but a job of fixed size does not share.
**Roaming goes.** It took twice as long as pinning at two blocks a core, and gained only from six, which the manual advises against for such jobs.

## As built for 0.6.0: sharing cores

A machine's workers agree on its cores through a table in shared memory (`launcher/cores`). The [policy](../docs/scaling.md) decides whether a job shares.

| a job that | gets |
| --- | --- |
| keeps whole cores | One for each worker, or for each thread of a rank. Other jobs' ranks keep off. A worker's ranks are pinned there, unless it has several that compute for over 1 ms between waits: those run on any such core of their job. |
| shares | Its ranks *float*: the kernel runs them on any core that is not kept whole, so a worker of three ranks can use three cores. A rank that waits [soon sleeps](../docs/architecture.md#moving-a-rank). |
| is a replay, and shares | Turns on the cores, by least slack. Its sleeps stand for computing, and pass only during a turn. |

A job's floating ranks on a machine, with their threads and children, are one [control group](../docs/machines.md#what-a-machine-needs). Its coordinator sends its slack with each iteration,
and the agent weighs the groups once a second (`autoscale/priority.py`):

- A job weighs as much as its workers there, however many ranks they have. So its serial phase goes first.
- Each second of slack beyond the neediest job's halves its weight. Where all have minutes of slack, each 28% more does. A job with spare ranks counts as having 15 s more, since it can catch up.
- Below a quarter, it runs in the time that the others leave, and gets about 1% of a full machine. Waiting lowers its slack, even within an iteration.
- A job with no slack left always keeps a quarter, so one that stays late cannot starve it.

Agents and workers stay outside these groups. Waiting for a core counts neither as work nor as a stall.

An agent reports its machine's **idle time**: what a sharing job could have had, and nobody took. Polling counts as idle, unless the rank had to queue.
Whole cores and a replay's sleeps never do. Even a full machine shows 2 to 8%, since the kernel does not always fetch a queued rank to an idle CPU.

A machine with no CPUs of its own, such as part of a shared host, puts each core on one of the host's CPUs, and moves it when other programs crowd that.
A rank that binds itself stays on its worker's cores. Only with `--threads` can it bind a thread to some of them.

The [journal](../journal) gives the reasons for these designs, and the options that lost.

## As built for 0.6.0: control groups

An agent [weighs the jobs that share its cores](../docs/scaling.md#how-adaptive-decides) through groups named `ebbtide-*`, beneath the control group in which it was started.
So the limits and accounts of a Slurm job, a container or a systemd unit still cover every rank. The groups go when their jobs and their agent end.

| | |
| --- | --- |
| It needs | Write access to that group, with the `cpu` controller: root, or `Delegate=cpu`, which Ebbtide's units and EC2 machines have. Running a job in idle time needs Linux 5.15. |
| Under cgroup v2 | The groups are threaded, so the agent's group can have no other children with processes meanwhile. This follows the kernel's documentation, and has been run only under v1. |
| Without them | The kernel shares cores evenly among ranks, so a job with few ranks or little slack waits longer, and the pool needs more machines. `ebbtide join` says so. |
| To turn them off | Set `EBBTIDE_NO_CONTROL_GROUPS=1` for `ebbtide up` or `join`, or in Slurm jobs' environment. Do so if some tool finds processes by their exact group. |
