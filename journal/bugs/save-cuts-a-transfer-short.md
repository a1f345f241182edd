# A save cut a long write to a named pipe short

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** A program that wrote 4 MB to a named pipe with one call got a count of 64 KiB, and completed with a wrong sum.

**Cause.** A pipe was known by the text of its link in `/proc`. The list of calls also lacked `pwritev2`, `sendfile`, `splice`, `copy_file_range`,
`sendmmsg`, `recvmmsg` and the vector reads, and knew nothing of terminals or `SO_RCVLOWAT`.

**Fix.** `snapshot/transfers.py` goes by the type of the file, and finishes all of these.

**Test.** `tests/snapshot/test_blocking.py` compares each call on each kind of descriptor with a plain process.
