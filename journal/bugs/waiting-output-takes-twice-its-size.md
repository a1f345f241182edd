# Output that waited for the store took twice its size in memory

Status: fixed

**Found by** CI on a busy host. A worker's peak was 389 MiB, where `test_snapshots_pile_up_in_no_process` allows 384.

**Cause.** Each 8 MiB of emitted values is a stream of its own, whose parity is as large. All that were on their way had computed theirs.

**Fix.** Six are stored at a time. With six copies of the test at once, the peak is 276 to 287 MiB, against 394 to 407. The rate to a distant store was not measured.

**Wrong guess.** The cache of a save's finished steps was suspected. Without it the peak was 402 to 410.

**Test.** `tests/runtime/test_spool.py`. The test that failed is unchanged.
