# Storing fewer bytes

## The problem

288 Python ranks with 6 MiB of state in all stored 630 MiB every 18 s. At full size that is 5.6 GiB/s, for interpreters alone. And a job of 3.75 GiB held 19 GiB after four saves.

[Pages are known by their contents](storing-images.md), but an interpreter writes a reference count or a pointer into most pages that it touches. So each rank had 0.8 MiB of new pages in each checkpoint, nearly equal to its neighbours'.
Its index was another 0.25 MiB, and a small stream is stored twice. As for the 19 GiB, a worker kept any earlier streams up to twice its images' size, though it used only a few pages of each.

## Compression

Processor time and ratio on real streams of a worker with three ranks, the best of three, on a busy host:

| | a later checkpoint, 2.5 MiB | 8 MiB of the first |
| --- | --- | --- |
| zlib, level 1 | 4.0 times, 18 ms | 4.4, 69 ms |
| LZ4 | 3.3, 3.5 ms | 3.4, 15 ms |
| Zstandard, level 1 | 4.6, 4.5 ms | 4.9, 15 ms |
| **the same, with a window of 8 MiB and 2^17 hash entries** | **7.2, 3.8 ms** | **8.4, 17 ms** |
| the same, with long-distance matching | 6.9, 4.7 ms | 8.0, 21 ms |

The window matters more than the level: it finds one rank's page again in the next rank. Differences against the last checkpoint's page would be smaller still, but the worker would have to keep that checkpoint in memory.

Floats gain little, so only pages that look like pointers or small integers are compressed: three of sixteen sampled words have a top byte of zero. That held for about nine in ten of an interpreter's pages.
At most 16 MiB a rank is compressed, so that a large array of integers costs no more than 30 ms.

We had expected the pages to be all of it. Once they were a seventh, the indexes were twice as large as the pages, and their hashes do not compress. A stream now ends with the hashes of its pages, once, and an index has only places.
A worker that has not written a stream reads its hashes before building on it. If they are lost it stores those pages again, where before it would have built on a stream that was gone.
Streams of format 1 have no such ending, so the first save after an upgrade stores every page.

## Old streams

A stream is built on only while a quarter of its size is in use. That alone would store lasting pages again in every checkpoint, since they would share each new stream with pages that change. So pages that are stored again get a stream of their own.
A half would hold less, but a rank that moves away from two others uses a third of their stream, and would store its constant memory again at each move.

## Results

Real jobs on a folder store, MiB with parity and without the shared libraries, one run each:

| | before | after |
| --- | --- | --- |
| 24 Python ranks of 20 KiB on 8 workers: the first save | 164 | 39 |
| Each later one | 53 | 9.0 |
| Held after three | 262 | 54 |
| Four MPI ranks of 32 MiB: each save | 162 | 161 |
| Held after four | 490 | 323, which is two saves |

Processor milliseconds for one worker, the range of three alternating runs on a busy host, with a folder store. So on a folder **the time is not lower**: compressing costs what writing did. Over TLS to S3 it should gain, which we did not time.

| | before | after |
| --- | --- | --- |
| Three Python ranks: a later save | 27-35 | 26-34 |
| Reading them back, one by one | 118-143 | 138-167 |
| 256 MiB, all changed | 270-347 | 295-417 |
| 256 MiB, unchanged | 64-69 | 37-83 |
