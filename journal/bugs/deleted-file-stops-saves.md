# A job that held deleted files stopped saving on a crowded host

Status: fixed

**Found by** `tests/data/test_drawn_operations.py`, twice, while other tests ran on the host. At one of those times they had 720 ranks.

**How it shows.** A checkpoint held the ranks for about 2 s, and the next came 76 or 89 s later. That one was refused, since the ranks "did not come to rest in 20 s".
One job's ranks went on after 23 to 27 s. The other job was cancelled after 36 s, and had not stepped again.

**Cause.** For each deleted file that a rank held, its capture read the maps and descriptors of every traced process on the host. Checkpoints may take 2% of a core, so
1.5 s of that puts the next one off by 75 s. By then each rank held about 30 such files. A refusal does not end a capture, so the ranks stood until it was done.
The histories do not time the parts of a capture. So this is inferred from the figures below, and from 60 holds of other jobs on the same disk, which took at most 1.1 s meanwhile.
A lost wake-up and the undo journal's syncs were wrong guesses. So was waiting for the lock on another process's maps, which 128 ranks that kept mapping memory did not bring about.

**Fix.** A capture searches once, and only the ranks of its own job, whose tracers' threads are named after it. The host had one to three hundred other ranks throughout.

| one capture | a search for each file | one search | one search, of the job alone |
| --- | --- | --- | --- |
| 1 deleted file | 0.27-0.31 s | 0.16 s | 0.03-0.04 s |
| 30 deleted files | 6.9-8.0 s | | 0.03-0.04 s |
| 1, beside 700 more idle ranks | | 1.1-1.6 s | 0.07-0.10 s |
| the same, with 16 of them busy on its core | | 20 s (one run) | 1.3-1.4 s |

**What remains.** The search still reads the status of each process on the host, at about 50 µs each. A list of the job's ranks would spare that, but simulated machines share
a disk and no such list. Other holders are [sought only for files elsewhere](removed-file-is-parted-from-an-outsider.md).

**The gap.** After one capture of 8 s, a job whose later captures would have been cheap saved nothing for minutes. A checkpoint's processor time now puts the next off by over 60 s only if
the one before cost as much. A job whose checkpoints are truly costly pays for one more under each coordinator.

**Test.** `test_a_capture_searches_for_deleted_files_once_and_only_in_its_own_job` in `tests/snapshot/test_file_events.py`, and `test_one_costly_checkpoint_does_not_put_the_next_off_for_minutes`.
