# Deadlines measured duration, not silence

Status: fixed

**Found by** independent testers (models). A 68 s block, a long `Bcast`, or a narrow line to the controller or to S3 made a job or an
upload start again for ever. Two silent readers shut out all others.

| deadline | now |
| --- | --- |
| A handshake or a bulk transfer between tasks | It waits for a busy peer. The kernel shows whether the peer's machine answers. |
| Undelivered messages | Bytes count as progress, and the time runs only while the sender is free to send. |
| A request to the controller, and the controller's relay | They end when the kernel's byte counts stop. Small reads have room of their own. |
| S3 | Reads time each read. obstore cannot show an upload's progress, so its sockets are watched. |
| `start_s` | It stands still while the machine fetches the job's files. |
| `suspend_s` | It is 20 times as long while a checkpoint is being stored without errors. A folder can hang silently, so it must end. |
| A closed link's last frames | They are dropped only once none leaves. |

**What lost.** `TCP_USER_TIMEOUT` also ends a link to a peer that merely does not read. Doubling S3's timeout after each miss would
have reported a sound line as an outage.

A related find: when two workers dialled each other at once, one could finish the iteration on the other's link, and compute on with its
own message still behind a handshake. That message now takes the link that is open.

**Test.** `tests/transport/test_slow_lines.py`, `tests/runtime/test_mesh.py`, `tests/runtime/test_watchdog.py`, `tests/control/test_reach.py`.

**Cost.** It was not measured, beyond any figures above.
