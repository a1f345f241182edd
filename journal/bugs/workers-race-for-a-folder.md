# Workers on several hosts that make one folder at once break the attempt

Status: fixed

**Found by** an independent tester (a model). On four hosts, 3 of 45 short jobs that touched no file were rolled back over "File exists" or "No such file".
From reading, the tester also noted that several hosts appended to one log of the journal, which NFS does not make atomic.

**Cause.** `mkdir(exist_ok=True)` fails if the folder does not show straight after EEXIST, and an open with `O_CREAT` may meet a file that another host has half made.

**Fix.** The server's `mkdir` chooses the one maker. Each worker then refreshes the name and tries its first use of the folder, and repeats both for up to 2 s after such an error.
Marks are made with `O_EXCL`, and on a file server each worker has its own part of each log. The [design](../files-on-a-network-file-system.md#making-common-names) says why there is no lock.

The tester had also seen such jobs stand still for 25 s on MooseFS. That comes of appends to one file from several hosts, which stall `mpiexec` too. With the parts, 30 steps of racing `mkdir`s ran through.

**Cost.** Each worker makes and removes one empty file at each checkpoint. On a local disk nothing changes.

**Tests.** `test_workers_on_several_hosts_may_all_begin_and_mark_at_once` and `test_no_two_hosts_append_to_one_log_of_the_journal`, in `tests/network/test_checkpoints.py`.
