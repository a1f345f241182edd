# Copying only the pages that a rank has written

Saves now keep to 0.2% of a core in real time: see [what workers cost](what-workers-cost.md).

## The problem

A checkpoint cost a small Python rank 30 to 39 ms of processor time, and a coupled job 300 to 700 ms. At the allowed 2%, that was a fifth of a job's allowance for lateness.
Such a rank has 6,590 pages of its own, and writes about 720 between two checkpoints. All 6,590 were copied and hashed.

Unless a table says otherwise, figures are from four cores of an AMD EPYC virtual machine with Linux 7.3 and a load of 50 to 90, and are medians over the ranks of one run.
For the later ones, a forgotten test cluster shared those cores.

## The roofline

| a rank with 410 mappings | what the kernel must do | ms at least | ms now |
| --- | --- | --- | --- |
| capture | list the mappings (1.3), and walk the page tables (2.3) | 4 | 9 to 10 |
| copy | 3 MiB | 1 | 3.4 |
| hash and store | 3 MiB, and an index of 170 KiB | 1.5 | 4 |

## Finding the changed pages

| option | outcome |
| --- | --- |
| Soft-dirty bits | This kernel lacks them. |
| Hash in C, or inside the rank | It still reads every page, and reading another process's shared pages is the larger cost. Not built. |
| Fork, and save the copy | [Tried earlier](own-snapshots.md): the faults cost more than the copy. |
| **`userfaultfd` with asynchronous write protection** | Chosen. It needs no privilege, and the rank never waits for its tracer. Docker forbids it, and there all pages are copied as before. |

Protecting a page costs a fault at its next write, and most written pages are written before every checkpoint. So pages are protected only at every eighth copy.
Huge pages never are, since a write would split them. **So large arrays are still copied whole, even constant ones.**

Pages are protected only while the whole rank is frozen. A read with `O_DIRECT` that is under way could otherwise fill a page after it had been protected.

## Two wrong guesses, of which one gave a wrong image

**That a page's flag in `pagemap` can be trusted.** Linux 6.13 mended the known fault of `mremap`, so we required that and read the flag. A test changes pages in every way that we
could think of, and compares each copy with a whole one. At its 22nd turn a page was flagged as protected, and had new contents. Our reading is that `mremap` had joined a moved
mapping to a watched one, and the kernel had then ceased to watch both and left the flags. [That has since been confirmed](bugs/page-is-flagged-as-unwritten.md). Now a page counts only if `PAGEMAP_SCAN`
says that its mapping is still watched, and all flags are cleared before any is set again. The test has passed since.

**That `PAGEMAP_SCAN` protects only what is asked for.** Given no room for results, it protected absent pages too. They then looked swapped, and the second copy was larger than the first.

## `mremap` across two mappings

A new mapping does not merge with a watched neighbour, so an `mremap` across both failed with EFAULT. It did after a move too, with no watch, which the first report had only suspected.

| option | outcome |
| --- | --- |
| End the watch, and repeat the call | The first plan. It cannot help after a move, and by our reading of the kernel two mappings that have both been written never merge. Not built. |
| Stop `mremap` only once a program has placed a mapping itself | Free for `realloc`, but it misses a mapping that `mprotect` extends. Not built. |
| Stop `mremap` from the start | The least code. But a program that reads its input with one `realloc` for each element would pay about 20 ms a MiB. |
| **Stop it from the first watch or restore, and make a failed call again for each part** | Chosen. |

A call that stops takes 77-81 µs on a busy host, against 1 (three runs of 2,000). glibc makes one only for a block that it has mapped by itself, and raises the size for that once such a block has been freed.

## What each change gained

| change | ms for a rank, before | after |
| --- | --- | --- |
| A page keeps its place in the buffer, and is copied only if written. An idle rank of 32 MiB: | 9.9 | 1.3 |
| Its hash is kept with it. | about 5 | 0.8 to 1.1 |
| The stub answers a list of questions at one stop, in place of 31 calls. | 1.6 | 0.9 |
| A library's five mappings are classified once. | 8.0 | 6.7 |
| The store sorts hashes once, with an unstable sort, and gathers short runs before it sums them. | 5.2 | 3.2 |
| A worker's buffers begin as private maps of one [sample](moulds.md). Getting a buffer ready: | 14.5 | 4.4, and 40 for the worker |

With twelve ranks a core, later checkpoints held a job for 393 ms before, and for 209 to 263 ms in five runs since. **A first checkpoint gained nothing** (518 ms, and 554 to 735), nor does a rank's first
after a move: it reads and hashes everything, and now also protects it.

The cost is still over 1% at a checkpoint every 10 s. So the gap now grows until saving takes 0.8% of a core, as far as 30 s. A crash loses that much more work.

## Weighed, and left

| idea | why not |
| --- | --- |
| Keep the links when the placement stays | In a profile of 60 ranks on four machines, the threads that drain and dial took under 2% of a checkpoint and about 3% of a move. |
| Remember mappings and signal handlers until the tracer sees a call | `mmap`, `munmap` and `brk` would have to stop, which costs some solvers more than the 4 ms that it saves. |

## A wide job's first checkpoint

A job of 360 ranks on 120 workers had saved nothing on Garage after 240 s. With 144 ranks on 48 workers and four cores, the one worker that uploads the libraries took 41 s. Meanwhile the other 47 asked
the store for its base, up to 50 times a second each, with six requests for each miss. They got it after 54 s. At 60 s each would have given up, and uploaded 135 MiB of its own. With 120
workers that is 16 GB, which we take to be what happened.

Later workers now ask less often, with two requests, and give up one at a time, after one to ten minutes. The upload then took 13 s, and the wait 21 s. One run of each.
Sending the base through the coordinator would need no asking at all, and was not built.
