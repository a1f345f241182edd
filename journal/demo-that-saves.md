# A demo that saves

## The problem

[The earlier demo](demo.md) billed 0.90 to 1.30 of `mpiexec`. The aim was 0.85 of *packed* `mpiexec`, with the job on time, in five minutes and on as few as two cores,
while machines go and come and one is lost. Nothing in the product was to be fitted to it.

Five minutes leave about two for the run on the cluster, and so 12 s of allowance. The start takes 1 to 3 s of that, and a killed machine 7 to 10 s. The policy gives a machine back only once
the job has about 3 s in hand. No faster clock shortens the first two. So **the job must earn slack by running ahead,** and the allowance alone is not enough.

## What was tried

Each row is one run on a host whose load average was 110 to 360 on 32 CPUs, so it shows what the policy decided, and little about times. Where `mpiexec` was not run, the bill is over its planned time.

| job and machines | seen | bill |
| --- | --- | --- |
| Four machines of one core. The default saves. | Saves came 30 s apart, which is ten minutes of the cloud's, and the kill cost 17 s of work. The first iteration came after 13 s. | 1.42, planned |
| Two machines of two cores. The job begins with a flare, and rank 0 sleeps for a fifth of each step. | It never had slack, and needed 0.9 cores where 0.7 was expected. | 1.06 |
| Two machines of one core. The last rank sleeps. | It needed 0.7 to 0.8 cores. The first iteration came after 13 s again. | 1.27, planned |
| Two machines of two cores, with a kill at the top of the second flare, and then after it | A machine went after 45 to 55 s, and came back. Its slack was gone after the flare, so it kept both to the end. | 1.06; 1.01, planned |
| Two machines of one core. The job begins in a lull. | It won 0.07 s of slack a second, and never made up for its start. With `lend=0` it did no better. | 1.04 and 1.15, planned |
| **Two machines of two cores. It begins in a lull, and has no sleep.** | It won 0.5 to 0.9 s a second. A machine went after 25 s, came back for the flare, and went again. | 0.75, planned |

**Wrong guesses.**

- That a hot spot's ranks would be spread over machines of one core. A job that shares [keeps equal runs of blocks](who-evens-the-load.md), so it runs ahead only in the cores of the hot worker's own machine.
- That a sleep would let two cores shrink to one. It lowers the need enough, but earns no slack.
- That the slow first iteration was the host's doing. A checkout compiles the message library when a worker first needs it. The demo now does that before it starts any clock.

**The baseline missed most of a busy rank's sleeps.** In a program of 20 s, one rank slept for 4 s and half the ranks computed for 16. With two ranks on two workers the baseline was 19.8 s.
With six it was 17.5 and 18.6 s if the sleeper was among those that computed, and 19.6 s if it was not. The sleep is probably put on the clock where it overlaps the turns of the other ranks. It errs low, which costs savings.

## What the demo is

One unchanged MPI program, a stencil whose chemistry burns in one core's strip and, half-way through, briefly in all. `mpiexec` runs it with one rank a core, and Ebbtide with three, as the manual advises.
Each row is computed alone, so smaller strips gain nothing from the cache, and the answers must have the same bits. It computes in 35% of four cores' time, or 57% of two.
Those are the floors of its bill. Real solvers idle less, and the demo says that its job was chosen for this.

| choice | reason |
| --- | --- |
| One job, not three | Jobs in turn would have 45 s each. Side by side on four cores, each would have one machine. |
| The cloud has exactly `mpiexec`'s cores | The controller, the agents and the display run on them too, which counts against Ebbtide. |
| Our bill is the cloud's statement, and `mpiexec`'s is its cores times its time | Ours has the boots, the started minutes, the checkpoints and the crash. The earlier demo gave `mpiexec` boots and rounding too. |
| The clock runs 20-fold, and saves are at least 5 s apart | That is 100 s of the cloud's, and so rarer than in real time. The policy is the default. |
| The kill comes at four fifths of the work, whenever the last save was | It takes the job's only machine. An earlier one would spend the slack with which the job gives machines back. |
| On two or three CPUs there is one machine of two cores | The job then saves only by ending sooner, and no machine goes. The demo says so. Two machines of one core saved nothing. |

## The runs

These runs were sized by a pilot. Each answer had `mpiexec`'s bits, and each job lost a machine and rolled back once. The load average is of the whole host, of 32 CPUs, at the run's start and end.
The first two were planned for 110 s, and missed. A crash and two boots cost the same however long the job is, so the default became 135 s, which still fits in five minutes.

| CPUs | load average | `mpiexec`, s | time over that | machine-minutes | bill | given back, added | the whole demo |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 213, 77 | 99.0 | 0.83 | 29 against 33.0 | **0.88** | 0, 1 | 3m08s |
| 2 | 213, 75 | 101.2 | 0.83 | 29 against 33.7 | **0.86** | 0, 1 | 3m12s |
| 2 | 70, 41 | 137.3 | 0.76 | 36 against 45.8 | 0.79 | 0, 1 | 4m07s |
| 2 | 70, 38 | 132.8 | 0.71 | 33 against 44.3 | 0.75 | 0, 1 | 3m55s |
| 4 | 41, 35 | 137.8 | 0.83 | 58 against 91.9 | 0.63 | 2, 2 | 4m19s |
| 4 | 35, 14 | 175.5 | 0.74 | 64 against 117.0 | 0.55 | 2, 2 | 5m11s |
| 4 | 14, 29 | 173.7 | 0.82 | 71 against 115.8 | 0.61 | 2, 2 | 5m24s |

**The length was not held to five minutes.** The job was sized by a pilot of a few seconds on one core, and `mpiexec` then took up to 1.3 times the planned time.
If the host ran slower only during `mpiexec`, that flatters the bill of those runs.

## Holding the length

On an otherwise idle VM with 32 AMD cores, the same pilot took from 0.86 to 1.42 s in eight tries within half a minute. One process went from 0.92 to 0.55 s for like work, whatever the temperatures were.
So a core's own speed changes, probably as strangers use its sibling thread. Each pair of rows is six demos side by side on that VM, on CPUs of their own. Every answer had `mpiexec`'s bits, each job lost a machine, and none was late.

| sized by | CPUs | `mpiexec`, s | bills | the whole demo, s |
| --- | --- | --- | --- | --- |
| A pilot of 4 s under `mpiexec`, for 135 s | 4 | 170, 163, 172 | 0.58, 0.60, 0.55 | **310,** 299, **306** |
| | 2 | 135, 177, 170 | 0.69, 0.68, 0.70 | 239, **307,** 298 |
| The same, for 105 s | 4 | 96, 77, 72 | 0.78, **0.86, 0.92** | 195, 164, 157 |
| | 2 | 84, 112, 78 | 0.82, 0.69, **0.92** | 163, 201, 161 |
| **The clock, for 135 s** | 4 | 135, 135, 135 | 0.63, 0.64, 0.64 | 252, 253, 249 |
| | 2 | 135, 135, 136 | 0.75, 0.75, 0.75 | 241, 241, 241 |

**Two wrong guesses.** We thought that spinning neighbours slowed the busy rank, so that a pilot under `mpiexec` would be right. Then we thought that pilots err only one way, so that a shorter plan would do.
But runs took 0.69 to 1.31 times the plan, and one of under 80 s cannot pay for its boots and its crash.

So there is no pilot. Under `mpiexec` the burner follows the clock, and the program records how far through the run each iteration was. On the cluster it repeats those iterations, and reads no clock.
The timed run has one more broadcast of a number in each iteration of a quarter of a second. A demo whose job is on time now ends within about five minutes on any host that starts a cluster in seconds.

In the last runs the job took 0.78 to 0.80 of `mpiexec`'s time on four cores, where the pool gave back two machines and added two. On two cores it took 0.71 to 0.72. **There the only machine is lost and replaced, but none is given back.**
