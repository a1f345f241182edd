# Allocating by claims

Its design has been replaced by [steering by measured load](steering-by-load.md).

With shared cores, the allocator counts three things on each machine: the cores that jobs want, the cores that they are
guaranteed, and the cores that their memory ties up. The first version of that passed the old tests, which have only
whole cores. This is what a fuzzer then found, and what it cost to make the passes quick.

## The fuzzer

`python -m tests.scheduler.storm FIRST COUNT` runs the real ledger and allocator for 300 s of random trouble, 500 s of calm
and 130 s in which nothing may move. Its machines have 1, 2, 8 or 16 cores. Every second it checks that no claim is cut,
and that neither cores nor memory are overbooked. At the end, only the quota may keep a job waiting.

The first version failed 47 of the first 60 seeds. Several faults had one root: **cores were counted as a fluid, and
workers come in lumps.** Small machines only show that sooner; most of the faults also struck at 8 or 16 cores.

| fault | cause | remedy |
| --- | --- | --- |
| A job that was narrowed lost claim to its neighbours | Its claim was divided among the old workers at the start of the pass, and the room went to others. It then gave up whole machines, as a job with whole cores does. | Each worker keeps what it will need. Workers go one at a time, from the fullest machine. |
| A job that was widened lost claim, or overbooked a machine by up to a third | Workers that found no room were squeezed in anywhere, or dropped with their part of the claim. | Squeezing stops at 5% of a machine. If a worker is left over, the whole change waits. |
| Memory was overbooked | A job on its way back to whole cores was counted at 1/16 of a core a worker. | A claim always covers its workers' memory, so the claim stands in for it. |
| A claim stayed at 62% for ever, with the cause "booting" | One machine was 6% overfull, all of which fell on two workers. The job was at its limit on every other machine. | Such a job moves to any room. If there is none for 20 s, a machine is added. |
| That machine was released before it was used | By the totals it was idle. | Nothing is released while a job waits for which a machine was bought. |
| Workers moved for ever | A machine was half emptied, found too full for the rest, and reopened; then the next. | A machine is chosen only if a trial placement of all its workers fits. |
| Two jobs swapped places for ever | A swap could carry a job's whole crowd to the other machine. | A swap keeps to the job's limit on the target. |
| A job recovered below `min_workers` | Raised claims used up the rounding allowance that placement relies on. | They use an eighth of it. |

We feared that these remedies would cost money, since each gives up some packing. They did not. Simulated, with one
policy on both sides, in machine-minutes, and with no late job:

| workload | before | after | resizes and moves, before and after |
| --- | --- | --- | --- |
| `desk` | 264 | 259 | 173, 189 |
| `thrash` | 8,331 | 8,235 | 746, 807 |
| the first 60 jobs of `stampede` | 3,146 | 3,136 | 2,611, 2,724 |
| the first 60 jobs of `swings` | 5,726 | 5,704 | 3,076, 3,294 |

The remedies were measured together, not one by one.

### Rarer faults

Seeds 0 to 2999 then showed five more, the first in about one seed in 400. With these remedies 3,000 fresh seeds, from 10000, all passed.

| seeds | fault | cause | remedy |
| --- | --- | --- | --- |
| 822, 895, 1070, 1125, 2171 | Workers moved between two machines for ever | The trial placement took the largest workers first, and the real one went by slack. Small workers took the only gap that a large one fitted. | The real one takes the largest first too. |
| 1588 | A job got the same placement every 3 s | Spreading overfilled a machine by 0.7%, and the step that frees held-back claims moved the worker back. | Such a job is not spread from a machine with room into an overfull one. |
| 2852 | Machines were bought up to the quota | Each was meant for a held-back job, and another job spread onto it first. | Held-back jobs move first. |
| 1704 | Memory was overbooked | A widened claim left out its serial part, and so no longer covered its memory. | It is counted. |
| 2475 | A machine's claims came to 1.6 times its cores | A job gave up the worker of its serial phases, and kept that part of its claim. | It gives that part up too. |
| 1476, mended later | Memory was overbooked | A job on its way back to whole cores gave up workers at a preemption, and the handoff was declined. Its claim then no longer covered its memory. | A wish states its memory even when it asks for whole cores. |
| 20455, of 1,600 more | A worker left a machine and came back, for ever | It left because its serial phases overfilled the machine, and spreading saw room there without them. | A job is not spread to the machine of its serial phases. |

### What is left

- At the quota, an admitted job with whole cores can wait although enough cores are free, because they are in fractions
  ([since narrowed](bugs/h9-jobs-starve.md)).
- Claims on a machine can exceed its cores after a declined handoff, since the cores that the job was leaving may have
  been granted to others. They can also do so by under a core for each job whose serial phases change machine. Cutting a
  claim would break the stronger rule, so the balancer mends both by moving workers.

## Speed

Placing one job looked at every machine, so a pass was quadratic. `pool/vacancies.py` now keeps the machines in buckets
of an eighth of a free core, and a job looks at the few that it needs. We did not try arrays: they would still read every
machine for every job. Spreading is bounded to 1,000 workers a pass.

Median CPU milliseconds for 400 jobs on 1,000 machines, on a host so busy that runs differ by up to twice:

| situation | 0.3.0 | claims, first version | with buckets |
| --- | --- | --- | --- |
| nothing changes | 3 | 5 | 6 to 9 |
| all start | 10 | 204 | 15 to 28 |
| all want to triple, whole cores | 8 to 12 | 129 | 14 to 28 |
| all want to triple, shared cores | | 1,004 | 118 to 196 |
| all halve, shared cores | | 386 | 66 to 106 |
| all begin to share | | 350, with buckets only for placing | 57 to 107 |

The controller's load, on the same busy cores, one run each, with stand-ins for agents and coordinators:

| | 0.3.0 | with claims |
| --- | --- | --- |
| `controller_scale`, stampede: seconds, cores, `status` p99 | 10.7, 0.46, 76 ms | 11.2, 0.48, 74 ms |
| the same, steady: cores, `status` p99 | 0.28, 14 ms | 0.29, 23 ms |
| `controller_scale --share`, steady on 639 machines, 12.7 a job | | 0.26, 45 ms |
| `stampede`, both at once: all served, slowest pass, cores, `status` p99 | 140 s, 128 ms, 0.26, 73 ms | 143 s, 174 ms, 0.29, 59 ms |

## Claims and declined moves

Simulation seeds 8756684 and 4773730 raised a claim together with a move, which was then declined. The claim stayed, on machines too small for it.

| option | why not, or why |
| --- | --- |
| Go back to the old claim on a decline | Other claims may have risen into the cores that the move was to free, and a cut breaks the guarantee. Not built. |
| Reserve both layouts for every placement | Two full machines could never swap workers, which is how jobs are spread. Not built. |
| **A claim rises only into cores that are free whichever way each handoff ends** | A claim that needs a move comes one handoff later. |

Later, placement was held to the same rule, and then swaps: see [the bug's entry](bugs/h10-declined-moves-overbook.md).

The fuzzer's seed 1476 was the same fault reversed: a claim was cut for a shrink that was declined, and no longer covered the job's memory. A job
that wants whole cores and has not stated its memory now counts as a whole slot for each worker, and `adaptive` states it while it measures too.

## A late job that held idle machines

One pause of 20 s, in a partition, became a job's expected pause. A job without slack is moved once in 100 pauses, and only a move corrects the
estimate. Now one pause counts for at most ten times the expected one, unless the next is as long. That cannot help if the first pause is the long one,
so a job that is far behind is also moved when much of the pool is idle.

A wrong guess: that any job which is behind by more than a pause is late anyway. Most such jobs catch up. With pauses of a second on rough hosts, over 15
seeds of `desk`, that rule made 14 jobs late where there had been 10. So the job must be 60 s behind. Over 40 such seeds:

| | mean bill | runs with a late job | late jobs |
| --- | --- | --- | --- |
| before | 363.4 | 9 | 10 |
| claims that fit declined moves | 362.1 | 8 | 14 |
| and both remedies for idle machines | 357.5 | 8 | 15 |

Two of the runs have four late jobs each, with either change. At the usual prices no job was late, before or after:

| workload | bill before | after |
| --- | --- | --- |
| `desk`, mean of four seeds | 256.5 | 256.5 |
| `thrash` | 8,557 | 8,557 |
| 50 jobs of `fleet`; on rough hosts | 1,042; 1,135 | 1,044; 1,140 |
| 100 jobs of `stampede` | 5,417 | 5,425 |
| `drought` | 21,583 | 21,591 |
| 20 fresh jobs, `sudden`; `scalable` | 1,402; 3,594 | 1,401; 3,611 |
