# Much output crashed a move, many sends broke a link, and collectives copied for each worker

Status: fixed

**Found by** an independent tester (a model).

**Cause.** Unsaved output travelled in a payload's header, which is limited. Only long messages waited for room on a link, and the event
loop breaks at 2 GiB. A long message was sliced at once for each reader, and a reduction held every worker's whole array.

**Fix.** Output travels in the body. Every message waits while its link holds 4 MiB, and is sliced as it leaves. `Bcast` and `Allreduce`
take large arrays 1 MiB a round, which changes no bit.

**Cost.** Those two calls take a round for each MiB.

**Test.** `tests/runtime/test_mesh.py`, `tests/runtime/test_large_state.py`, `tests/job/test_collectives.py`.
