# Sharing cores on hosts that are short of CPU

## The problem

The only way to afford 1,000 separate machines is to give each one core, with its 16 slots filled by sleep. Every overhead of ours then counts 16 times. Before spending
the one full run, we rehearsed every twentieth job of `fleet.json` on 45 such hosts, with a lost reply, a killed worker, a killed controller and a killed machine.
Dedicated machines would bill 593, and the simulator said 397. The first run billed 580, with 11 of 20 jobs late and one failed.

The histories showed why. A job widened at its tenth iteration, with no slack, and was then moved every few seconds to spread it and to level the machines. `fleet-120`, whose iterations
take 0.6 s, had stalls of 3 to 7 s round each move, while new workers started and built their blocks on cores that its members needed. It lost 70 s in two minutes.
Being behind made it claim more, which caused more moves. The policy never priced a move, since in simulation one costs 8 ms.

## What was tried

One run each, on the same hosts, with sleep for compute. Every job that finished had the right answer, in the three runs that were checked to the end.

| code | bill | late, of 20 | worst stretch |
| --- | --- | --- | --- |
| cafb5b1 | 580 | 11, by their own baselines; one failed | 1.33 |
| [saves and builds at a sixth and a half of the cost](saving-variables.md) (0d15bbe) | stopped after 3 minutes | as far behind as before | |
| the same with `lend=0` | 497 | 5 over 1.10, two of them hit by a fault | 1.33 |
| the three changes below | 517 | 3 | 1.23 |
| those, and the fix to the core table's times (d34e031) | 535 | 5 | 1.30 |
| release 0.2.0 | 458 | 0 | 1.097 |

1. **A job begins to share only when its slack can pay for four moves.** A move's cost is unknown until one is made, and here one trial costs a third of the allowance. But a job's own start does the
   same work: it forks workers, connects them and builds blocks. That took 7 s here. On 8-core VMs the real solvers still began to share within their first minute. A job with no slack
   may share after 100 times the cost, or one outage would keep it on whole cores for good.
2. **The same start prices the first move.** Before, a resize took a fresh map, and moved 1,306 blocks of 1,404, since a move was guessed to be nearly free.
3. **A job that has grown is not sent back for its rate of waits.** Jobs went from 39 workers to 47 and back in 17 s, at 5 and 7 s a move. Three waits in 0.55 s is just at the limit, so we took that for the cause, from the code and not from a trace.

The three were run only together, so we cannot say what each gains. The last two runs still had 3.2 and 3.5 reversals a job-hour.

`lend=0` is cheaper here than sharing with the gate, and about as late. Sharing stays the default because hosts with real cores gain from it, and the gate delays them by under a minute.

## Why jobs are still late

The three that were late every time have 22 to 36 blocks a worker and iterations of 0.55 s, so their hosts' one core is nearly full. No size within reach cures that. **It is a regression.** On these hosts 0.2.0's workers took
11% of the core, and 0.4.0's took 28 to 45%, moves included. With no moves, in one run each on a busy host, a block's iteration took 425 µs of CPU in 0.2.0, 711 in 0.3.0 and 800 in 0.4.0.

We hoped for one hot spot, and there is none. In a profile by CPU time on the hosts, building blocks was 15%, saving them 11%, and no line of the rest was over 2.4%. It is the Python path of a message, run
with cold caches. So the full run waits for a native transport and cheaper builds. Today it would only show what this rehearsal shows, for forty times the price, and it can be paid for once.

A wrong guess: we expected cheaper checkpoints to be enough, because a sampling profiler put 31% there. On one core that profiler sees only processes that it has itself displaced.

## Bugs that only these hosts showed

| what was seen | cause | fix |
| --- | --- | --- |
| A job failed at its first move. | Its number of blocks, 1,404, probably equalled a worker's process id. Such numbers were left behind as local to the process. | The value travels too (a89dc06). |
| The audit found 17 or 18 workers on 16 cores, on six machines. | Handing out the cores took up to a second, and every change bore its first instant. | Each change reads the clock. The next run's audit was clean. |
| A worker crashed, which cost a rollback. | The table's lock was taken from an owner that had not run for a second, and NumPy's `nonzero` raises if its input changes. | The choice is made from a copy. It has a test, and has not run on these hosts. |

Two more turned up elsewhere in the same work. The agent charged a whole second towards a stall whenever its tick found a worker running, however briefly; it now subtracts the time
suspended. And a lone simulated job that wanted 83 cores and had 80 ended at 1.105, because so small a shortfall launched nothing. It now does once slack is under 5 s. Over 120 small workloads that
took the late jobs from 2 to 0, for 0.02% more bill.
