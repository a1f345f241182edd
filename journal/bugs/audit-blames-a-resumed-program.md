# The audit blamed a program that had failed and was resumed

Status: fixed

**Found by** an independent tester (a model). `audit` called `same-bits` broken when both endings fell in the same round.

**Cause.** It compared the digest of a failed ending with that of the later one.

**Fix.** An ending that was recorded as failed is left out of that comparison.

**Test.** `test_a_failed_ending_need_not_have_the_bits_of_the_resumed_programs_ending` in `tests/audit/test_forgeries.py`.
