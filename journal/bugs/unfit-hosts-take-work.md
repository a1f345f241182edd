# Hosts that cannot run a job took it all the same

Status: open

**Found by** independent testers (models). Without `stores.shared`, a host with no tracing failed every job. So did one with a `noexec` scratch folder, for programs. One whose checkpoint folder was an empty mount point was listed as free. A Slurm node that was the controller's host offered 127.0.0.1. A job could span hosts between which its ranks cannot move.

**Cause.** A host was checked for less than its jobs need.

**Test.** `tests/known_issues/test_unfit_hosts.py`
