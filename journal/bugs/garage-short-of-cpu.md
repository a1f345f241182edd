# A Garage that is short of CPU saves and recovers slowly

Status: partly fixed

**Found by** an independent check under load (a model), on a host with about six runnable threads to a core. Small jobs took 15 to 35 s to store a first checkpoint or their end. A node took
20 to 150 s to serve after a restart. Through a series of such faults, submissions and reads failed for over a minute, and a deleted job's key stayed busy. Nothing was lost.

**Causes.** Nearly half of Garage's time went on hashing the launchers' admin token. [That is fixed](../garage-under-load.md) while all nodes are current.
Of what is left, a log of all requests shows uploads first. Three nodes spend 0.28 s of CPU on 8 MiB. Jobs that first save in the same seconds each uploaded their libraries,
so 357 MiB went in for packs that hold 137. First saves still took 10 to 40 s on four such cores, against 18 to 43 s before, in one run each. A job now
[waits for a pack that another is writing](../storing-images.md#libraries-that-jobs-share).

**Still open.** Nothing bounds how many jobs store their first images at once. On [485 machines](../separate-hosts.md) about 50 of 199 had saved nothing after three minutes,
and a store host ran out of memory. Each job's first save also reads the stored libraries and their parity again, since only that finds damage which keeps their size.

First saves have not been timed on such cores since then. A node that catches up still polls the admin
API some 15 times a second, and asks the other nodes for their tables in turn. The share of each in its recovery has not been measured, and nor has any of this on quiet cores.

**Tests.** `tests/store/test_garage_nodes.py::test_a_settled_store_answers_listings_and_absences_without_costly_admin_calls`, and for the uploads `tests/store/test_mapped_files.py::test_jobs_that_first_save_together_store_their_libraries_once_and_read_none`.
`tests/known_issues/test_stores.py` counts the two loads that are known to remain: all of 64 jobs upload their first images at once, and ten jobs read 20 MiB for a library of 1 MiB.
It does not time a starved node.
