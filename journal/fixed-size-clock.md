# One clock for the fixed-size time

Its corrections for neighbours, sizes and slow machines were replaced: see [the baseline on shared cores](baseline-on-shared-cores.md).

## The problem

Every saving is paid from the slack that the baseline gives. It erred by -40 to +19% for programs, and by up to +341% for `krylov` in eight blocks a core. In a real
fleet, neighbours' slowdown of 11% passed for work. `python -m benchmarks.baseline` now measures it in six settings, between runs of `mpiexec`.

Unless stated, figures are from five cores of a 32-vCPU AMD EPYC virtual machine whose other cores were busy. Two neighbouring runs of `mpiexec` often differed by 10 to 20%
there, so no single cell is better than that. Jobs ran for 5 to 25 s.

| fault | how it was found | change |
| --- | --- | --- |
| The clock described the present workers, so it served only under the fixed-size map. | Reading | It describes the fixed-size run. |
| A rank's clock moves only at its calls. What it caught up later was cut off at the round's wall time. | Reading | The worker adds what is not yet counted, and nothing is cut off. |
| The clock restarted with each map, and one job's baseline jumped from 317 to 506 s at its end. | A fleet's log | It never restarts. |
| A program's last unit was never added, and a sleeping program's unit was 30 s. | Reading | Each round counts at once, as a fraction of a unit. |
| The scatter of a program's rounds made a doubt of 1.2 s in 11, and 2.1 in 10. That is all of its slack. | Recorded loads | Programs have no doubt for noise. |
| A machine's usual speed was that at the job's arrival, so neighbours that were there first were invisible. | Reading | The job has one usual speed, from when it was alone. |

## The clock

A rank that would have its own core has its own clock, and its messages carry it. That is exact at any placement. Blocks that would share a core share its clock, in the
segment, which fails once they are on two machines. So such a job still uses the clock only under the fixed-size map, and otherwise its phases' sums plus the waits last measured.

Not built: a clock for each block, with work multiplied by the blocks to a core, which would count a serial phase eight times. And the greater of the blocks' own critical
path and the phases' sums, which needs no shared memory, but misses a wavefront's waits and those of each halo exchange.

## Sleeps, files and children

A thread sees that it was off its core, but not why. So its worker measures how much such time was the program's own, and writes an allowance into the segment. The rank
spends that at calls that follow time off its core, and so in the right order with its messages. Adding it once a round would count it twice, as a peer's message may bring the same second.

Four ranks that sleep 0.4 s in turn, against `mpiexec`:

| how the worker measures | alone | sharing cores |
| --- | --- | --- |
| at first: the largest of the ranks' own totals | -65% | |
| active time, less waits in MPI, for a core and for the worker | -15% | -39%, and -42% shrunk |
| **ten samples a second: are all its threads asleep, outside MPI?** | | -20% |

About 1.2 s of each is a constant lag, since a sleep is allowed for only after it. Subtracting fails because a waiting rank also queues for a core, which is then taken off twice.
It also needed a heartbeat to notice a paused machine, and a rule for threads and ended children. A sample needs neither, since a stopped or queued thread is not asleep.
Wrapping `sleep` and `fsync` was set aside as a patch for each example.

**A fault of our own:** short laps assume their processor time, and a reading 1 ms below the assumed total was taken for a restored thread. Once corrections were no longer clamped,
that booked the thread's whole past again: 13 s of use in a round of 1 s. Readings are now compared with readings.

## Neighbours

On a fresh 32-core VM, six cores ran the fleet's solvers with candidate probes between their steps, while the others changed what they did every 0.4 s. Cells are times over those
beside idle cores: the range of six runs. The host had other tenants, whose load varied between the runs.

| | all others compute | a third stream through memory | all stream | one streams on the same core |
| --- | --- | --- | --- | --- |
| `seismic`, 48 MB | 1.01-1.30 | 1.36-1.72 | 2.5-5.9 | 1.19-1.28 |
| `groundwater`, 32 MB | 1.02-1.22 | 1.23-1.39 | 1.8-2.9 | 1.09-1.15 |
| `oilfield`, 5 MB | 1.02-1.23 | 1.12-1.24 | 1.4-2.0 | 1.04-1.09 |
| `tokamak` | 1.03-1.42 | 1.03-1.21 | 1.1-1.8 | 1.01-1.09 |
| `pendulums` | 1.03-1.19 | 1.00-1.06 | 1.1-1.3 | 0.99-1.06 |
| probe: 40 NumPy calls | 0.99-1.42 | 1.03-1.20 | 1.0-1.5 | 0.97-1.03 |
| probe: 512 KiB, in cache | 1.00-1.27 | 1.11-1.26 | 1.6-2.7 | 0.86-0.91 |
| probe: 512 KiB, evicted | 0.99-1.14 | 1.46-1.63 | 2.4-3.9 | 1.35-1.46 |
| probe: 4 MiB, evicted | 0.99-1.10 | 1.48-1.62 | 2.4-3.7 | 1.09-1.13 |

Neighbours that only compute slow everything alike, as threads of one physical core would. That may be the fleet's 11%. Memory is another matter: the old probe's sum was 1.1-1.3
in the second column for every solver. So the probe now gives two times, and a job follows the second by 0.9 times the square of its state over 48 MiB, or by 0.05 at least. That rule
rests on these few solvers. A linear one gave `tokamak` 0.4, since each block's Python heap counts as state. 4 MiB showed no more than 512 KiB, at six times the cost.

| option | judgment |
| --- | --- |
| Believe 10% of any slowdown, as before | That is the whole allowance. Beside neighbours, the first 12% now comes out. |
| Fit a power of the size to the jumps at resizes, as before | It cannot see neighbours, and a program's units have no jump. Deleted, and [later restored](baseline-on-rented-machines.md#the-size-of-the-job) beside the probe. |
| Spells on whole cores | In a prototype one spell was off by 13 to 43%, and twenty by 2 to 12%. Not built. |
| Compare like iterations across placements | The same noise, and a program has no iterations. Not built. |
| One probe at each round's end | The mean of four workers read 93, 155, 107, 80 and 83 µs while the work was steady. |
| **Ten probes a second, amid the work** | About 0.2% of a core. Successive readings mostly differ by under 15%. |

A quarter of the correction is added to the doubt. A job that comes to faster machines is held to those.

miniAMR, LAMMPS and CoMD had claims, and 9 ranks on five cores (`benchmarks.sharing`, twice). They used 1.05 to 1.21 times `mpiexec`'s processor time, and their baselines were 0.93 to 1.05 of its time.

## Many blocks to a core

Under `mpiexec` one rank would make one block's calls, import once, and keep its caches. Errors at eight blocks a core:

| change | `krylov` | `groundwater` |
| --- | --- | --- |
| at first | +341% | |
| a block's calls made in C, and 2 µs off each | +106% | +23% |
| **in place of the 2 µs: half of the first 200 µs after each wait is no work** | +43% | +15% |

The excess was about 25 µs of `krylov`'s turns of 50, and 70 µs of `groundwater`'s 420. **A wrong guess** was that it lay in our calls. Most is in the solver's own code, which
runs cold, and makes eight times the NumPy calls. The rule is fitted to these two. It is not applied to a program that shares cores, where it would have taken about 15% from LAMMPS, which showed no excess.

## What the policy gets of a program

Its iteration is a second of its fixed-size run. From loads at four workers, the predicted time on two was 2.01 times the fixed-size time for miniAMR, and 1.95 for LAMMPS. They then took 2.03 and 2.00 times their baselines.

## Results

| jobs | runs | error: median (range) | median size (target: 5%) | late, but not by the baseline (0) |
| --- | --- | --- | --- | --- |
| Quantum ESPRESSO, CloverLeaf and MrBayes, not used in tuning: alone, shrunk, sharing cores, with a neighbour | 12 | -8% (-28 to +11) | **10%** | **1** |
| miniAMR, LAMMPS and CoMD, sharing cores with each other | 6 | -4% (-7 to +5) | 4.5% | 0 |
| Five solvers of the fleet, with 8 or 9 blocks a core: alone, widened, spread, sharing cores, with a neighbour | 16 | +5% (-8 to +19) | **7%** | **3** |
| `krylov`, with 1 block a core, and with 8 | 1 each | 0%, and **+43%** | | 0 |
| miniAMR and PETSc, with a process that streams through memory on each of their cores | 1 each | **+22%, +31%** | | 0 |

The worst three of the first row are Quantum ESPRESSO, which ran for 5 s and was 1.5 s short. The rows are from successive versions, all before the bound on neighbours below. None is from a quiet machine.

### A real fleet showed the correction to be too harsh

On twelve rented machines the baselines added up to 0.92 of `mpiexec`'s times, no job had slack, and the pool grew. The machines' probes differed twofold, and each wandered by 30% from
minute to minute. Taking out every slowdown, and no speed-up, held each job to the luckier of its first machine and its present ones.

So now nothing is taken out while a job is alone at its fixed size. Elsewhere at most 12% of the probe's time in cache is, and 60% of that from memory. More goes only if the median machine has
slowed since the job came to it, by more than that and 10% together. This has been tried only on made-up timings. The next run showed [further causes](baseline-on-rented-machines.md).

## What is left

- **A neighbour on the same core that streams through memory.** At ten a second the probe's memory is always evicted, so it cannot feel that. miniAMR read +22% and PETSc +31%.
- **Small blocks that compute more slowly than one large one,** which no run under Ebbtide can show. The owner's reference time is the remedy.
- **MPI itself.** The FFT took 9.4 to 11.7 s under MPICH's shared memory and 7 s under Ebbtide, so its baseline is 30 to 40% low.
- **A job that is never alone** takes its first neighbours for granted.
- **A rank that sleeps until another writes a file** has a clock that follows the wall.

## The owner's own time

A time for the whole job says nothing of how much is done. Giving its slack at the start would spend it before the job's end was in sight, so it only caps the estimate, and
replaces it at completion. With a number of iterations it is a pace, which the policy can follow.

## As built for 0.6.0: a job's time, and its baseline

A job's **time** (`time_s`) runs from its first workers until its result is stored. Loading, rollbacks and outages count.
The wait for its first machines and any suspension do not.

Its **baseline** (`shadow_s`) estimates its fixed-size time: what the same code would have taken under `mpiexec`.

Each rank keeps a logical clock, which advances only by the job's own time, and each message carries its sender's reading. Ranks that would
share a core at fixed size take turns on one clock. So the latest reading is the baseline, wherever the ranks run and however long they wait for cores.
Where such ranks are on different machines, each phase counts for its slowest fixed-size core, plus the waits that the clock shows.

| in the baseline | not in it |
| --- | --- |
| The solver's own start and end, such as imports, `setup` and `result` | Starting workers, and storing the result |
| Its computing, with its threads' and child processes' | Checkpoints, moves, tracing and polling |
| Its own sleeps, and its waits for files | Waits for a core, and a machine that stands still |
| Waits that its messages cause, with 15 µs and 10 Gbit/s between machines | Encryption, and messages that cross machines only because the job is spread |
| `mpiexec`'s wait for its slowest core, and up to 25% that a virtual machine's host steals | Slowing by neighbours that take the memory bus, for a job that streams through memory |
| The mean speed of its workers' machines | A machine that suddenly becomes 1.5 times slower, or is that much slower than its others |

Workers find those speeds by timing a small fixed computation, the *probe*, one to ten times a second. A job with one rank a core that is larger than
a machine is held to its slowest machine, as under `mpiexec`.

The baseline takes the ranks' computing as it is. So it is too high if spare ranks add work, as more ghost cells do, or if ranks that wait every few milliseconds
share cores. A job's slack leaves out a **doubt** for that and for the probe's error: about 2% for a job that shares cores, and more if it waits often or its machines differ.
[Performance](../docs/performance.md#the-estimate-of-the-fixed-size-time) has the measured errors.

A job is **late** once its time exceeds its stretch times its baseline. `list`, `status`, the live page and the metrics say so,
with the cause. They say "will be late" if that would happen within five minutes and the job cannot grow, or "out of slack"
if its slack is already negative. A late job stays so when it fails, or is cancelled or suspended. A job that has taken
under a minute gets no verdict, on its lateness or on its saving.
