# Connectors missed what their services showed

Status: open

**Found by** independent testers (models). A Slurm machine got no notice of a preemption if it had no time limit, or of a limit that was lowered. The reaper cancelled working machines after `folder` had changed, and a frozen one late. A shortage that EC2 reported after the launch led to no fallback. After a roster's restart, an idle host took the name of a working one. `up` replaced the roster's port in silence.

**Cause.** Each connector read only the usual sign of the event.

**Test.** `tests/known_issues/test_connectors.py`
