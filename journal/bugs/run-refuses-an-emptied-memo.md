# `ebbtide.run` refuses an object whose own pickling empties a public memo

Status: fixed

**Found by** an independent tester (a model), who tried the fix of [run-drops-globals-seeds-and-maps](run-drops-globals-seeds-and-maps.md).

**How it shows.** A global's `__getstate__` empties `self.memo`, and the script has used that global before the run. The run is refused, since pickling "loses its attribute memo". Before that fix it gave the right answer.

**Cause.** A rank checks that each of the user's objects has arrived with its public attributes. Nothing tells a memo from a setting, whose loss would give a wrong answer.

**Fix.** A public dict of plain values that arrives empty is filled again. That is right for a memo and for settings alike.

**Test.** `tests/job/test_callers_changes.py`.
