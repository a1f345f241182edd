# Hosts that cannot run a job took it all the same

Status: partly fixed

**Found by** independent testers (models). Without `stores.shared`, a host with no tracing failed every job. So did one with a `noexec` scratch folder, for programs. One whose checkpoint folder was an empty mount point was listed as free. A Slurm node that was the controller's host offered 127.0.0.1. A job could span hosts between which its ranks cannot move.

**Cause.** A host was checked for less than its jobs need.

**Fix.** An own host is `unfit` if its checkpoint folder lacks the store's mark, or if it has no tracing and the cluster no shared folder. If `/var/tmp` is mounted `noexec`, `join` takes `/tmp`, if that is a local disk and is not. The home folder is promised to stay untouched, and a `/tmp` in memory may be too small for jobs that run today. A `noexec` folder that the operator names, or a host with no other, still serves Python jobs; there a program [still loses an attempt](noexec-host-takes-programs.md).
A Slurm node that reaches the controller by a name for loopback offers the address that leads to the other nodes.

An own host that allows no tracing is now [always `unfit`](untraced-rank-hides-a-caught-signal.md).
A host that lacks a job's Python ends only the attempt, so a job whose Python is nowhere fails after `max_rollbacks` tries. At a cloud's cap a job goes back to a barred machine once, and then waits while it is exchanged, which begins at once. One whose own processes crash or are killed does not wait.

Slurm is told to leave out the nodes of machines that were of no use to a job within the hour, if `sbatch --test-only` says that enough others are free at once. Otherwise a request could wait for ever beside an idle node that is sound.

**Processors.** We first left these open, and took the harm to be a declined move. It is worse. Two processors can compute alike and yet differ in an instruction, and a job then began on both.
We ended one of its two hosts, and offered another like the survivor. The job was still `recovering` 40 s later, since half of its ranks fitted no host. Spot pools of several types make such a mix ordinary.
The class of the processor is now a part of the arithmetic fingerprint, so admission, buying, placing and moving all heed it with no new rule.

| what had stood in the way | now |
| --- | --- |
| Saved jobs would be stranded, since their fingerprints lack the part. | Such a job matches any instructions, and takes on those of its next machines. In a mixed pool those may be the wrong ones, and `resume --new-arithmetic` then lets it choose again. |
| A fixed job that ran rightly on two kinds now waits, by name, if neither has the cores. | Accepted, with an upgrade step. It could not count on recovering from the loss of a machine. |

**Still open.** A job may span hosts of two modes. The mode does not belong in the fingerprint, since a plain rank can go on with namespaces, and allowing those on a host would then strand its jobs.

**Test.** `tests/arithmetic/test_unlike_hosts.py`, `tests/cloud/test_connectors.py`, `tests/cloud/test_slurm.py`, `tests/control/test_bad_hosts.py` and `tests/scheduler/test_bad_machines.py`; for the rest, `tests/known_issues/test_unfit_hosts.py`.
