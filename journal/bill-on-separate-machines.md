# The bill on separate machines

## The questions

[One host](where-the-bill-goes.md) left 0.18 to 0.29 of the bill idle, and could not say how much of that is its own doing. Its machines have 4 cores, share one kernel's scheduler and one memory bus,
and run by a clock that is eight times too fast. The fleet's twelve jobs need 96 cores at their fixed sizes, so one host cannot hold them either.

| run | on | what it answers |
| --- | --- | --- |
| The fleet's first 12 minutes | 11 VMs of 8 cores, and three small ones for the controller and the stores | At real speed, with a real network and uneven machines: how full do the shared machines get, what keeps the pool from shrinking, and is any job late? |
| The three tight jobs, one on each machine, in four modes | the same VMs, for ten minutes more | They lost 7 to 11% on whole cores. Is that the saves, or polling that leaves no core for other processes? One host has no network to pay for. |
| The whole fleet, for 30 minutes | 12 VMs of 8 cores, and three small ones | Reserves last for the first eight minutes, so the short fleet never showed a settled pool. Is the simulator right that slack is now evened out, and the nine bill 0.84? Is any job late once its slack is really spent? |
| The three tight jobs and one lender, between two runs of `mpiexec` | 4 VMs of 8 cores, and three small ones | Two tight jobs were late, at 1.25. Which processes keep their ranks from their cores, and for how long? Did moving the keepers and spacing the copies help? One host has no tunnels, and its own load hides a loss of 5%. |
| The whole fleet again | as before | With ranks that stay awake and copies that are spaced, is any tight job late over 30 minutes, and what is the bill? |

The VMs have AMD EPYC processors, and a round trip of 2 to 3 ms through tunnels that use their own cores. Stores were replicated, and all else was default. Lenders have 24 blocks and the three tight jobs 8.

## A reference that can judge 10%

The same job took from 446 to 956 s under `mpiexec` on eleven such VMs at one moment, since they share memory buses and cores with strangers.

| option | cost | verdict |
| --- | --- | --- |
| Whole runs on other VMs | as much as the run | They say nothing of the machines that a job used. |
| Each job's minutes dealt over all machines, as before | as long as the run | It gives the pool's mean. A tight job stays on one machine, so its verdict was that machine's luck. |
| **Ten evenly spaced iterations of each job on each machine, before the run and after** | 4 minutes each time | An iteration's work depends only on its number. The sampled load is within 0.5% of the whole's. |

A job is held to the machines that it used, weighted by its workers' time on each. So giving up a slow machine earns nothing here, though it saves a user money.
**Drift remains the limit.** The second sample over the first was 0.71 to 1.21 (5% to 95%), with a median of 0.94. It moved the short fleet's bill from 1.033 to 1.054, and one job's stretch from 1.18 to 1.10.

## The short fleet

It billed **130 machine-minutes, or 1.054** of packed `mpiexec`, and 0.93 of whole machines. Every answer was right. Lenders took 0.83 to 1.09 times `mpiexec`'s time, and the tight jobs 0.88, 1.100 and **1.102.**

| part | of packed `mpiexec` |
| --- | --- |
| Computing, by the samples | 0.70 |
| Booting | 0.09 |
| Up with no worker | 0.03 |
| Stolen by the hypervisor, a third of it on one VM | 0.04 |
| Workers, agents and coordinators | 0.02 |
| The tunnels and the VMs' daemons | 0.02 |
| Idle, or polling on whole cores | 0.15 |

Shared machines were 85 to 98% busy once settled, and **up to 99%.** So the kernel's idling beside a queue, which cost 0.05 on one host, is that host's doing.

The pool held seven machines for eight lenders where six would have served: they ended at 0.96 of `mpiexec`'s time on average. The simulator, given like overheads, showed the same pattern of stretches, so we tuned there.

## Who gets the idle time

Jobs with long serial phases stayed at 15 to 35 s of slack for the whole run, while two others raced ahead to 150 s. Weights counted slack only up to 35 s, so all weighed about the same. But a job keeps room in reserve until it has 110 s.
**The idle time went to the jobs that had no use for more slack, and the others never gave up their reserves.**

The nine lenders for 30 minutes, simulated, with machines that differ by 20%, a doubt of 4% and an error of 2% in the baseline. Cells are means of 8 to 12 runs, and uncertain by 0.004.

| change | bill | worst stretch | handoffs |
| --- | --- | --- | --- |
| None | 0.860 | 1.07 | 64 |
| Slack counts up to 70 s; **110 s;** 300 s | 0.842; **0.838;** 0.835 | 1.05; **1.045;** 1.04 | 65 to 71 |
| No reserve at all | 0.843 | 1.07 | 73 |
| The highest threshold at 1; the lower one at 97% of it | 0.853; 0.864 | 1.07 | 67, 70 |
| With 110 s: reserves count only for the pool, and not on each machine | 0.837 | 1.04 | 86 |
| a job's first move comes at once | 0.836 | 1.04 | 77 |
| 20 s between handoffs, for 60 | 0.834 | 1.04 | 80 |
| a gap of 1.05 workers is worth a move, for 1.3 | 0.833 | 1.05 | 81 |
| at most a quarter of a machine for a job | 0.839 | 1.04 | 76 |
| the highest threshold at 1 | 0.839 | 1.055 | 74 |
| emptying waits up to a minute for a slower machine to fall due | 0.834; and 0.815 for 0.820 where machines differ by 40% | 1.04 | 70 |

**A wrong guess:** we had blamed the reserve itself, and meant to cut it. Evening out the slack gains as much, and makes jobs safer. The later rows are within the noise and cost handoffs, so none was kept.

The limit of 35 s had a reason: in a stampede, the job with the most slack bears the whole shortage. The tests' seed passed with 110 s, so we tried ten others.

| twelve jobs in a stampede | seeds with a starved job | the slowest pace |
| --- | --- | --- |
| 35 s | 0 | 0.58 |
| 70 s; 110 s | 4; 4 | 0.39; 0.33 |
| 110 s, falling to 35 as the job comes to lose 0.2, 0.3 or 0.45 s in each second | 1; 0; 3 | 0.49; 0.54; 0.38 |

We took 0.25. None of the three changed the bill.

**That broke a test of droughts.** A job that needed 5 of its 48 cores now earned the slack to shed its reserve, and the pool shrank from 11 machines to 9. Its work then leapt while the cloud was dry, and it took 1.27 times its time, against 1.08.

| option | verdict |
| --- | --- |
| Call the test wrong, since no such bound is promised. Or let the cloud sell the two machines back. | Both were tried, and an independent reading found both less strict. |
| No job's room falls below 0.55 of its fixed size. | Not run. It would end the saving in every lull. |
| **A job that has used under a third of its fixed size counts its slack threefold.** | It is helped to 35 s as before, and no further. The test passes at 1.08, and the fleet, which has no such job, bills 0.835. The cost on workloads with deep lulls was not measured; they keep about the reserves that they had. |

## Tight jobs

Each of eleven machines ran one of the three, for 75 s in each mode. Cells are medians.

| mode | time over `mpiexec`'s samples | time over own computing, against the same under `mpiexec` |
| --- | --- | --- |
| Whole cores, on which ranks poll | 0.96 | 1.058 |
| The same with no saves after the first. Fast copies went on, by a fault of the rig. | 1.04 | 1.054 |
| Floating ranks that sleep in their waits, alone on the machine | **1.32** | 1.056 |

We had hoped that sleeping ranks would leave their waits to the tunnels and the workers. They computed far more slowly instead, [as once before](polling-and-sleeping.md), so tight jobs keep polling and lend nothing.
They lose about 6%. Eight workers each took 0.6% of a core, at different moments, and each such moment stalls all ranks. The tunnel took up to 14% of a core for saves and copies, which a real network card would not.

**They were also keeping each other's copies.** In twelve minutes `groundwater`'s machine had received 13 GB and `seismic`'s 6.6, where a shared machine had 3.5. A job on one machine needs a keeper outside, and the controller chose
the machine that kept the fewest jobs, which is always another tight job's. Decrypting and hashing there stalls all of that job's ranks. On a shared machine it only takes its share.
So such a job now moves its copy to a machine whose jobs all share, once there is one that keeps no other outsider's. It cannot simply choose better at first, since every job begins on whole cores.
The tunnel took about 15% of a core on the machine that received most, and 6% on the one that received nothing. The change came after the last run, so its gain in time was not measured.

## The whole fleet

One run of 0fa796d0, on twelve other VMs. They were slower, so it took 48 minutes. Every answer was right.

| | measured | target |
| --- | --- | --- |
| All twelve | 399 machine-minutes: **0.940** of packed `mpiexec`, and 0.90 of whole machines | 0.85 |
| The nine lenders, with all that the tight jobs did not use | **0.849.** By the samples before or after alone, 0.87 and 0.85. | 0.80 |
| Lenders' stretches | 0.92 to 1.06 | none over 1.10 |
| Tight jobs' stretches | 1.05, **1.25 and 1.25** | the same |
| Lenders' estimates, over `mpiexec`'s time | 0.93 to 1.07; 3.5% off in the median | 5% |

The simulator had said 0.84 for the lenders. Their slacks rose together, to 70 to 120 s, and eight of them ran on six machines that were 88 to 98% busy.

| where the bill went | of packed `mpiexec` | measured by |
| --- | --- | --- |
| **The limit:** computing, and one boot for each machine that it fills | 0.69 + 0.02 | the samples |
| Booting | 0.030 | the cloud's statement |
| Up with no worker | 0.014 | a look every 2 s |
| Workers, agents and coordinators; tunnels and daemons; stolen | 0.016; 0.017; 0.017 | the kernel's counts |
| The tight jobs' machines, beyond their computing under `mpiexec`. Part of the row above is in this one. | about 0.10 | their charges |
| Idle on shared machines | about 0.06 | what is left |

The bill is 1.3 times the limit. Of the ten jobs that began together, half had ended after 45 minutes, nine after 46 and the last after 48. That was `thruster`, which simply had the most work for these machines, at a stretch of 1.06.

**The tight jobs are now the bottleneck, and all of the lateness.** Had they matched `mpiexec`, the twelve would have billed 0.895.

| job | time over `mpiexec`'s | its own computing, over `mpiexec`'s | the rest | by the sample before; after |
| --- | --- | --- | --- | --- |
| `seismic` | 1.25 | 1.17 | 1.07 | 1.22; 1.28 |
| `groundwater` | 1.25 | 1.105 | 1.13 | 1.10; 1.44 |
| `antenna` | 1.05 | 0.97 | 1.08 | 1.07; 1.03 |

We took the slower computing for the machines' drift, or for copies passing through the caches. It was neither; see below. The rest is ours and the tunnels'. `groundwater`'s machine kept `antenna`'s copies throughout.
`seismic` spent 30 minutes on a VM that was half as fast for it as the one to which it then moved, since the first machine is a job's yardstick.

## What the tight jobs lost

We ran the three beside one lender, on four VMs, and read from the kernel who had run and who had waited for a CPU. There were two causes.

**Ranks slept in waits of over 20 ms,** and [came back to slower caches](polling-and-sleeping.md#the-same-fault-a-second-time). That is `seismic`'s slower computing.

**The spacing of copies had never applied to them.** [It was built](coded-copies.md) for jobs that wait every 4 ms, which is the policy's meaning of tight. These wait every 5 to 40 ms, and keep whole cores for lack of slack. So each sent
400 MB twice a minute. Their ranks were kept from their CPUs for 14 to 16% of a core in all, or 24% on a machine that also kept another's copies. About 4% of that is the VM's own daemons, which `mpiexec` meets too.

| how to know what a copy costs | verdict |
| --- | --- |
| The ranks' time in the kernel's queues, summed | An upper bound: about 3 s a copy. Most of it falls into waits that the ranks have anyway, and for a wide job it would count one pause 120 times. |
| The copy's whole duration | 2 to 3 s. On a slow link it would space copies that cost nothing. |
| **The rounds' overhead beyond the usual,** for any job on whole cores that waits ten times a second | 0.5 to 1.3 s a copy, and steady from one to the next. Chosen. |

So copies had cost 2 to 4%, and now come 35 to 60 s apart. The same measure was needed for [jobs with sixteen ranks on a core](separate-hosts.md), and one class now serves both.

## The fleet again

One run of 448fd065, with both changes, on twelve other VMs, for 47 minutes. Every answer was right. **It billed more than the first, and six jobs were late.**

| | first run | this run | by the samples before; after | target |
| --- | --- | --- | --- | --- |
| Machine-minutes | 399 | 378 | | |
| All twelve, over packed `mpiexec` | 0.940 | **0.980** | 1.012; 0.954 | 0.85 |
| The nine lenders | 0.849 | **0.934** | 0.975; 0.903 | 0.80 |
| Lenders' stretches | 0.92 to 1.06 | **1.02 to 1.17; four late** | eight late; two | none over 1.10 |
| Lenders' estimates, over `mpiexec`'s time | 0.93 to 1.07 | **1.03 to 1.16** | | within 5% |
| `seismic`: stretch; computing | 1.25; 1.17 | **1.102;** 0.99 | 0.98; 1.27 | |
| `groundwater` | 1.25; 1.105 | **1.18;** 1.07 | 1.26; 1.11 | |
| `antenna` | 1.05; 0.97 | 1.01; 1.00 | 1.05; 0.98 | |

**The tight jobs gained what was aimed at, and that is not enough.** `seismic` computes as fast as under `mpiexec` now, and the three average 1.10 where they had 1.18. By their own clocks they took 1.09 to 1.11.
In a look of 100 s, their ranks were kept from their CPUs for 16 to 20% of a core in all, and the hypervisor took 5 to 15% more. Their machines still sent 11 to 22 MB/s, for copies and for saves.
A save's second step is not counted in a job's standstill, and the gap between saves still follows one worker's processor time. Both could be mended, for about 1%.

**The lenders' own computing took 5 to 13% longer than in the samples,** and the estimate of the fixed-size time followed it. So they seemed to take 0.93 to 1.02 of that time, and all four late ones were shown as on time.
That is the worst kind of miss for the deadline, and the first run had hidden it. We do not know the cause:

| cause | for | against |
| --- | --- | --- |
| The machines were slower during the run than around it | The second sample over the first was 0.77 to 1.6, and 3.9 on one VM | The computing is over 1.00 for all nine, by either sample |
| A VM's cores are threads that share a core or a cache, so a rank's waits were never free | The two jobs that were late by both samples are of one solver. Sleeping ranks [compute more slowly](polling-and-sleeping.md#the-same-fault-a-second-time) on these VMs | The first run had the same sharing, and estimates near 1.00 |
| The two changes | They came between the runs | One touches only ranks on whole cores, and the other only makes fewer copies |

| what could be done | verdict |
| --- | --- |
| Doubt the estimate by 10% more while a job shares | By arithmetic it would have kept all nine on time. But they ran at about their estimates already, so they would have to beat `mpiexec` on machines that are full. It costs much of the saving wherever the estimate is right, as in the first run. Not built. |
| Now and then, give a sharing job whole cores on one machine for some iterations, and compare | It measures just this error, as the first half minute cannot once the job has moved. It needs a spare machine for each forty jobs or so. **This is what we would build next.** |
| `--reference-time` | It exists, and removes the estimate. But a job that cannot keep pace on shared cores then saves nothing. |

So on rented VMs the saving is 2 to 6% for this fleet, and the deadline is not yet kept. Two runs do not tell which is usual.
