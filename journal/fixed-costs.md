# The fixed costs of a rank

## The problem

With ranks as processes, the heat example with 8 blocks, 4 workers and 10 empty iterations took 6.4 s of processor time. Small jobs saved only every 30 to 41 s,
and a Python rank had 25 MiB of its own against a target of 10.

Figures are from three cores of an AMD EPYC virtual machine with a load of 60 to 200, where equal runs differ by 10 to 15%. So the gains by themselves are from
profiles and from timings of the one function.

## The roofline

| a rank of 25 MiB and 400 mappings | what this design cannot avoid | ms at least | ms now |
| --- | --- | --- | --- |
| a save | the kernel lists the mappings and their pages (3), copies them (8), and they are hashed (1) | 12 | 30 to 39 |
| a restore | the kernel makes the mappings and namespaces (9), and finds and fills the pages (14) | 23 | 27 to 43 |
| a start and an end | `MPI_Init` with mpi4py's import (15 to 20), and Python's own ending (30) | 45 | 65 to 95 |

Each worker also runs a template for 0.2 s, of which NumPy is half. No one cost is over a quarter of a job's, which we had not expected.

## What each change gained

| change | gain |
| --- | --- |
| The tests compile the source once. Ranks write no bytecode, so in a checkout each process compiled Ebbtide. | 1.4 s of the 6.4 |
| Commands and services give OpenBLAS one thread. Each of its threads spins for 0.1 s when NumPy is imported. | 0.2 s a process on three cores; by that rate, 3 s on 32 |
| A machine's workers share a table of files' hashes. At first it gained nothing for one job, since they hashed in step. A slot now says that its file is under way. | 60 to 70 ms for each worker but one |
| A supervisor reads the kernel's list of its children, and not every process's status. | 25 ms a worker among 1,000 processes |
| Buffers under 48 MiB take small pages. See below. | 32 MiB in 11 to 19 ms, and not 60 to 120 |
| A worker's only rank is forked too. The tracer had stopped each of its looks for a module. | 0.4 s of 2.4, for four such workers |
| The template imports `numpy.random`. | 10 to 18 ms a rank |
| The collector is off during imports. | about 20 ms a template, and 50 an agent |
| A rank's mappings are studied ahead of a save only if it has outgrown its buffer. | 4 ms a rank and save |
| An image's index, which is mostly hashes, is not compressed. | 4 ms a rank and save |
| The template, and each rank's process 1, give up their memory once the ranks run. | about 20 MiB a worker |
| [Libraries are stored once for all jobs.](storing-images.md#libraries-that-jobs-share) | a second job stores 65 MiB, and the first 201 |

All together, in seconds of processor time, in three alternating runs with bytecode on both sides. The later commit also has other work in it.

| 8 blocks | 4b68749e | 719bfd26 |
| --- | --- | --- |
| `ebbtide.run` | 1.3 to 1.6 | 1.6 to 1.9 |
| 4 workers, undisturbed | 4.9 to 5.3 | 5.0 to 5.1 |
| 25 saves | 17.0 to 19.0 | 15.4 to 18.5 |
| 10 saves and as many moves | 20.6 to 22.8 | 16.8 to 21.2 |

**So beyond the bytecode, only moves show a gain above the noise.** These runs have a store each and start no service, so two of the larger gains are not in them.

## Two wrong guesses about the kernel

**That huge pages are always cheaper.** This virtual machine reports free blocks of 2 MiB to its host, which must then find them again. One that had just been freed
took 1 ms for 32 MiB, and most took 60 to 120. Zeroing them was 28% of `ebbtide check`. Small pages come from scraps that the host still backs. On bare metal
they lose about 10 ms a buffer, mostly outside any pause.

**That reading a process changes nothing in it.** `process_vm_readv` pins pages, and the kernel first gives the process its own copy of any that it shares. So the first
save took a rank from 12 MiB of its own to 25. `/proc/PID/mem` does not: 24 MiB took 12 to 15 ms, against 32 at first and 9 later. It is now used where over a quarter of a
process's pages are shared. Eight ranks of a worker then take 13 MiB each after a save. A restored rank still has 25, and its worker a buffer as large, so
the model counts both for every rank.

## How often to save

Even the roofline's 12 ms a rank, at 0.5% of a core, allows eight ranks a save only every 19 s. So the rule had to change too. The state's part of the cost keeps
the 0.5% that it had in 0.5.0. The whole may take 2%, which is 30 ms for each of eight ranks every 12 s. **That is up to 1.5% more on the bill of a job with small state,**
for losing no more work in a crash. `state_only` avoids it. A cluster that is sped up cannot shorten the cost, so there the share grows with the speed, up to 10%.

| | asked for | between saves, before | now |
| --- | --- | --- | --- |
| 3 ranks a worker, at speed 4 | 2.5 s | up to 41 s | 2.1 to 2.7 s, and 4.1 for the first |
| 8 ranks a worker | 10 s | not measured | 9.2 to 12.8 s |

## What the model counts

It had taken a rank's whole memory for state. That is right for memory floors and for the price of a move. But 200 MiB a worker is beyond any cache, so by
its rule a tiny job could count as bound by memory. Each rank's memory when it joins MPI is now its overhead, and only the rest is state. A table that a constructor builds counts as overhead too.

## Tried or weighed, and left

| idea | why not |
| --- | --- |
| Leak the template's objects, so that a rank's end does not free them | Of 33 ms, it saved 2 with the code objects and 9 with all, and could leave a user's file unflushed. Only skipping Python's ending gets to 5. |
| Hash pages with `map` in place of a loop | 5.1 ms against 4.9. One call for all 25 MiB takes 1.0, so the cost is in the calls. |
| Import less in a rank | NumPy with its generators has 14.2 MiB, and MPI adds 3. Lazy imports would save about 2.5 of the 25. |
| The kernel's soft-dirty bits | This kernel lacks them, and a bit that is wrong is a wrong answer. |
| One template for a machine | It would save 0.2 s for each further worker, but no waiting, since each has a core. Ranks would not descend from their workers. Not built. |
| Map the template's heap from a file | A rank would keep 12 MiB through moves, and its copy would take half as long. But each template's file differs, and would have to be stored and sent. Not built. |

## Moves miss their target

Each rank that a worker takes holds the job for 60 to 80 ms, one after another. Growing from 2 workers to 3 paused a job for 169 ms with one mover, and for 570 to 820 ms with eight.
About half of that is the restore, and a quarter the transfer on loopback. To reach 200 ms, the new process must be built while the job still runs, from an early copy, so that the
pause brings only the pages that have changed. That is not built.
