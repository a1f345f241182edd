# Where a fleet's time goes

These tables are of [the clean rehearsal](separate-hosts.md#the-same-rehearsal-with-those-changes): 18 jobs on 45 VMs of one core, which is a twenty-second of the full size. It is one run, and such VMs differ in speed by up to a factor of two.
One core stands in for sixteen, so the jobs' work is sleep, and whatever the runtime computes takes up to sixteen times as long as it would. `python -m benchmarks.controller_scale.time_table` prints them.

## Against the limit

The limit counts each job's stated sleeps, and for the whole run also its arrival and the cloud's shortest boot.

|  | measured | the limit | over the limit |
| --- | --- | --- | --- |
| The last job has ended, s | 678 | 607 | 1.12 |
| 9 programs, from first workers to result, s: half, 90%, all | 551, 587, 587 | 537, 559, 559 | 1.021, 1.069, 1.069 |
| 9 Python jobs, from first workers to result, s: half, 90%, all | 560, 612, 612 | 525, 575, 575 | 1.061, 1.094, 1.094 |

## Each phase

| phase | count | took, s: half, 90%, all | had finished at the run's second |
| --- | --- | --- | --- |
| A job waits for machines | 18 | 47.6, 82.1, 91.0 | 51, 83, 91 |
| A job starts | 18 | 5.2, 15.5, 21.1 | 61, 96, 99 |
| A machine boots | 44 | 57.7, 81.9, 86.2 | 64, 88, 390 |
| A job's first save | 18 | 47.4, 64.0, 83.3 | 110, 160, 182 |
| A machine has a new leader | 41 | 6.2, 6.2, 6.3 | 325, 325, 325 |
| A machine is emptied, after notice | 3 | 65.4, 88.9, 88.9 | 375, 399, 399 |
| A job iterates | 18 | 539.5, 589.6, 593.7 | 620, 670, 678 |
| A job's final save | 18 | 0.4, 3.0, 3.4 | 620, 673, 678 |
| A machine is released, once empty | 41 | 31.5, 51.4, 52.7 | 663, 722, 729 |

A job's first save is counted from its first iteration, and runs beside it.

## What the hosts did

These are shares of the cores' time, from the kernel's counters, for as long as 90% of a phase took. "Sending" is only the kernel's part; the tunnel between the VMs is among the users.

| phase | computing | sending | on disk | stolen | waiting | a process queued for a core | sent; disk, MB/s a host | the largest users |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A job waits for machines | 4.4% | 0.2% | 0.1% | 0.4% | 95.0% | 3.1% | 0.01; 1.49 | the VM's service 1%, ebb-worker 1%, ranks 1%, ebbtide.agent 1% |
| A job starts | 71.6% | 0.4% | 0.0% | 1.2% | 26.7% | 70.0% | 0.08; 1.18 | ebb-worker 29%, ranks 29%, the VM's service 2%, ebbtide.agent 1% |
| A machine boots | 2.4% | 0.2% | 0.1% | 0.3% | 97.0% | 1.4% | 0.01; 1.34 | the VM's service 1%, ebbtide.agent 1% |
| A job's first save | 40.1% | 1.4% | 0.0% | 2.3% | 56.2% | 39.9% | 5.21; 0.38 | ebb-worker 19%, ranks 10%, ebbtide.agent 4%, the tunnel 3% |
| A machine has a new leader | 26.2% | 0.9% | 0.0% | 1.6% | 71.3% | 23.4% | 2.86; 0.04 | ebb-worker 10%, ranks 6%, ebbtide.agent 3%, the VM's service 3% |
| A machine is emptied, after notice | 36.4% | 0.7% | 0.0% | 1.7% | 61.2% | 31.7% | 1.96; 0.02 | ranks 16%, ebb-worker 14%, kernel threads 2%, the VM's service 2% |
| A job iterates | 26.5% | 0.6% | 0.0% | 1.7% | 71.2% | 23.7% | 1.06; 0.06 | ebb-worker 10%, ranks 9%, kernel threads 2%, the VM's service 2% |
| A job's final save | 54.3% | 1.0% | 0.0% | 1.9% | 42.8% | 53.6% | 1.49; 0.18 | ebb-worker 23%, ranks 7%, kernel threads 2%, the VM's service 2% |
| A machine is released, once empty | 2.8% | 0.2% | 0.0% | 0.4% | 96.5% | 2.2% | 0.09; 0.02 | the VM's service 1% |
| The controllers' host, throughout | 4.3% | 0.4% | 0.0% | 0.4% | 94.8% | 0.6% | 0.09; 0.67 | ebbtide.control 2%, the tunnel 1%, the VM's service 1%, benchmarks.controller_scale.separate 1% |
| SeaweedFS's hosts, throughout | 10.7% | 1.1% | 0.1% | 3.9% | 84.3% | 6.3% | 2.80; 1.69 | weed 7%, the tunnel 2%, the VM's service 1%, etcd 1% |

Hosts mostly waited. Until a job starts they wait for the cloud's boots, in a takeover for the old leader's lease, after a notice for a replacement's boot, and at the end for the minute that is paid for. While a job runs they wait for its sleeps:

| a job's mean time, s | starting | its stated sleeps | held still | other overhead | the final save |
| --- | --- | --- | --- | --- | --- |
| programs | 3.0 | 534.9 | 6.7 | 4.7 | 0.3 |
| Python jobs | 12.3 | 534.0 | 5.0 | 14.0 | 2.5 |

## Why the last were last

| phase | the slowest tenth, against the others (means) | the very last, s |
| --- | --- | --- |
| A job waits for machines | workers 52.5 / 33.8; share in Python 0 / 0.562; hosts computing 0.0263 / 0.0494; hosts stolen 0.00442 / 0.00375 | job-6 91.0, job-0 82.1, job-17 76.7 |
| A job starts | workers 80.5 / 30.2; share in Python 1 / 0.438; hosts computing 0.66 / 0.762; hosts stolen 0.0145 / 0.0113 | job-11 21.1, job-3 15.5, job-13 14.9 |
| A machine boots | until its agent ran s 82.8 / 55.4; hosts computing 0.0228 / 0.0249; hosts stolen 0.00502 / 0.00297 | m6468a7-0024 86.2, m6468a7-0032 83.1, m6468a7-0003 82.7 |
| A job's first save | workers 32.5 / 36.2; share in Python 1 / 0.438; hosts computing 0.299 / 0.419; hosts stolen 0.0231 / 0.0233 | job-11 83.3, job-17 64.0, job-6 63.1 |
| A machine has a new leader | until one led s 6.16 / 6.16; hosts computing 0.311 / 0.255; hosts stolen 0.0255 / 0.0153 | m6468a7-0032 6.3, m6468a7-0007 6.3, m6468a7-0020 6.2 |
| A machine is emptied, after notice | tasks 17 / 13.5; jobs 3 / 1; until its jobs were placed s 80.2 / 44.4; hosts computing 0.374 / 0.354; hosts stolen 0.00505 / 0.027 | m6468a7-0018 88.9, m6468a7-0013 65.4, m6468a7-0003 41.1 |
| A job iterates | workers 61.5 / 32.6; share in Python 1 / 0.438; stated s 568 / 530; held s 5.05 / 5.95; resizes 0.5 / 0.938; hosts computing 0.187 / 0.287; hosts stolen 0.0164 / 0.017 | job-3 593.7, job-1 589.6, job-13 585.7 |
| A job's final save | workers 37 / 35.7; share in Python 1 / 0.438; hosts computing 0.638 / 0.519; hosts stolen 0.0267 / 0.0167 | job-15 3.4, job-11 3.0, job-13 2.9 |
| A machine is released, once empty | already paid for s 54.4 / 31.5; hosts computing 0.0224 / 0.0292; hosts stolen 0.00465 / 0.00446 | m6468a7-0026 52.7, m6468a7-0025 52.2, m6468a7-0021 51.6 |

The last boots were the cloud's longest draws, and the last jobs to get machines waited for those. The slowest starts were those of wide Python jobs, which wait for the slowest of their machines. The jobs that iterated longest had more work.
The last machine to be emptied waited 80 of its 89 s for room elsewhere. No tail came from a fault.

## Single requests

| request | count | s: median, p99, worst |
| --- | --- | --- |
| `submit`, once the job is packed | 18 | 0.089, 0.124, 0.124 |
| `status` | 1305 | 0.006, 0.035, 6.064 |
| Ranks stand still for a save | 382 | 0.246, 1.200, 1.300 |
| Ranks stand still for a move | 16 | 0.218, 0.979, 0.979 |
| A checkpoint, from its boundary until it is recorded | 322 | 1.306, 20.238, 23.669 |
| A fast copy | 96 | 1.020, 14.101, 14.101 |
| A resize's whole pause | 16 | 0.634, 3.890, 3.890 |

The worst `status` waited for the takeover.

## What stands in the way

The run is within 1.12 of its limit, and most of the rest is boots. Only starts and final saves keep a core busy, and [no cheap gain is left in a start](separate-hosts.md#the-rehearsal-on-45-machines-with-the-stampede-and-the-wave).
