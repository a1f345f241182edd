# A job kept trying the same bad hosts while sound ones were free

Status: fixed

**Found by** independent testers (models). A job went back and forth between two hosts that could not start it, and failed. Another restarted without end on two hosts between which its messages stalled. A cordon never ended, since each move went to a host that refused connections. A saved job never got the one free host that computed as it did.

**Cause.** A job barred one machine at most, only for some errors, and by an id that the host shed at its release. Launches knew nothing of it.

**Fix.** Each failure that is not the job's own names a group of machines: those that it blames; after two stalls in a row, all of the job's; after two declined moves, the new ones.
The job bars one machine of each group, the one in most groups first, so no placement that failed in the last five minutes is repeated while another can be had.
A barred machine's host is claimed last for an hour, as is one that was released for its arithmetic. A search for like machines does not give up while an own host is untaken.
A new leader counts afresh. [What is still open](unfit-hosts-take-work.md) has its own entry.

**Test.** `tests/control/test_bad_hosts.py`, which also draws the bad hosts.

**Cost.** It was not measured, beyond any figures above.
