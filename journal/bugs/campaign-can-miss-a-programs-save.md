# The fault campaign can miss every drain for a program's save

Status: open

**Found by** `python -m tests.campaign DIR --large --seed 9202 --faults 300`, which failed with "no fault struck a program while draining for a save". No answer was wrong.

**Cause.** Only 3 of its 19 jobs were programs, and they drained for a save 19 times among the faults, out of 371 drains in all. The lane for drains watches one job at a time, and
mostly one that is about to move. Moves have lanes that watch every job of a kind, but saves have none.

**Proposed fix.** Give `Storm._on_moves` the hold's purpose as a parameter, and add a lane for programs' saves.

**Also open.** Only 3 of [the last 14 full campaigns](../real-clusters-after-the-switch.md) were clean, and none with `--large`. Four missed their coverage, and six met Garage's
[slow refill](garage-refills-slowly-under-writes.md) or [recovery](garage-short-of-cpu.md). No answer was wrong. This entry stays open until each of the three modes has passed with a fresh seed.

**Test.** `tests/known_issues/test_campaign.py` shows a program's drain to the lanes that watch every job. They strike one for a move, and miss one for a save.
