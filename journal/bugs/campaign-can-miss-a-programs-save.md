# The fault campaign can miss every drain for a program's save

Status: fixed

**Found by** `python -m tests.campaign DIR --large --seed 9202 --faults 300`, which failed with "no fault struck a program while draining for a save". No answer was wrong.

**Cause.** Only 3 of its 19 jobs were programs, and they drained for a save 19 times among the faults, out of 371 drains in all. The lane for drains watches one job at a time, and
mostly one that is about to move. Moves had lanes that watch every job of a kind, but saves had none.

**Fix.** Saves of programs and of Python jobs each have such a lane too. Their faults are counted besides the others, and no check has changed.
In the next run, 14 faults struck each kind of save. [All runs since.](../real-clusters-after-the-switch.md#with-lanes-for-saves)

**Test.** `tests/campaign/test_storm.py`.
