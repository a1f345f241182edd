# Lending costs 2%, and the first job of 120 ranks was late

An independent tester (a model) measured 0.6.0 on rented VMs of 8 cores (AMD EPYC, family 25). Their round trip was about 2 ms, through tunnels that used the VMs' own cores.
The stores were replicated on three VMs of two cores, and all settings were the defaults. **Each figure is from one run.** Nothing was changed because of them yet; they say where the next work on speed lies.

## We had blamed lending, wrongly

In [the fleet's second run](bill-on-separate-machines.md) the lenders had computed 5 to 13% more slowly than under `mpiexec`, and we had planned a trial on a spare machine to correct the estimate for that.
To cancel drift, contenders now took turns of 3 to 6 s on each of eight VMs for 11 minutes, without Ebbtide's runtime. Each cell is the median of 40 pairs of a solver and a machine, over `mpiexec`'s figure there.

| | Processor time for the same tiles | The probe |
| --- | --- | --- |
| 24 ranks that sleep in their waits | 1.026 (0.98 to 1.25) | 0.995 |
| Two such jobs, on a full machine | 1.023 (0.96 to 1.13) | 0.99 |
| Two jobs of 8 such ranks | 1.008 (0.95 to 1.06) | 0.99 |

Eight of the fleet's lenders then ran under Ebbtide for 14 minutes (`python -m benchmarks.fleet run --minutes 14`, without the tight jobs and `dosimetry`):

| | |
| --- | --- |
| The bill, over packed `mpiexec` | 0.884; 0.88 and 0.89 by the earlier or later samples alone |
| The floor; boots; empty machines | 0.65; 0.059; 0.019 |
| Each job's time over `mpiexec`'s | 0.88 to 1.01, with every answer right |
| Its computing; the estimate | 0.93 to 1.005; 0.91 to 1.00 |
| Machines in each tenth of the run | 7, 7, 7.8, 7, 6.8, 6, 6, 4.7, 4, 2.1 |

So the slowdown did not come back, and the planned trial would have measured only these 2%. It is dropped. Two explanations remain, and neither is proved:

- **The reference drifted.** A witness that timed one tile throughout moved by up to 17% on one VM between the two samples.
- **Two means.** `Speeds.slowness` takes the arithmetic mean of a job's machines' times, and `samples.fixed_size` the harmonic one. They differed by at most 1.7% here, and would by about 6% on machines that differ twofold. The gap always hides lateness.

## 120 ranks in lockstep, on 15 machines

The job was a stencil with 50 exchanges an iteration and 0.7 MB a rank. No `mpiexec` spanned the machines. So it ran under `mpiexec -n 8` on each, and the steps' times were joined into one ring with instant messages.
That is a lower bound, and was taken minutes apart from the runs.

| | Seconds an iteration | Over the bound |
| --- | --- | --- |
| The limit: the mean rank's processor time | 1.40 | 0.60 |
| The bound for `mpiexec` | 2.33 | 1.00 |
| The same, with the spare in place of the machine that lost most time to its hypervisor | 2.12 | 0.91 |
| Ebbtide, in its quietest stretches | 2.2 to 2.3 | |
| Ebbtide, over three minutes | 2.52 | 1.08 |
| Its first 45 s, with the first save and copies | 3.2 | 1.37 |
| Over one minute; over two under `fixed`. Both beside the witness, with a nearly full store | 2.95; 3.41 | 1.27; 1.46 |
| Ebbtide's estimate of the fixed-size time, in the three minutes | 1.91 | 0.82 |

- Messages cost 3%. But each rank waited 4 to 8 s for a core in that run, against about 0.1 s in 40 under `mpiexec`, and a job in lockstep stops for each such wait on any core.
- The verdict, "late: 1.35 times" with 32.7 s of Ebbtide's overhead, was false. The estimate follows processor time, which leaves out what a hypervisor steals.
- For the same reason the job stayed for seven minutes on a machine of which up to 35% was stolen, though the quota had room for another.
- The first save took 1.6 GiB for 88 MB of arrays.
- Two fifths of the bill is waiting for the slowest core, under `mpiexec` too. Only a system that can move ranks can win that back.

With 76 MB a rank, 9 GB in all, the 120 workers uploaded at once. Garage's writes timed out, and the first save took about four minutes. Each machine meanwhile gave 0.35 of a core to its workers, 0.15 to its agent and
0.25 to the tunnel, and up to 2 cores stood idle. The job took about three times its mean computing. A `cancel` then left it at iteration 270 of 416 and dropped a copy of 357 or later, which is why a stop now waits for a save that advances.

## A lead from the simulation

Of 116 jobs whose loads leap, in a cloud that never ran short, 20 started over 105 s after their submission, and the last after 163 s. The manual promises about 10 s and one boot of at most 90 s. The cause was not traced.
No job was late there, nor in a stampede of 400, nor under noise.
