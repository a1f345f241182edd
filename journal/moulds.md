# Restoring ranks from a mould

## The problem

Each small rank that a worker took held its job for 60 to 80 ms. Its 25 MiB were copied to a fresh buffer, sent, received into a second and written to a third, and it then shared
no page with its neighbours. Yet ranks that come of templates have the same libraries at the same addresses, and three quarters of their pages are equal.

## The options

| option | for | against |
| --- | --- | --- |
| Copy each mover early, and build its process | The pause brings only written pages: 3 MiB of a small rank, where a mould needs 6. | Every rank crosses the network whole, and 16 workers that take 8 each would need 30 s at 1 Gbit/s, beyond the time for preparing. No help after a crash. Not built. |
| Map the early copy from a file | No writing at all | `MADV_DONTNEED` would then bring back the file's bytes, and not zeros. Not built. |
| **One process for each new owner, which every arriving rank is forked from** | One early copy a worker. It serves restores too, and the ranks share memory. | Three forks of a large process for each rank. Chosen. |

The early copy, or *sample*, is read from a running rank, so it may be torn, and it is soon stale. That does no harm: the new owner hashes what it received, and a page is left out only
where the frozen rank's hash is the same, at the same address. A mould that has been killed costs only time, since its worker keeps the sample.

A rank's mapping is inherited only if it lies wholly within one of the mould's. Adding the missing part would leave two mappings, since the kernel does not merge across a fork, and `mremap`
fails across two. So the mould maps its plain memory 16 MiB wider. In a test job, 406 of 409 mappings were inherited.

## What it gained

On four cores of a host with a load of 50 to 90, one run each.

| | before | after |
| --- | --- | --- |
| Pages that a small mover sends and that its restore writes | 6,590 | 740 to 1,540; 2,060 with a heap of huge pages |
| The tracer's time for a mover's memory, ms | 31 | 10 |
| The pause of a growth in which one worker takes nine ranks, ms | 687 | 514 |
| Fetching three ranks from Garage, once they are read together, ms | 1,056 | 534 |

## On 120 workers

`python -m benchmarks.resize few small --iterations 30 --quiet 3 --peer-runs 0`, on quiet VMs of 32 cores. The first two commits took turns on one. Each cell has three runs' longest pauses, and then their totals, in seconds.

| | fdb34b6a | b4e9cbc7 | 31659a3c |
| --- | --- | --- | --- |
| 120 ranks, growth | 0.59, 0.34, 0.40; 1.56, 0.36, 0.45 | 0.29, 0.25, 0.27; 0.34, 0.41, 0.29 | 0.34, 0.35, 0.39; 0.83, 0.41, 0.52 |
| shrink | 0.58, 0.37, 0.47; 0.68, 0.38, 0.49 | 0.31, 0.30, 0.31; 0.39, 0.37, 0.39 | 0.38, 0.37, 0.40; 0.74, 0.38, 0.46 |
| 960 ranks, growth | 3.1, 2.0, 1.8; 7.1, 3.4, 3.0 | 1.0, 1.3, 1.1; 1.7, 2.4, 1.8 | out of memory, one rollback, out of memory |
| shrink | 4.9, 1.9, 1.7; 7.0, 3.3, 3.0 | 1.3, 1.2, 1.6; 2.2, 2.2, 2.9 | |

Between the last two commits, heaps that imports had grown began to get huge pages. That makes ranks larger, and may have switched fast copies on, whose eight keepers shared one host's memory.
4fecf11a counts only the job's own heap. Three later runs of bbf140e5, in turn with fdb34b6a, were all right and had no rollback. They do not show which change cured it.

| | fdb34b6a | bbf140e5 |
| --- | --- | --- |
| 120 ranks, growth | 0.58, 0.35, 0.31; 1.45, 0.44, 0.39 | 0.27, 0.26, 0.26; 0.31, 0.29, 0.32 |
| shrink | 0.52, 0.32, 0.38; 0.74, 0.31, 0.41 | 0.28, 0.33, 0.32; 0.31, 0.39, 0.33 |
| 960 ranks, growth | 2.2, 1.6, 1.6; 4.7, 2.7, 2.7 | 1.5, 1.5, 1.6; 1.5, 1.5, 1.7 |
| shrink | 4.7, 1.4, 1.6; 8.5, 2.7, 3.1 | 1.6, 1.5, 2.1; 1.8, 1.8, 2.5 |
| Peak of `MemTotal` less `MemAvailable`, GiB | 77, 77, 77 | 52, 53, 53 |

## What is left

A mover still costs its new owner about 45 ms on that host, on one core: 14 for the kernel's forks and mounts, 6 for pages, and the rest in some 300 calls of `ptrace` and the Python between them. The roofline, with
namespaces and process 1 made before the pause, is about 10. That needs a rank's folders, ports and filter before its final image says what they hold, and is not built. Before a rank's first
checkpoint its old owner also hashes it in the pause, which takes 18 ms and not 2.

## Huge pages were lost at a move

A restore asked for huge pages only for dense mappings of over 16 MiB, since `smaps` is too slow to read each time. A solver with a smaller heap ran on small pages once it had moved, which
[can cost a fifth](small-messages.md). Stopping each `madvise` would tax every large temporary of NumPy's. So a capture asks `PAGEMAP_SCAN` about each large mapping, and reads `smaps` on kernels before 6.7.

## Starts and ends

These were profiled and not changed. With 32 ranks on three workers, a start was 30% Python in the ranks and templates, 26% their kernel time, and 19% the tracers, mostly for the job's own imports.
An end was a checkpoint, and then Python's own ending, in which a quarter of all time went on page faults. No one part is worth a shortcut in a job of many minutes.
