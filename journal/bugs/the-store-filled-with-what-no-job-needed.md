# Old images, inherited files and environments filled the store

Status: fixed

**Found by** independent testers (models), in plain use.

- A job of 64 MiB that was suspended and resumed 14 times stored 1,125 MiB. On a smaller disk it could then never save again. The coordinator deleted streams only
  behind a checkpoint of its own attempt, so an attempt with at most two saves deleted none, and nor did the controller when the job stopped.
- The copies for an array with `--files-from` asked for no room. They took the reserve, and a running job could neither save nor end.
- Eight environments left 320 MiB in a store with a capacity of 128, and `storage` said 83 KiB. Only the jobs' own folders were measured.

**Fix.** [Deletion follows from the recorded checkpoints, and everything counts once.](../what-a-job-needs.md) That page has the cost.
What 0.6.0 has left behind in a suspended job goes when the new release starts. That of an archived job goes when it is resumed or deleted.

**Tests.** `tests/sim/test_short_runs.py` and `tests/control/test_needs_of_a_job.py`.
