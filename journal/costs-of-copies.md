# The stages of a copy, a first checkpoint, a start and an end

## The problem

On separate machines, fast copies of 256 MiB a worker took 4.5% of the time, against a target of 1%. A job of 64 small ranks lost seconds to its start, its first checkpoint and its end.
**The changes below cut a copy's processor time when timed alone, but no whole job lost measurably less.** All figures are from AMD EPYC virtual machines.

## A fast copy's roofline

Processor milliseconds for 256 MiB that have all changed, on one core, four times each.

| stage | the least | before |
| --- | --- | --- |
| capture | 17 to 19, for a plain copy | 21 to 29 for the pages, and about 12 a rank for the rest |
| hash | 8 to 11, in one call | 29 to 37, with a call for each page |
| the own keeper | 21 to 29, for one copy by the kernel | about 75 |
| encrypt, and decrypt | 28 to 37, and 26 to 30 | the same |
| send and receive, with the partner's lookups | 36, for two copies | about 110, which is the rest |

The floor is about 150 ms, of the 250 that 1% allows every 25 s.

## What each change gains

Processor milliseconds from the hashing until both keepers hold a worker's 256 MiB. The variants took turns in one process, on one core of a busy host. Cells are medians and ranges of seven copies.

| | one rank | eight ranks |
| --- | --- | --- |
| before | 304 (266 to 348) | 342 (325 to 402) |
| only: the own keeper reads the worker's memory | 241 (224 to 288) | 302 (290 to 317) |
| only: keepers look hashes up in order | 267 (235 to 335) | 312 (295 to 339) |
| only: a worker's ranks share one connection to each keeper | 282 (254 to 348) | 308 (296 to 316) |
| all three | 225 (190 to 271) | 232 (218 to 308) |

Sharing a connection changes nothing for one rank, so those 22 ms show the noise.

The keeper reads with `process_vm_readv`, from the pid that its agent knows for the task. It reads for a second at most, since the worker hears nothing meanwhile. The socket carries the rest, or everything if the kernel refuses.
A worker that has given up may overwrite its pages, so the keeper holds them only after a last byte from the worker. Shared memory was rejected on paper: the kernel could not take it back, and by default it has no huge pages.

| further change | before | after | timed by itself as |
| --- | --- | --- | --- |
| A large payload's pages are found as it arrives, as in a recovery | 2.97, 3.39, 3.59 s | 2.97, 2.97, 2.98 s | 280 MiB on loopback, sent at 100 MB/s |
| One pack of libraries reuses the buffers of the last | 0.28 to 0.33 s; 32,000 page faults | 0.25 to 0.28 s; 11,000 | processor time for 97 MiB into a folder, five times |

## Whole jobs

The old and new code took turns on a VM of 32 cores, which ran these three benchmarks side by side. Every answer was right. The new code still had the first of the failed changes below.

| | before | after |
| --- | --- | --- |
| One rank a worker: time lost, % | 2.06, 2.40, 2.07 | 2.20, 2.19, 2.23 |
| between copies, s | 26.3, 30.8, 26.8 | 25.5, 26.6, 26.0 |
| rate, MiB/s | 536, 413, 519 | 596, 555, 539 |
| Eight ranks a worker: time lost, % | 2.16, 2.35, 2.23 | 2.27, 2.69, 2.21 |
| between copies, s | 25.0, 26.2, 25.5 | 25.5, 25.6, 29.3 |
| rate, MiB/s | 129, 114, 141 | 155, 144, 166 |
| 64 small ranks, nine runs: the first checkpoint, s | 1.06 (1.01 to 1.56) | 1.17 (0.89 to 1.48) |
| all that they lose, s | 4.5 (3.6 to 5.9) | 4.2 (3.6 to 5.3) |

Only the rates lie outside the old ranges. We expected the time lost to fall by 0.3 points, and do not know why it did not; each run measured only one or two copies. Separate machines were not measured again.
With eight ranks a copy takes about 3 s, probably because the worker gets a ninth of a core beside eight ranks that compute.

## Small ranks

From `perf` on `groundwater`, with eight ranks on each of three cores. Figures are rough, in seconds of each core.

| | the largest parts |
| --- | --- |
| start | the client's first build 0.3; the template 0.25; forks and namespaces 0.45; MPI, loading the job and its fingerprints 0.5; huge pages for the heaps 0.15 |
| first checkpoint | the libraries 0.4, on one worker while the others wait; the copy 0.25; storing pages 0.15; buffers 0.15; the capture 0.1; fingerprints 0.1 |
| end | the last checkpoint 0.3; Python's own ending 0.45, over half of it in page faults |

## What failed

| idea | outcome |
| --- | --- |
| Workers look for the base at the same times, so that their stalls overlap | Three runs gave 1.00, 0.83 and 1.30 s for the first checkpoint, against 2.09, 1.07 and 1.01. The nine above showed nothing, so it was taken out. |
| Four other loops for hashing pages | 40 to 63 ms, where the present one took 30 to 56. |
| Other sizes of record, and small socket buffers towards the partner | Smaller records were slower. The rest was within the noise. |
| Parity in a mapping of its own | More page faults, since the heap had been reused. |
| Skipping the ending of the template's modules | Not built. An object that one of them holds might never close its file. |
