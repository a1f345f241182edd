# A coded copy was lost with any one machine, if a page of its parity was zeros

Status: fixed

**Found by** an independent tester (a model). A job on nine machines held an array of labels that were constant along each row. One machine was killed, and the job went back
from its copy of iteration 160 to its save of 41. All four holders of parity had answered "it ran short of memory", though none had.

**Cause.** A keeper lets the kernel take its pages back, and such a page then reads as zeros. The keeper took every page of zeros for lost, unless its name was that of zeros.
Parity has that name only if all its data is zeros. But of pages that each repeat one byte, one page of parity in 256 is zeros too.

**Fix.** The keeper notes which slots hold zeros as they arrive, before it offers them to the kernel. Only another slot that reads as zeros is lost.
Leaving the verdict to the reader's checksum alone was the other choice. The reader would then have to search combinations of shards for the bad one, up to a limit of tries, where the keeper can simply say.
That checksum still decides last, so a page that the kernel takes in the moment before the note costs a shard, and never an answer.

**Cost.** Within the noise of a busy host. A coded copy of 256 MiB to nine keepers took 0.94 to 1.92 s of CPU before and 0.97 to 1.14 s after; with pages that are mostly zeros, 0.90 to 1.02 and 0.90 to 1.55 (three runs each).

**Test.** `test_parity_that_is_all_zeros_is_not_taken_for_a_lost_page` in `tests/copies/test_code.py`.
