# A test of links failed in a process with over 1,024 open files

Status: fixed

**Found by** the test suite, once. One of its processes held 7,000 descriptors, apparently from the simulation's rings. The failure's
message was lost, so the cause is inferred; with that many files open, the test always failed.

**Cause.** It used `select.select`, which refuses a descriptor above 1023.

**Fix.** It uses `poll`, and demands what it did before, in the same time.

**Wrong guess.** That the supervisor of a job's process, which also uses `select`, had the same fault. Its caller gives it a low number.

**Again.** The relay in `tests/fabric/test_links.py` had the same call. Its thread died, and eight tests timed out. It too now uses `poll`.
A count after each test confirmed the source: simulated workers keep their rings, and `tests/runtime/test_shared_allreduce.py` alone leaves 1,900 descriptors.

**Test.** `tests/transport/test_link.py::test_a_frame_leaves_before_the_loop_turns_again`.
