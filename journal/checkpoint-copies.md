# What a large checkpoint costs

## Problem

Every worker stopped at a checkpoint's boundary to copy all its blocks. That cost 1.38% of one run in three, and any
resize or rebalance of `heavy.json` that it met lost 0.2-2.4 s.

## Where the time went

Milliseconds for 256 MiB in blocks of 8 MiB, the slowest process of one run, on a busy VM that gives free pages back to
its host:

| step | one process | eight at once |
| --- | --- | --- |
| get pages that the host has to back | 963 | 1,190 |
| get pages that it has just backed | 36 | 56 |
| copy | 28-35 | 62-81 |
| checksum | 15 | 31 |
| write to the page cache | 686 | 1,359 |
| unmap | 3-6 | 4 |

So the copy is one of three large costs, and the only one that sleep did not hide. Unmapping, which I had suspected, is
nothing. Copying in small steps, or through the kernel, was no faster with ten at once: the limit is the memory bus.

In a replay the long iteration was the one *before* each copy, and I blamed the pages. It was the copy: a worker made it
before it had sent word that the last iteration was done.

## Options

`python -m benchmarks.checkpoints --workers 4 --cores 4 --iterations 130` keeps every core busy. One run each, on that
same VM, each commit adding to the one above. The time lost is in milliseconds.

| commit | change | first checkpoint | each later one | of the whole run |
| --- | --- | --- | --- | --- |
| d614551 | | 2,017 | 623-1,542 | 11.5% |
| 116fed8 | a thread copies, and each block starts once it is copied | 2,024 | 709-1,778 | 11.1% |
| 5fea504 | the copies' memory is kept | 2,047 | 827-984 | 9.4% |
| 185dc05 | large files are written with `O_DIRECT` | 1,185 | 120-149 | 2.9% |
| 8f345c2 | the interval counts the CPU of storing too | 1,225 | 170-344, half as often | 2.6% |

What is left there is mostly the first checkpoint's pages, in a run of one minute. The figures from a quiet VM are in
[the measurements](measurements.md#checkpoints-and-memory).

**The thread gains nothing without a spare core.** With one, or with sleep, it hides the copy behind the step's first
phase. On a quiet VM a copy's iteration fell from 250 ms lost to 70 for `heavy-0`, and from 415 to 120-170 for `heavy-1`
(one run before, three after). The rest remains because one VM's memory bus stands in for several machines': 8 GiB
take longer to copy than `heavy-1`'s parallel phase. A step that begins with a collective still waits for every copy.

The thread also encodes each block. Encoding at the boundary would have held a third copy of any state that is made of
plain values. A block that leaves is copied last, while it is being sent, since both only read it.

**Kept memory** was rejected earlier, because it doubles a job's memory for good. `MADV_FREE` answers that: the kernel
may take the pages between checkpoints. A buffer returns only when nothing refers to it, so no upload can see it change.

**`O_DIRECT`** took 67-97 ms of CPU for 256 MiB, against 128 with warm pages and 1,063 with fresh ones. Its price is that
a restore on the same host reads the disk: 380-600 ms where the cache took 40-70. The bytes pass through one aligned
buffer. Padding the pieces would save that copy as well, and was not built.

**Counting all the CPU** is what holds a job with no spare core near 1%. Its price is lost work: on the quiet VM, 65 s saw
one or two checkpoints where they had seen three. The CPU of the S3 client's own threads is still not counted.

**A fork** took 8 ms alone and 24 ms with eight at once. But the next pass over the state then took 255 and 570 ms, where
it had taken 24 and 48: every page faults and is copied. A solver writes all its state, so we went no further.

## Before and after, on a quiet VM

| measure | before | eb9868c |
| --- | --- | --- |
| 8 busy workers on 8 cores, time lost | 1.90% (86e397c, one run) | 0.72-0.86% (three runs) |
| a shrink of `heavy-1` that met a copy, total ms | 1,314 (86e397c) | 139, 221, 225 |
| the same with no copy, median / worst | 106 / 108 (86e397c, n = 5) | 101 / 124 (n = 3) |
| a growth of `heavy-1`, none with a copy | 37 / 66 (86e397c, n = 8) | 48 / 74 (n = 6) |
| worst rebalance in a replay of `heavy.json`, ms | 1,191 of 13 (4835962); 2,423 of 21 (3211cb2) | 13, of only one |

The `heavy-1` columns are from two VMs, and the replays from shared hosts. Moves themselves gained nothing, and `heavy-1`
still misses its 65 ms.

## Rebalances

A rebalance now waits if a large copy is within six iterations. Letting the checkpoint give way instead would have added to
lost work. My first rule held rebalances from the order until the part was stored, which with long iterations, or a store
that is down, is always. So the rule looks only at the clock, and holds for half of the time at most.

Holding back a resize until a named copy is over was not built. It would take the copy out of the resize's figure, and
save the job nothing.

## What failed

- The first benchmark ran `heat.py`. Its iterations varied from 0.6 to 1.6 s between runs on a rented host, and
  checkpoints "cost" from -0.4 to 6.6%. The job now spends a fixed amount of CPU, which hides what a copy takes from the
  memory bus.
- A wave of `heavy-1` costs 10-20 ms, of which a giver loses up to 12 before its first block starts. I guessed that its
  sending threads took its core. With `SCHED_BATCH` for them (601e73b) the worst of four growths lost 162 ms, and without it
  106. It was dropped.
