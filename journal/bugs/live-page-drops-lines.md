# The live page drops lines with no mark

Status: open

**Found by** an independent tester (a model). With four ranks on one worker, it showed 138 of 242 lines. A rank's error was nowhere on it, once 20 KB had followed on the other stream. `ebbtide logs` had every line.
The line after a mark also begins in its middle.

**Cause.** `trim_printouts` in `agent/logs.py` leaves no record of a stream that it removes whole, and `log.js` drops entries with no text.

**Proposed fix.** Keep an empty record for each stream, and let the page fill its gaps from the saved log.

The page has smaller faults too. A reader is told to `resume`, the queue's card stops at ten rows without saying so, rounding gives "1.10 times, over the limit of 1.10", and colour codes show as text.

**Test.** Expected to fail, in `tests/known_issues/test_live_page.py`: the missing mark, and the rounding. The other small faults have no test, since each needs a browser and a cluster.
