# Printed output was dropped, and the command exited with 0

Status: fixed

**Found by** an independent tester (a model). Of 300 MiB printed between two saves, 45 were missing. `wait` cut its log for a slow
reader, and a failed job's log had a gap.

**Cause.** A worker dropped the oldest beyond 256 MiB, and a gap was only a remark. `wait` gave its printing thread 2 s. Ranks
were still shown live after a failed job had stored its last lines.

**Fix.** A worker spools each 16 MiB to the store, and holds its ranks up while 128 MiB are on their way. A gap in saved output is
an error. `wait` prints to the end. A failed attempt's log ends with what it stored.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/programs/test_streams.py`, `tests/cli/test_splicer.py` and `tests/live/test_logs.py`.
