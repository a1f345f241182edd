# `ebbtide.run` refuses an object whose own pickling empties a public memo

Status: fixed

**Found by** an independent tester (a model), who tried the fix of [run-drops-globals-seeds-and-maps](run-drops-globals-seeds-and-maps.md).

**How it shows.** A global's `__getstate__` empties `self.memo`, and the script has used that global before the run. The run is refused, since pickling "loses its attribute memo". Before that fix it gave the right answer.

**Cause.** A rank checks that each of the user's objects has arrived with its public attributes. Nothing tells a memo from a setting, whose loss would give a wrong answer.

**What failed.** Filling an emptied dict again [gave a wrong answer](run-replayed-cached-calls.md), and was undone. The same pickling can mean a memo, a lost setting or a value that each process must have for itself, so only a refusal is never wrong.

**The rule.** `ebbtide.run` now [takes a class and its parameters](../run-takes-a-class.md), and gives the blocks nothing else, as `submit` does. No global is pickled.

**Test.** `tests/rank/test_run.py`.
