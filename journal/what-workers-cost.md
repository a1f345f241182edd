# What workers cost

Workers took 0.035 to 0.06 of [the bill](where-the-bill-goes.md), and programs that never moved took 1.05 times as long as under `mpiexec`. The target was 0.01. A running job with one worker a core now meets it. **One with a worker for each
of three spare ranks does not,** and the whole bill was not measured again. [Traced file calls](traced-file-calls.md) and [starts and ends](starts-and-ends.md) have entries of their own.

All figures are from four CPUs of a 32-core AMD EPYC VM with a load of 30 to 120. They are processor time, from threads' clocks and from timers round each callback, so the load moves them by about a fifth.
The jobs are the bill's `swing`, a Python job of six blocks on two cores, and `tide`, a program of two ranks.

## The split

Milliseconds of processor time a second, for one worker. So 10 is 1% of a core.

| | `swing`, three blocks a worker | `tide` |
| --- | --- | --- |
| Before, at speed 8, on whole cores: two runs of the first 40 or 50 s | 53 to 65 | 29 to 32 |
| Now, at speed 8, on whole cores: one run of 60 s, after the start | 7.2 | 6.1 |
| Now, at speed 1, under the default policy: the same | 8.8 | 5.9 |

Before, four fifths of that were in the threads that save, and the first save is included. The next table was measured before the samples were thinned to one a second.

| part, for a floating worker of one rank | times a second | ms each | ms a second |
| --- | --- | --- | --- |
| Looks at the ranks' use, and at their control group | 4 | 0.5 | 2.1 |
| Samples of sleeps, with the probe | 2.5 | 0.4 | 1.0 |
| A round: order, reply, usage and messages | 1 | 1.4 | 1.4 |
| Showing the agent where the ranks are, and checking links | 2.5 | 0.18 | 0.45 |
| The event loop's twelve wake-ups | | | 0.5 |
| Saves | every 25 to 30 s | 55 to 65 | 2 to 2.5 |
| Stops for the CPU clock, in a rank that has moved | about 100 | 0.1 | 8 to 12; now none |

Each callback takes several times what it would in a loop, since the ranks have emptied the caches. The floor at one wake-up a second, with the reads that a round needs, is about 0.5.

A save of a small rank has no hot spot. A fifth goes on the capture, which is mostly the kernel's walks of the mappings and page tables. A tenth goes on the copy, 3% on hashes,
and the rest on the index, threads and the store's writes. The cipher is 1%. About half of a lone rank's save is the worker's own, and further ranks add about 30 ms each.

Once in its life, a worker pays 0.15 s to arrive and restore a rank, and 0.07 s more for that rank's first save. A job's first workers pay 0.4 to 1.2 s, for tracing their ranks' start and for the libraries in the first save.
Imports cost a worker nothing, since it is forked.

## What each change gained

| change | before | after |
| --- | --- | --- |
| Saves keep to their share in real time, and it is 0.2% in place of 0.8% | 23 to 52 ms a second at speed 8, in the threads that save | 2.6 to 3.4 |
| A moved rank's CPU clock is diverted from 50 readings a second, in place of 1,000 | 8 to 12 ms a second | 0.2 |
| The host is tried once, before the workers are forked | see [starts](starts-and-ends.md) | |

**Should a faster clock bring more saves?** It did, up to 10% of a core, so that a sped-up run would lose as few *policy* seconds in a crash. That is right for a replay, whose sleeps are sped up too. For real computing, both the save and the work that it protects
take real seconds. And even at speed 1, 10 s is far below Young's interval: with 0.06 s a save and one crash an hour, that is 21 s, and with one a day it is 100 s. So the gap now grows to 25 s, as that of fast copies does. We first let it grow to the 30 s of lost work that the manual allows, and the figures here are for that. But a crash just before a save is recorded also loses the save's own time and the wait for a boundary.

| option | verdict |
| --- | --- |
| `speed` leaves saves alone | Replays would lose minutes of their own time in each fault. |
| Scale by the share of time that ranks sleep | It needs no setting, but ties the checkpointer to the meter, and a test that computes would wait 30 s for each save. Not built. |
| **The share is a key of the tuning, in real time** | Chosen. Replays and tests raise it. The price is that a replay on a cluster which its user has sped up needs that key. |

**The CPU clock** was a wrong guess in [the earlier entry](cpu-time-after-a-move.md): it took polling to be 1,000 readings a second, at which the stops already take a tenth of the time. We found it because workers that had received a rank cost three times what the job's
first ones did. The diversion has a price: each reading of *any* clock is then a system call, of up to half a microsecond. A moved program that reads its CPU time 50 times a second, and makes over 20,000 calls of MPI, may lose more than it gains. That was not measured.

**What is left is per worker, and not per rank.** One worker of three blocks takes about 10 ms a second, and three workers of one take about 24. So 0.01 needs little more than one worker a core.

## Huge pages

A program now gets `glibc.malloc.hugetlb=1`. Trials outside Ebbtide, in turns of 0.2 s on the same cores, gave these times over a default `mpiexec`. **A tuned `mpiexec` gains the same.**

| CloverLeaf, 1920² | HPCG | NumPy solvers | miniAMR, CoMD | LAMMPS, Quantum ESPRESSO |
| --- | --- | --- | --- | --- |
| 0.86 | 0.87 | 0.87 to 1.01 | 0.97 | 0.98 to 1.00 |

Collapsing pages in the background gained less: 0.92 for CloverLeaf, and 1.04 for miniAMR. Python jobs keep [their own way](cold-caches.md), which spares small blocks.

The worry was that a huge page is never write-protected, so constant data is copied and hashed at every save. These are processor milliseconds in two runs, for the capture and copy, in which the rank stands still, plus the hashing.

| a rank of 256 MiB | small pages | huge pages |
| --- | --- | --- |
| First save | 92 to 158, plus 30 to 45 | 28 to 38, plus 23 to 51 |
| Later, with all of it changing | 75 to 112, plus 24 to 45 | 26 to 27, plus 25 to 33 |
| Later, with a tenth changing | 39 to 45, plus 3 to 4 | 22 to 32, plus 22 to 35 |

So the pause is always shorter, since the kernel walks 512 times fewer entries, and the whole is at worst 18 ms longer. A rank of 8 MiB showed no difference. We had designed a cure, which protects huge pages that two saves have found unchanged,
and collapses them again if they are written after all. With these figures it was not built.

## The pause of a move

Two small blocks stood the job still for 0.15 to 0.29 s: 35 ms to hold and capture, 50 to pack, which hashes each page to see whether the mould has it, and 90 to restore. That is about 70 ms of processor time a rank, on cores that the workers share, with no part above a fifth. It was left as it is.

Large ranks are bound by copies. For 256 MiB, `memcpy` takes 24 ms and loopback 104 to 163, and the pages pass through the old worker's buffer, a socket and the new worker's. An early trial read them straight from the old process, within a machine, and cut a pause from 0.41 to 0.26 s.
We built that in full: the new owner tried beforehand whether the kernel allowed it, and acknowledged the rank only once it was restored. **It was no faster, and was taken out.** These are nine resizes each way, in three alternating runs, of four ranks of 256 MiB.

| pause, s | through the socket | from process to process |
| --- | --- | --- |
| From four workers to two | 0.89 (0.59 to 1.06) | 0.77 (0.22 to 1.08) |
| From two to four | 0.28 (0.25 to 0.72) | 0.52 (0.14 to 0.71) |

The copy took either 40 ms a rank or 330 to 590, all of it processor time, while a restore from the socket's bytes always took 60 to 70. Our reading is that this VM's fresh pages must first come from its hypervisor. Today the old process is killed before the restore, which then gets its warm pages.
A lender has to stay, so the new process needs as much fresh memory again. On bare metal it may well pay, but most rented machines are VMs.

Moves between machines, which are most of those that the policy makes, could gain nothing by it. Sending a rank ahead while it runs cut one such pause from 3.7 to 0.7 s on a slow link with a tenth of the memory changing, gained nothing with all of it changing, and was not built.
