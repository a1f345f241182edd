# With a closed standard stream, `run` prints into the files that come back

Status: fixed

**Found by** an independent tester (a model). After `run ... 2>&-`, 1 to 7 of 100 returned files held the program's printed lines.

**Cause.** The next file or socket that was opened got the closed stream's number, to which the output is written.

**Fix.** Every command first opens `/dev/null` in the place of a closed stream. That costs two system calls.

**Test.** `tests/cli/test_odd_streams.py`.
