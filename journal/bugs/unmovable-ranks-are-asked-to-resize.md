# The controller keeps asking a job whose ranks cannot move to resize

Status: fixed

**Found by** its author (a model). A job whose ranks cannot be saved declines each resize that would move one of them. The controller
asks again, in the end once a minute, and may boot machines for newcomers that are never used. The answer is not affected.

**Cause.** The controller takes each refusal for a passing one.

**Fix.** After a refused move the coordinator reports `is_immovable`, for as long as the job cannot be saved, and for at least a minute that doubles with each refusal. The job then wants only the
workers that it has, unless a machine is preempted. To hold every job still that cannot be saved would have been wrong: one with a socket in rank 0 can move its other ranks.

This stayed listed after its fix, since the expected failure's stand-in for the coordinator never made that report.

**Test.** `test_once_its_ranks_have_refused_to_move_no_machine_boots_for_it_until_they_may` in `tests/control/test_unsavable.py`, and `tests/runtime/test_moves.py` for the report.

**Cost.** It was not measured, beyond any figures above.
