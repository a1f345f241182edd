# Long lines, and lines that a restarted job printed again, were torn

Status: fixed

**Found by** an independent tester (a model). Two ranks' lines of 3 MB were mixed. After a start from `setup`, `logs --follow
--saved` gave a fragment and repeated lines.

**Cause.** Lines were passed on in parts of 1 MiB. Two runs were joined by byte offset, though a printed timing changes its line's
length.

**Fix.** A long line waits in a temporary file until it ends. When a job goes back beyond what was saved, the reader says so, and
leaves out as many lines as it had passed on since.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/programs/test_streams.py` and `tests/cli/test_splicer.py`.
