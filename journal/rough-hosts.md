# Late jobs on rough hosts

The simulator that this describes was replaced by [a model of measured load](simulating-measured-load.md).

**Problem.** On 984 one-core hosts seven jobs were late ([fleet-run.md](fleet-run.md)). Beside the shadow clock we blamed
the pool, which moved a job to empty a machine whatever its slack. The simulator charged every job the same small prices,
so it could show none of this.

All figures here are simulated, on `fleet.json` with other seeds. Late means over 1.10, less the faults' allowance.

| prices | overhead of a job: median, p99 | pause: median, p99 | what it stands for |
| --- | --- | --- | --- |
| the live run | 2.3%, over 10% | 0.07 s, 0.7 s | |
| **rough** (`policies.py rough`) | 2.3%, 11% | 0.07 s, 0.9 s | Hosts differ, and a job feels its worst. |
| **tight** | 4.3%, 7.7% | 0.3 s, 3.4 s | All hosts are equally crowded, and moves are dear. |
| **dear** | 1.5%, 2.8% | 0.5 s, 5.7 s | Quiet hosts, and very dear moves. |

Rough gave 7 to 10 late jobs a run. That the overhead belongs to a host is a guess, and its tail is too long: the worst
jobs have over 20%, and end at 1.35 where the live run's ended at 1.12. So it ranks designs, and predicts no count.

## Moves were the smallest of three causes

A late job had lost 1 to 8 s to moves, and was often 10 to 70 s late. The traces showed two other things.

1. **It could not grow.** The fixed sizes come to 971 of the 1,000 machines, and the last 3% were kept for newcomers. So no
   job passed its fixed size until others ended, at about 480 s, while hundreds of slots stood idle.
2. **It gave up too soon.** Making up for overhead was dropped for good once it had cost a tenth of the run *so far*. A job
   that began in a lull, where growth is dear, reached that in half a minute. It was then credited its overhead, and spent it.

Each hid the other. The designs are switches in commit c9e1cf8.

| rough, seeds 1-4 | late | over 1.09 | bill |
| --- | --- | --- | --- |
| before | 34 | 53 | 10,035 |
| lend the last 3% to jobs that need it | 30 | 52 | 10,041 |
| count the run as 20 minutes at least | 31 | 53 | 10,040 |
| both, lending in even shares | 13 | 20 | 10,068 |
| **both, least slack first** | 11 | 22 | 10,072 |
| and count the growing doubt in a job's load | 11 | 19 | 10,160 |
| the same, and lend 6% that is promised to others | 13 | 24 | 10,184 |

Even shares can be too small for any job to use. Counting the doubt helped jobs that ran alone (1 late of 50 at 8% overhead,
against 4), but in the fleet it only made more of them want the same slots. A narrower form was
[taken later](#the-wait-in-the-load-and-a-cushion).

**Patience for every job broke the real promise.** A made-up solver whose growth only adds communication and crowds the
bus took 1.22 of its fixed-size time at ten minutes, up from 1.03. Being patient only while the job is on time did not
help, since such a job's clock runs long. So patience needs the kernel's word that half of the overhead is a wait for a
core. With cores of its own, a job is treated as before.

## Moves that respect slack

| late; over 1.09; bill | dear, 2 seeds | tight, 2 seeds | rough, seeds 5-12 |
| --- | --- | --- | --- |
| move any job | 0; 4; 9,748 | 2; 13; 10,318 | 18; 30; 10,062 |
| prefer machines whose jobs have slack | 0; 0; 9,755 | | |
| never move a job with under 3 pauses of slack | 0; 0; 9,746 | | |
| the same, beyond its reserve | 0; 0; 9,755 | | |
| never with under 10 | 1; 1; 9,728 | | |
| with under 10, once in 2,000 pauses | 0; 0; 9,732 | 0; 4; 10,317 | 28; 52; 10,106 |
| once in 500 | | 0; 3; 10,315 | 27; 47; 10,093 |
| **once in 100** | 0; 0; 9,739 | 0; 4; 10,322 | 19; 43; 10,084 |

Tight and rough have the two changes above in every row; dear has them only in the last. Sparing a job costs nothing where
hosts are alike, since the pool has other machines to choose from.

**Wrong guess: a job that is behind should never be moved.** Where hosts differ, it is behind *because* of its host, and the
pool's blind moves were what rescued it. The strict rule made half as many jobs late again. A gap of 100 pauses ends the
bursts at the end of a fleet, when one job was moved ten times in 100 s, and leaves most of the rescues. It still loses
some: 43 jobs over 1.09, against 30.

A job could leave a crowded host on purpose, since each worker counts its wait for a core. We did not build that. Only our own
model says that it would help, and a coordinator's host may always look crowded.

## A wider margin for all: rejected

| | rough, seeds 1-4: late | `fleet`: worst stretch, bill | `thrash`: worst stretch, bill, resizes and reversals a job-hour |
| --- | --- | --- | --- |
| lending, patience and the strict rule for moves | 17 | 1.092; 9,503 | 1.091; 11,192; 2.6; 0.07 |
| and keep back another 0.5% of the time | 18 | 1.081; 9,521 | 1.084; 11,238; 3.5; 0.11 |
| or aim to catch up in 150 s, not 300 | 17 | | |

The jobs that are still late did not spend too much slack. Their overhead is 8 to 28%, and they cannot earn any.

## The wait in the load, and a cushion

A [live run](frayed-maps.md) showed a job whose load read 0.99 while its slack drained. A wait for a core is timed as work
and then doubted, so it earns no slack, but the load took it for time that the job may take. Commit 374746a made three changes:

- The load counts the doubt, but only the part that the kernel confirms.
- A job keeps 100 iterations' worth of that doubt in hand, since in a lull overhead can outrun the stretch at any size.
- Patience counts the run as 40 minutes at least, not 20.

These runs were made afterwards, on eight rough seeds that no design was chosen on (491295 to 491302): 3,200 jobs a row.

| code | late | over 1.09 | worst stretch | mean bill |
| --- | --- | --- | --- | --- |
| before all of this page (c9e1cf8, switches off) | 68 | 107 | 1.300 | 10,055 |
| lending, patience and moves that respect slack (55c7222) | 36 | 56 | 1.260 | 10,103 |
| and frayed maps cut anew, and rebalances that must pay (19915cb) | 42 | 58 | 1.313 | 10,109 |
| **and those three changes** (da85411) | 18 | 24 | 1.307 | 10,191 |
| the same without the cushion (`CUSHION_WAITS = 0`) | 26 | 32 | 1.234 | 10,166 |
| the same with 20 minutes of patience (`CROWDED_RUN_S = 1200`) | 26 | 39 | 1.298 | 10,175 |

In all, late jobs fell to about a quarter for 1.4% more on the bill, and the worst case did not improve. Counts are noisy:
the second row's design had 19 late on the seeds that it was chosen on, and 36 here. So the last two rows only suggest that
each part helps. The third row cannot show a gain from tidier maps, since the simulator does not charge for messages by map.

On quiet hosts, from 98f89f8 to da85411, the bills of the six samples moved by 0.1% at most, and those of the seven unkind
families (seed 779072) by -0.4 to +0.2%. No job was late.
