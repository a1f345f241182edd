# Where a fleet's time goes

These tables are of [the largest run](separate-hosts.md#201-jobs-on-491-machines): 201 jobs of 8 to 120 ranks on 491 VMs of one core, with a stampede, a spot wave and a lost leader.
**That is half of the full size,** since no more than 500 VMs could be had. It is one run, and such VMs differ in speed by up to a factor of two.
One core stands in for sixteen, so the jobs' work is sleep, and whatever the runtime computes takes up to sixteen times as long as it would. `python -m benchmarks.controller_scale.time_table` prints the tables.
For real solvers, [the fleet of twelve](bill-on-separate-machines.md#the-whole-fleet) shows where the bill goes.

## Against the limit

The limit counts each job's stated sleeps, and for the whole run also its arrival and the cloud's shortest boot.

|  | measured | the limit | over the limit |
| --- | --- | --- | --- |
| The last job has ended, s | 786 | 670 | 1.17 |
| 101 programs, from first workers to result, s: half, 90%, all | 565, 603, 652 | 542, 581, 609 | 1.027, 1.064, 1.126 |
| 100 Python jobs, from first workers to result, s: half, 90%, all | 592, 634, 683 | 547, 583, 620 | 1.083, 1.127, 1.176 |

The rehearsal on 45 machines ended at 1.12 of its limit. Its median program took 1.021, and its median Python job 1.061.

## Each phase

| phase | count | took, s: half, 90%, all | had finished at the run's second |
| --- | --- | --- | --- |
| A machine boots | 474 | 61.9, 84.1, 90.9 | 80, 109, 426 |
| A job waits for machines | 201 | 65.5, 93.0, 98.7 | 81, 106, 121 |
| A job starts | 201 | 7.7, 20.7, 30.8 | 88, 120, 142 |
| A job's first save | 201 | 63.1, 113.5, 128.5 | 149, 231, 266 |
| A machine has a new leader | 451 | 6.5, 6.7, 8.5 | 353, 353, 355 |
| A machine is emptied, after notice | 23 | 85.5, 110.0, 116.3 | 422, 447, 453 |
| A job iterates | 201 | 563.6, 603.4, 649.0 | 649, 708, 782 |
| A job's final save | 201 | 2.9, 6.7, 20.0 | 653, 713, 786 |
| A machine is released, once empty | 451 | 19.2, 49.9, 87.3 | 682, 745, 807 |

A job's first save is counted from its first iteration, and runs beside it. The long tail, from 90% to the last, is 73 s of the 786.

## What the hosts did

These are shares of the cores' time, from the kernel's counters, for as long as 90% of a phase took. "Sending" is only the kernel's part; the tunnel between the VMs is among the users.

| phase | computing | sending | on disk | stolen | waiting | a process queued for a core | sent; disk, MB/s a host | the largest users |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A machine boots | 1.7% | 0.0% | 0.0% | 0.3% | 98.0% | 0.5% | 0.00; 0.96 | ebbtide.agent 1% |
| A job waits for machines | 2.5% | 0.0% | 0.0% | 0.3% | 97.1% | 1.2% | 0.00; 0.94 | ebbtide.agent 1% |
| A job starts | 72.3% | 0.3% | 0.0% | 2.6% | 24.7% | 71.7% | 0.04; 1.44 | ranks 30%, ebb-worker 29%, ebbtide.agent 2%, the VM's service 1% |
| A job's first save | 38.6% | 1.0% | 0.0% | 4.7% | 55.6% | 38.5% | 4.62; 0.61 | ebb-worker 18%, ranks 10%, ebbtide.agent 4%, the tunnel 3% |
| A machine has a new leader | 30.8% | 1.2% | 0.0% | 5.5% | 62.4% | 31.0% | 5.59; 0.02 | ebb-worker 12%, ranks 7%, ebbtide.agent 4%, the tunnel 3% |
| A machine is emptied, after notice | 27.8% | 1.4% | 0.0% | 6.1% | 64.7% | 28.6% | 9.49; 0.04 | ebb-worker 14%, ranks 6%, the tunnel 3%, kernel threads 2% |
| A job iterates | 33.2% | 1.1% | 0.0% | 5.1% | 60.6% | 32.6% | 3.63; 0.11 | ebb-worker 13%, ranks 9%, ebbtide.agent 3%, the tunnel 3% |
| A job's final save | 50.6% | 1.8% | 0.0% | 7.7% | 39.9% | 54.7% | 5.02; 0.11 | ebb-worker 22%, ebbtide.agent 5%, the tunnel 5%, the VM's service 4% |
| A machine is released, once empty | 4.1% | 0.3% | 0.0% | 2.4% | 93.2% | 3.4% | 0.10; 0.02 | ebbtide.agent 1%, the VM's service 1%, the tunnel 1%, kernel threads 1% |
| The controllers' host, throughout | 9.4% | 1.5% | 0.0% | 1.3% | 87.8% | 1.2% | 0.88; 0.67 | ebbtide.control 4%, the tunnel 1%, the VM's service 1%, kernel workers 1% |
| SeaweedFS's hosts, throughout | 12.9% | 1.8% | 0.0% | 10.2% | 75.1% | 4.8% | 15.33; 5.22 | weed 9%, the tunnel 3%, the VM's service 2%, kernel workers 1% |

Hosts mostly waited. Until a job starts they wait for the cloud's boots, in a takeover for the old leader's lease, after a notice for a replacement's boot, and at the end for the minute that is paid for. While a job runs they wait for its sleeps:

| a job's mean time, s | starting | its stated sleeps | held still | other overhead | the final save |
| --- | --- | --- | --- | --- | --- |
| programs | 3.1 | 541.1 | 7.1 | 6.7 | 1.4 |
| Python jobs | 16.2 | 543.9 | 7.2 | 19.2 | 5.2 |

## Why the last were last

| phase | the slowest tenth, against the others (means) | the very last, s |
| --- | --- | --- |
| A machine boots | until its agent ran s 87.3 / 57.5; hosts computing 0.0153 / 0.018; hosts stolen 0.00474 / 0.00307 | md954ad-0441 90.9, md954ad-0434 90.8, md954ad-0136 90.7 |
| A job waits for machines | workers 24.1 / 37.2; share in Python 0.714 / 0.472; hosts computing 0.0251 / 0.0263; hosts stolen 0.00515 / 0.00336 | job-38 98.7, job-83 98.2, job-88 98.1 |
| A job starts | workers 65.4 / 32.4; share in Python 1 / 0.439; hosts computing 0.657 / 0.749; hosts stolen 0.0352 / 0.0224 | job-191 30.8, job-65 30.4, job-125 28.6 |
| A job's first save | workers 42.6 / 35.1; share in Python 0.952 / 0.444; hosts computing 0.323 / 0.403; hosts stolen 0.0628 / 0.0437 | job-83 128.5, job-85 126.5, job-3 126.4 |
| A machine has a new leader | until one led s 6.11 / 6.11; hosts computing 0.415 / 0.296; hosts stolen 0.143 / 0.045 | md954ad-0274 8.5, md954ad-0183 7.2, md954ad-0424 7.1 |
| A machine is emptied, after notice | tasks 16.3 / 16.5; jobs 1 / 1.45; until its jobs were placed s 37.9 / 52.7; hosts computing 0.166 / 0.3; hosts stolen 0.0791 / 0.0581 | md954ad-0222 116.3, md954ad-0329 110.5, md954ad-0035 110.0 |
| A job iterates | workers 51.3 / 34.1; share in Python 0.667 / 0.478; stated s 590 / 537; held s 10.2 / 6.78; resizes 1.29 / 0.689; rollbacks 0 / 0.0111; hosts computing 0.337 / 0.33; hosts stolen 0.0565 / 0.0492 | job-113 649.0, job-191 647.9, job-50 645.6 |
| A job's final save | workers 59.5 / 33.1; share in Python 0.667 / 0.478; hosts computing 0.452 / 0.536; hosts stolen 0.0978 / 0.0659 | job-199 20.0, job-75 16.3, job-145 15.7 |
| A machine is released, once empty | already paid for s 52.5 / 21.7; hosts computing 0.0308 / 0.0435; hosts stolen 0.0191 / 0.025 | md954ad-0443 87.3, md954ad-0305 65.2, md954ad-0386 57.4 |

The last boots were the cloud's longest draws, and the last jobs to get machines waited for those. The slowest starts were those of wide Python jobs, which wait for the slowest of their machines.
The jobs that iterated longest had more work, and were wider. The slowest final saves were of wide jobs, on hosts from which the hypervisor took a tenth. The last machine to be emptied had 4 s of its notice left.
The last machines had room for their jobs sooner than the others, so that tail lies in the moves; we did not trace it.

## Single requests

| request | count | s: median, p99, worst |
| --- | --- | --- |
| `submit`, once the job is packed | 201 | 0.133, 0.184, 0.200 |
| `status` | 1600 | 0.006, 0.067, 6.067 |
| Ranks stand still for a save | 3724 | 0.296, 1.322, 4.976 |
| Ranks stand still for a move | 201 | 0.282, 1.453, 1.658 |
| A checkpoint, from its boundary until it is recorded | 1673 | 2.798, 25.433, 33.671 |
| A fast copy | 2955 | 3.604, 19.283, 26.910 |
| A resize's whole pause | 151 | 1.917, 8.875, 9.958 |

The worst `status` waited for the takeover.

## What stands in the way

The run is within 1.17 of its limit. The controllers' host was 88% idle, and the store's 75%, so neither was short of cores in the mean.
A Python job loses 48 s: 16 to its start, 19 in its iterations, 7 to holds and 5 to its final save. Each is work for sixteen ranks on one core, and [no cheap gain is left in a start](separate-hosts.md#the-rehearsal-on-45-machines-with-the-stampede-and-the-wave).
What grew with the size is the time of a checkpoint, from 1.3 to 2.8 s, and with it the fast copies, from 5 a job to 15. We would look there next.
