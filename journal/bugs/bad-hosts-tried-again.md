# A job kept trying the same bad hosts while sound ones were free

Status: open

**Found by** independent testers (models). A job went back and forth between two hosts that could not start it, and failed. Another restarted without end on two hosts between which its messages stalled. A cordon never ended, since each move went to a host that refused connections. A saved job never got the one free host that computed as it did.

**Cause.** A job barred one machine at most, only for some errors, and by an id that the host shed at its release. Launches knew nothing of it.

**Test.** `tests/known_issues/test_bad_hosts.py`
