# Ranks that all compiled one library could be stopped on a busy host

Status: fixed

**Found by** a test of private mode that failed once under load, with "rank 2 needs 'one.so'".

**Cause.** Probably this, which a log of that test showed and a smaller test reproduces. A compiler looks at its output eight times, which marked the rank as waiting for a file. In a round of over 2 s
the ranks were then judged in mid-step, when one had written only half of the library.

**Fix.** The looks at a name are forgotten once the rank writes it anew. A check that falls between the eighth look and that write can still stop the job by name.

**Cost.** It was not measured.

**Test.** `test_a_compiler_that_has_looked_often_for_its_output_is_not_judged_halfway` in `tests/directory/test_private_mode.py`.
