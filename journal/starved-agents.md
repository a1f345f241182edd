# Agents that wait for a processor

## The problem

With 24 jobs of eight ranks on three cores, and no fault, two jobs once rolled back: an agent had been silent for 5 s, about when most jobs made their first fast copies.

## The cause

We had suspected the machine's table of cores, whose lock the agent shares with workers, and the keepers' threads, which share its GIL. We logged each report's time, with the scheduler's counts for the agent's main thread.

| cores for the jobs | gaps of 5 s or more | the longest | in which the thread computed | and waited for a core |
| --- | --- | --- | --- | --- |
| 3 | none in 1,654 | 2.2 s | 9 ms | 1.5 s |
| 2 | 7 in 2,063 | 8.5 s | 12 ms | 5.3 s |

In those seven gaps the thread spent 52 to 81% of the time in the run queue. The rest is probably the GIL, whose holders wait in the same queue. A heartbeat gives the GIL up at each file that it reads, and so needs many turns.
The trial puts 192 slots on two or three cores. But a job that starts hundreds of threads can do the same to a real machine, and a rollback only adds to its load.

## Options

| option | verdict |
| --- | --- |
| A longer silence for all | Every real loss would be noticed later. |
| A higher priority for the agent | It needs root, and does nothing for a GIL that a keeper holds. |
| Keepers in a process of their own | It removes the smaller part. And under Yama only an ancestor may read a worker's memory. |
| A job's progress as proof of life | The starved jobs' rounds took 3.5 s themselves. |
| Patience that follows the gaps between reports, as in accrual detectors | It cannot tell a starved agent from a paused or cut-off one, and it learns only after a long gap. |
| **Patience that follows the agent's own wait for a core** | The wait rises before the gaps do: each of the seven came after a report of 0.7 to 1.1 s. |

Each report gives the longest wait within one heartbeat, of the last 30. Above 0.2 s, the machine gets ten times that more, up to 25 s. The 8.5 s gap had 14.6 s allowed. A machine that is not starved is lost after 5 s, as before.
With the rule, that run had no rollback. On three cores, runs of 170 s had none before or after, and 13 of 24 jobs saved in each: one core of Garage takes no more. Starvation that goes from nothing to over 5 s within one heartbeat still costs one.
