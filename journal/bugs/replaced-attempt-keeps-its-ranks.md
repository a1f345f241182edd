# A replaced attempt kept its ranks until a controller spoke

Status: fixed

**Found by** the `--sharing` campaign, whose watch for leaks saw three ranks outlive their folder by over 30 s. Their machine was cut off 0.2 s before its job rolled back, and then all controllers were killed for 45 s.

**Cause.** The new attempt removes the old one's shared directory. A rank learns of that only when it next changes a file, and these waited for a message. Only a controller dismisses a worker, and a machine that serves another job never powers off.
So the ranks held their memory, beside other jobs, for as long as no controller ran. They could change no answer.

| option | verdict |
| --- | --- |
| The watch counts its 30 s only while a leader can reach the machine. | Rejected. The manual bounds only machines' bills, so no promise was broken. But the ranks were useless, and their worker could know it. |
| A worker kills its ranks when it loses its link to the coordinator. | Rejected, by reading. A coordinator that hands over closes its links too, and the leftover coordinator may be on the same machine. |
| **A worker kills its ranks once the attempt's journal is gone.** | That is the fence which every write already meets, so it is never wrong where a write would succeed. |

**Fix.** Every 5 s, on the machine's common beat, a worker with a shared directory looks for the journal, in a thread. If it is gone while the shared folder is still mounted, the worker reports a crash and kills its ranks. The watch is unchanged.

**Cost.** One `stat` a worker in 5 s. Ranks with directories of their own have no such fence, so they still wait for a controller or for their machine's end.

**Test.** `tests/faults/test_controllers.py::test_with_no_controller_the_ranks_of_a_replaced_attempt_end`, which fails without the fix.
