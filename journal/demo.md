# A demo that measures itself

The jobs and the figures here are superseded by [a demo that saves](demo-that-saves.md).

## The problem

The demo has to show real solvers growing and shrinking under the default policy, with time and bill beside a fixed-size
run, on anything from two cores up. Nothing in it may be scripted or promised. The runs of the first form were made on a 32-core host
whose load average was between 20 and 160 from other work, so they show which way things went, and no more.

## The first form: relaxation

| Step | Seen | Change |
| --- | --- | --- |
| One run after the other, on 8 cores | The host's load fell from about 100 to 25 between them: 81 s against 43 s, and a bill 62% higher. | From 10 cores up the two runs go side by side, on two clusters. The demo also says when the host is busy. |
| Relaxation with 8 blocks of 192 x 192 a worker and 16 sweeps, on 2 cores | It never shrank. A resting block cost 1.6 ms and an active one 5 ms, since resting blocks still exchange edges. One worker would have taken over 1.5 times as long as two. | 4 blocks of 300 x 300 a worker, and 40 sweeps. |
| The same, with a source that is swollen for most of the run | Heavy iterations are three times as long, so the swell took most of the time. The only shrink came in the last 5 s. | The example gained `sharpness`, for brief swells between long lulls. The cloud's time runs 100-fold, not 60-fold, so that a lull outlasts the policy's caution. |
| The run's length set by timing one block alone | A run meant for 60 s was stopped after 165 s, still unfinished. | A pilot of 20 iterations runs on the cluster itself. |
| A boot expected within 90 s of the cloud's time | That is 0.9 real seconds, which an agent's start alone can exceed. One run took 10 s to get its two machines, probably for that reason. | The controller is never told to expect a boot in under 2 real seconds. |

The wrong guess behind the second row was that swinging work is enough to make a job shrink. It is not: a job that scales
well needs all its workers at any load to keep pace with its fixed-size run. Room comes from uneven or serial work. The
integration sweep stays in the larger demo to show a job that has little to gain.

### Where it stood

| Run | Load average | Sizes | Time over fixed size | Bill over fixed size |
| --- | --- | --- | --- | --- |
| 2 cores | 54 | 2, 1, 2 | 0.92 | 0.86 |
| 2 cores, pinned, from an installed wheel | 141 | 2, 1, 2 | 0.87 | 0.78 |
| 2 cores | 119 | 2, 1, 2 | 0.99 | 0.93 |
| 10 cores, side by side | 54 to 75 | 2 to 5 | **1.25** | **1.10** |

Answers had the same bits in every run that finished. The last row breaks the promise of 1.10. The likely cause is the host: with more
runnable processes than cores, a job's share of the processor falls with its number of workers, and each of its 80
exchanges an iteration waits for the scheduler. That has not been confirmed on a quiet host.

On a 32-vCPU machine that ran nothing else, in its default form (24 cores, side by side), one run each:

| Relaxation | Sizes | Time over fixed size | Whole bill over fixed size |
| --- | --- | --- | --- |
| 40 sweeps, two swells, 9 of the 12 workers | 5 to 9 | 1.07 | 0.98 |
| 20 sweeps, one briefer swell, 10 of the 12 workers | 6 to 10 | 1.07 | 0.90 |

Both came after the changes in shadow-clock-on-real-cores.md. In the first, an iteration of the swell stood for about 40 s
of the cloud's time, so the four iterations that a resize takes outlasted a boot. The job was about 15% behind after the
first swell, and spent most of the next lull at full size. The second row was kept. A model with made-up
timings had predicted 26% and 33% less worker time for such jobs; the kept one measured 15%.

The answer is checked against the fixed-size run's digest and the solver's own residual or exact value. A run in one
process would take as long as both runs on all their workers together; the tests make that comparison instead.

## The second form: sweeps with a hot spot

By 0.3.0 the demo no longer resized. Its relaxation made 40 exchanges in an iteration of 35 ms, so overhead took the whole stretch and no slack
was left to shrink with. Each row below is one run with real compute, on 4 cores of a host with a load average of 60 to 100. Times are over the baseline.

| tried | seen | so |
| --- | --- | --- |
| Relaxation, with blocks of 400 to 700 cells a side and 10 to 16 sweeps | 1.07, 1.17 and 1.42. It never went below its fixed size. | Dropped. Larger blocks did not earn slack on this host. |
| `Integrate` with a hot spot, under a quota of the cores given | 1.18. It wanted 4.07 cores of a quota of 4, and was left at its old claim of 2.5. | The limit is the cloud's `capacity`, where a job gets what there is. `within_quota` ignores a wish above the whole quota. |
| A quarter of the blocks hot | 0.91 to 0.93. The claim moved from 0.7 to 4, but the workers shrank in only some runs. | On shared cores, going from 6 workers to 4 gains under the 1% that a change needs. |
| An eighth of the blocks hot | 1.02, with 3 growths and 3 shrinks | Kept. Two workers can carry a lull. |
| The same, on machines of 1 core, not 2 | 0.99, but 78 billed core-minutes against 76, in a shorter run | A machine has the square root of the cores. |

The cloud's time runs 30-fold, not 100-fold, so that starting costs about 10 s of slack. The two policies now always run one after the other,
which gives each all of the cores, and one form to test. The price is that a change in the host's speed between them shows as lateness or as
a gain. The table below also gives each time over the baseline, which is estimated during the same run.

| host | growths, shrinks | time over the fixed-size run | over the baseline | bill, against fixed size |
| --- | --- | --- | --- | --- |
| 32 quiet vCPUs, 0.3.0, three runs | none | 0.88 to 1.00 | | 4%, 0% and 9% less |
| 32 quiet vCPUs, three jobs | 5, 6 | 0.82, 0.84, 0.86 | 0.78, 0.72, 0.77 | 78 against 127 |
| | 5, 6 | 0.76, 0.72, 0.85 | 0.79, 0.66, 0.81 | 79 against 136 |
| | 6, 5 | 0.73, 0.70, 0.79 | 0.78, 0.66, 0.76 | 76 against 138 |
| 4 cores of a host with a load average of 35 to 170 | 2, 1 | **1.14** | | 26 against 42 |
| | 1, 1 | 0.79 | | 36 against 52 |
| | 4, 3 | **1.14** | 0.94 | 40 against 50 |
| | 2, 1 | **1.22** | 0.94 | 27 against 38 |
| | 5, 4 | 1.10 | 0.99 | 46 against 52 |
| 4 quiet vCPUs, three demos at once on separate vCPUs | 4, 2 | 1.07 | 0.96 | 39 against 48 |
| | 5, 4 | 1.10 | 0.93 | 47 against 52 |
| | 3, 2 | 1.08 | 0.96 | 34 against 48 |
| | 4, 4 | **1.13** | 0.93 | 42 against 52 |
| | 2, 2 | 1.06 | 0.91 | 34 against 50 |
| | 3, 2 | 1.07 | 0.94 | 38 against 52 |
| | 1, 1 | **1.12** | 0.88 | 30 against 44 |
| | 3, 3 | **1.12** | 0.89 | 33 against 38 |
| | 1, 2 | 1.00 | 0.91 | 31 against 42 |

**On 4 cores the job was late in 6 runs of 14, and its baseline did not show it.** The first guess was noise, but on the quiet host too the
baseline was 10 to 27% longer than the real fixed-size run. In four of five runs the policy also went from 4 workers to 1 just as a swell began,
and grew again within 6 s. Both came from [one fault in the estimate](baseline-and-changing-work.md).

## After the baseline was mended

Six runs in a row on 4 cores, with real compute, on a host with a load average of 40 to 85. The coordinator logged the gauge's input.
The baseline and the times here cover the iterations only. The hot blocks' work never changes, so their time shows how the host drifted between the two runs.

| sizes | time over the fixed-size run | baseline over the fixed-size run | hot blocks' time over that in the fixed-size run | bill, against fixed size |
| --- | --- | --- | --- | --- |
| 4, 3, 2, 4, 3 | 0.85 | 0.94 | 1.01 | 40 against 56 |
| 4, 3, 4, 2, 4, 3 | 0.96 | 1.05 | 1.10 | 38 against 44 |
| 4, 3, 2, 4 | 0.85 | 0.93 | 0.96 | 32 against 50 |
| 4, 2, 4, 2 | 0.96 | 1.00 | 1.05 | 36 against 46 |
| 4, 2, 3, 2 | 0.99 | 0.98 | 1.13 | 35 against 44 |
| 4, 3, 2, 5 | 1.09 | 1.19 | 1.24 | 38 against 44 |

In the last run the same blocks took 24% longer than in the fixed-size run that followed. No estimate made during one run can know how fast the
host will be in the next, so a ratio above 1.10 remains possible on a busy host. These runs also had the policy's new margin of 4%.
Four runs with the mended estimate and without that margin took 0.88, 0.95, 0.93 and 0.94, for bills 11 to 29% lower. One of them never grew.

## The third form: beside `mpiexec`

The second form compared Ebbtide with itself at fixed size, which hid its own overhead. The demo now runs two mpi4py programs under the real `mpiexec`.
Then it runs them on a cluster, with a Python job that must give one program's bits. A machine is killed at half of one job's `mpiexec` time, whenever
the last save was. The bill for `mpiexec` is worked out from its times, with average boots and no idle core.

| option | verdict |
| --- | --- |
| Three jobs at once on four cores | `mpiexec`'s ranks would spin against each other, or each job would have one rank. So they take turns, unless twelve cores are in use. |
| Run the Python job's 16 blocks as 16 ranks of `mpiexec` on four cores | They would spin too. Its reference is the same sweep as a program of four ranks. |
| Run `mpiexec` in the user's own environment | **The first run showed 0.19 of `mpiexec`'s time, and a bill 43% lower, with no resize at all.** Ebbtide raises glibc's thresholds for returning memory, and the solvers' temporary arrays were faulted in again and again without that. `mpiexec` now gets the same variables. |

For 20 iterations under `mpiexec`, the stencil took 8.9 s, and 8.5 with its ranks bound to cores, which had been the other guess. With the thresholds too it took 2.3 s.
The sweep took 5.4, 5.7 and 3.8 s.

These are all the runs of full length, on four cores that other work shared, on a host with a load average of 140 to 370. Times are over `mpiexec`'s,
and a star marks the job that lost a machine. Every answer had the same bits.

| run | `flame-mpi` | `sweep-mpi` | `sweep-job` | shrinks by the policy | bill, against `mpiexec` |
| --- | --- | --- | --- | --- | --- |
| An ordinary user, from a wheel | **1.54*** | 1.05 | 0.98 | none | 215 against 182 |
| `make demo` in a fresh clone | **1.41** | 0.91* | 0.75 | one, of `sweep-job` | 226 against 224 |
| An ordinary user, on cores that were idle at the start | 0.96 | **1.31*** | **1.34** | none | 198 against 166 |

**So the demo does not yet show a saving.** Much of the spread is the host's: in the second run the stencil's busiest rank had computed for 32 s when it
had waited 17 s for its core. But a one-minute job also has little room. By the policy's constants, halving four workers needs about 2.3 s of slack at this
speed. The start costs over 1 s, a rebalance took 0.2 to 0.7 s, and slack grows by at most 0.1 s a second. So no program can halve in its first 35 s or so.

### On cores of its own

These runs of 38b8a56c had their cores to themselves, on a 32-core VM whose other cores ran other benchmarks. Every answer had the same bits.

| run | `flame-mpi` | `sweep-mpi` | `sweep-job` | shrinks by the policy | bill, against `mpiexec` |
| --- | --- | --- | --- | --- | --- |
| Four cores | 0.80 | 1.07* | 0.76 | three, of `sweep-job` | 194 against 216 |
| Four cores again | 0.99 | 1.08* | 0.94 | three, of `sweep-job` | 182 against 178 |
| Side by side, on twelve of sixteen cores | 1.06 | **1.15*** | **1.12** | one, of `sweep-job` | 193 against 174 |

The first row is no evidence of a saving: its `mpiexec` runs took 68 and 72 s, against 56 in the second, and neither program shrank. The third began just as a benchmark
on the same cores had been killed, with the load average still at 137.

Not tried: a wholly idle host, and longer jobs. Killing the machine just after a save, or loosening the jobs' stretch, would improve the table, and be staging.
