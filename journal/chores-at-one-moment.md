# Chores at one moment

## The problem

On rented machines of eight cores, with no spare CPU, the fleet's three tight jobs lost 5.6% at their fixed size, and `groundwater` 10 to 12%. Yet each worker took only 0.6% of a core.
Such a job waits for its slowest rank every few milliseconds. So it loses the **sum** of its cores' interruptions if they come at different times, and only the largest if they come together.

## Measuring

Two runs of one solver differ by a tenth on a shared host, which is more than the whole loss. Two measures do not:

- Each rank notes its processor time between every two messages. The *overhead* is the wall time over the sum of the slowest rank's spells. It repeats to about 0.01, and is 1.005 to 1.026 under `mpiexec`.
- A profile of all four CPUs is cut into bins of 7 ms, which is one spell. The *loss* is the sum over the bins of the most that any CPU gave to something other than a rank.

With four ranks of `groundwater`, in 85 s, before any change:

| what | processor time, ms a second | loss |
| --- | --- | --- |
| Workers' timers and rounds, the coordinator and the agent, after the first minute | 14 | 11 |
| A save of 150 ms a rank, every 25 s | 24 | 10 |
| The store's first save, which compresses and writes the libraries | 1.5 s once | 1.0 s once |

The limit is one worker's share: about 3 for the timers, and 6 for the saves.

## Options

| option | outcome |
| --- | --- |
| **Timers fire at multiples of the machine's monotonic clock** | Chosen for the worker's look at its ranks, and for the looks at a paced upload. No message is needed. |
| The wall clock, which all machines share | A job on many machines would gain more. But only a host's time service keeps that right to a millisecond, and it can jump. Not built. |
| The agent's and the coordinator's heartbeats too | They would only queue behind a worker on the same core. And many agents of one host would then reach the controller together. Not built. |
| **Samples at random times that all workers share** | Chosen. A fixed period can fall in step with the job. Each slot of 50 ms has a hash, and a worker samples if that is below its own rate. So workers with different rates still meet. |
| All probes at the very same instant | A probe must find the other cores at work, or the estimate of the fixed-size time would shift. So workers follow each other by 1 ms, which is still within one spell. A job that waits every 30 µs gains nothing there. |
| **A worker's threads keep off other workers' whole cores** | Chosen. The kernel had put two workers' saves on one core while another had none. They may still use any core that is shared or free. |
| Pinning them to the worker's core alone | It would waste the free cores of a machine that is not full. |
| Saving less often | It gains the most, but a crash would then lose over 30 s. |

## What they gained

One run each with four ranks, in the same 48 s. The timers act only on the first row, and the threads' CPUs mostly on the second.

| loss | before | after | limit |
| --- | --- | --- | --- |
| Between saves, ms a second | 10.7 | 9.4 | 3 |
| One save, ms | 249 | 223 | 150 |
| Overhead after the first third, with the controller on the same CPUs | 1.041 | 1.034 | 1.02 |

That is little, and eight ranks, which should gain more, were not measured. With four workers, the coordinator and the agent are a third of what is left between saves. A program that reduces every 30 µs and changes little memory gained nothing from pinned threads: it lost 1.47 and 1.52 s of 20, against 0.61 under `mpiexec`.

## Wrong guesses

The ranks' system time, 119 s in 680, looked like a loss. It is `sched_yield` in waits, where the rank has nothing else to do. In the runs here, `mpiexec` had eight times as much.
