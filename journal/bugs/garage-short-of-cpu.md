# A Garage that is short of CPU saves and recovers slowly

Status: partly fixed

**Found by** an independent check under load (a model), on a host with about six runnable threads to a core. Small jobs took 15 to 35 s to store a first checkpoint or their end. A node took
20 to 150 s to serve after a restart. Through a series of such faults, submissions and reads failed for over a minute, and a deleted job's key stayed busy. Nothing was lost.

**Causes.** Nearly half of Garage's time went on hashing the launchers' admin token. [That is fixed](../garage-under-load.md) while all nodes are current.
Of what is left, a log of all requests shows uploads first. Three nodes spend 0.28 s of CPU on 8 MiB. Jobs that first save in the same seconds each uploaded their libraries,
so 357 MiB went in for packs that hold 137. First saves still took 10 to 40 s on four such cores, against 18 to 43 s before, in one run each. A job now
[waits for a pack that another is writing](../storing-images.md#libraries-that-jobs-share).

On [485 machines](../separate-hosts.md) about 50 of 199 jobs had saved nothing after three minutes, and a store host ran out of memory. Garage holds most of each upload in memory, and takes any number.
Its proxy now passes on 24 large uploads at a time. One whose sender is slow gives up its turn after 3 s, so that paused workers and poor links hold up nobody.
With 200 uploads of 8 MiB at once, beside a fault campaign, the node's peak was 873 MiB, against 1,821 without turns. None failed, against 56. That is one run of each.
A node's peak is 540 to 710 MiB before any upload, and we did not look for the cause. [Six writers are about as fast as before.](p9-silent-garage-node.md)

A job read the stored libraries at its first fast copy, again at its first save, and again at each retry. A worker now reads them once. Our first version trusted that reading for the whole attempt, so a save after a loss could rest on lost libraries. It now lasts only until a save.
A node that catches up polled the admin API some 15 times a second. Each of those polls now slows to one a second as the wait goes on.

Jobs now [take turns](../turns-at-the-store.md). We had rejected that, for fear that a quick store would make the last of a batch wait; it does not, since the number of turns follows the measured rate. A job reads the libraries in its first turn, and no longer at its first fast copy.

**Still open.** Each job still reads its libraries and their parity once, since only that finds damage which keeps their size. Trusting another job's recent check would fail `test_a_new_job_never_relies_on_a_copy_that_is_spoilt_since_it_was_checked`.
Memory is not bounded for slow senders, and the launcher keeps about 1 MiB of each upload that waits. The 485 machines have not been run again.

**Tests.** `tests/store/test_garage_nodes.py::test_a_settled_store_answers_listings_and_absences_without_costly_admin_calls`, `tests/store/test_mapped_files.py::test_jobs_that_first_save_together_store_their_libraries_once_and_read_none`,
`tests/store/test_garage_under_load.py`, `tests/sim/test_turns.py` and `tests/store/test_repeated_saves.py::test_a_job_reads_the_stored_libraries_only_once`.
`tests/known_issues/test_stores.py` counts the load that is known to remain: ten jobs read 20 MiB for a library of 1 MiB.
It does not time a starved node.
