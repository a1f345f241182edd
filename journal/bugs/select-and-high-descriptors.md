# A test of links failed in a process with over 1,024 open files

Status: fixed

**Found by** the test suite, once. One of its processes held 7,000 descriptors, apparently from the simulation's rings. The failure's
message was lost, so the cause is inferred; with that many files open, the test always failed.

**Cause.** It used `select.select`, which refuses a descriptor above 1023.

**Fix.** It uses `poll`, and demands what it did before, in the same time.

**Wrong guess.** That the supervisor of a job's process, which also uses `select`, had the same fault. Its caller gives it a low number.

**Test.** `tests/transport/test_link.py::test_a_frame_leaves_before_the_loop_turns_again`.
