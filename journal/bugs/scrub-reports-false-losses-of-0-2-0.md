# After an upgrade from 0.2.0, commands warn that ended jobs have lost data

Status: open

**Found by** an independent tester (a model). Ten minutes after `up`, commands say that a completed or cancelled job "has lost stored data", and name a state. Its result is intact.

**Cause,** as the tester found it. 0.2.0 deleted an ended job's older checkpoint, but left it in the record. `_stored` in `control/shell/scrubber.py` expects all that the record names.

**Fix.** None yet. The older reference could be dropped when such a record is converted. Later releases' records must keep theirs, or a real loss would go unreported.

**Test.** `tests/known_issues/test_scrub_of_older_jobs.py`. It uses a stand-in for the record, so a fix in the conversion needs a test with a real one.
