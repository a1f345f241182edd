# Hosts that cannot run a job took it all the same

Status: partly fixed

**Found by** independent testers (models). Without `stores.shared`, a host with no tracing failed every job. So did one with a `noexec` scratch folder, for programs. One whose checkpoint folder was an empty mount point was listed as free. A Slurm node that was the controller's host offered 127.0.0.1. A job could span hosts between which its ranks cannot move.

**Cause.** A host was checked for less than its jobs need.

**Fix.** An own host is `unfit` if its checkpoint folder lacks the store's mark, or if it has no tracing and the cluster no shared folder. A `noexec` scratch folder ends only the attempt, and `join` warns of it.
A Slurm node that reaches the controller by a name for loopback offers the address that leads to the other nodes.

**Still open.**

- No job runs on an untraced machine without `stores.shared`, and one of Slurm's or EC2's still fails it. A folder on each machine would lose files in silence once a job spans two.
- A job may span hosts of two processor classes or modes.
- A host that lacks a program's Python fails the job.
- Slurm is not told which nodes have failed, and may hand the same one out again.
- At a cloud's cap, a job that stalls goes back to a machine that it has barred, until its pauses are long enough for that one to be released.

**Test.** `tests/cloud/test_connectors.py` and `tests/control/test_bad_hosts.py`; for the rest, `tests/known_issues/test_unfit_hosts.py`.
