# A job's first checkpoint is slow on a busy Garage

Status: fixed

**Found by** [the second check under load](../second-check-under-load.md). With Garage on cores that were over 90% busy, small jobs' first checkpoints
mostly took 10 to 50 s, and one took 104 s. Later ones took a median of 2 to 9 s. Meanwhile a job has saved nothing, and one that has done its last
iteration cannot end. Two jobs got notices of preemption of 10 and 16 s in that time, and began again from `setup`. No answer was wrong.

**Cause.** A job that joins a pack of libraries reads all of it, with its parity, before its workers store any page. For a Python job that is 137 MiB.
Four small ranks then write about 48 MiB. With no fault, five such jobs at once cost the three nodes 20 to 25 s of CPU. They took 18 s on five busy cores, and 6.7 s
on eight quieter ones, where a single job took 4.4 to 5.7 s. So a lack of CPU stretched the times, but the cost is real. With a folder as the store, on busy cores, first checkpoints took 1 to 7 s.

**Fix.** Trusting the pack was [rejected](../storing-images.md), since a rotten one would spoil later jobs' checkpoints unseen. Jobs now share one check. The job that reads
a pack notes the time beside it. For the next hour, others only confirm that the store lists all its bytes, and read it if not. That leaves an hour in which damage
that keeps an object's size goes unseen, which is less than any running job accepts for its own data. Twenty jobs read the pack once, and not nineteen times.

Jobs that start in the same few seconds may still each check it, but they [wait for a pack that is being written](../storing-images.md#libraries-that-jobs-share).

The shared check was later [withdrawn](saves-rest-on-damaged-data.md), since it let new saves rest on a damaged library. The cost is again [an open bug](garage-short-of-cpu.md).
