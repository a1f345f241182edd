# A machine never keeps a job's copies again, if its keeper was dropped and wanted again at once

Status: fixed

**Found by** a story of the simulation, whose draws shifted when some messages were deleted. After six crashes in 20 s, a job on two machines made no more fast copies for the rest of its run.

**Cause.** Orders carry a keeper's credentials only if the machine's last report lacks that keeper. One order dropped the keeper, and the next wanted it again before a report had come. The agent could not
start it, and the report that showed this caused no new orders.

**Rule.** A report in which a wanted keeper has gone is answered with new orders.

**Cost.** One comparison for each report.

**Test.** `tests/control/test_keepers.py`, and `test_copies_come_sooner_after_many_failures` in `tests/sim/test_copies.py`.
