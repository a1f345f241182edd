# A late message could pass for a deadlock

Status: fixed

**Found by** a test in virtual time, whose message delays changed with an unrelated edit. A right job failed with "the blocks' calls do not match", while one message was 6 s late.

**Cause.** A deadlock is declared when all workers wait and as many messages have been received as sent. For a worker that had finished the iteration and did not answer the probe, the watchdog
took the counts in its `Done`. That worker had gone on to send messages of the next iteration. Their receivers counted them, which cancelled out the message on its way.

**Fix.** A deadlock needs every member's answer to the probe. One that meets a worker in a long step of the next iteration is found when that worker waits too.

**Test.** `tests/runtime/test_watchdog.py`.
