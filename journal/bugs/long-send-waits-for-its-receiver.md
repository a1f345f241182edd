# A block's long send waited until its receiver made a call

Status: fixed

**Found by** an independent tester (a model). `block.Send` of 1 MiB never returned, since its receiver first waited for a file that the sender would then write.

**Cause.** A receiver reads only within its calls, and a send waited until all of its bytes had left.

**Fix.** A send goes on while its receiver takes bytes. Once none has left for 0.2 s, it copies the rest and returns, and that hook's later sends to the block copy at once. To copy every long send would have taken twice the memory, and a pass over it, in the usual case.

**Cost.** A receiver that is late by 0.4 s costs its sender a copy of the message. The time was not measured.

**Test.** `test_a_long_send_returns_while_its_receiver_makes_no_call` in `tests/rank/test_side_threads.py`.
