# Jobs end later than 1.10 times their fixed-size time

Status: partly fixed

**Found by** the project's own [fleet of real solvers](../real-fleet.md): 2 of 12 jobs, at worst 1.42, and 5 of 12 in a later run.

**Faults of the policy, now fixed.** A late job held 24 nearly empty machines, because one long pause made every move seem too dear
([the remedy](../allocator-by-claims.md#a-late-job-that-held-idle-machines)). Jobs were also made late by [another job's pin](h9-jobs-starve.md),
by [a lower cap, and by their own shrinks](p4-caps-and-shrinks-cut-claims.md).

Jobs also [shared cores without the slack to leave them again](sharing-makes-a-job-late.md).

**Still open.** A job that more workers should speed up still tries shared cores before it has slack. If they prove 1.4 times slower, and whole ones take a boot, it is late for a while: up to 1.27, with made-up timings.

A solver with eight blocks a core that waits 200 times an iteration takes 1.37 times its baseline even at fixed size. Jobs with
long serial phases lose time beside others. On uneven machines they are no longer spread, but [one still took 1.14 times `mpiexec`'s time](../uneven-machines.md#on-twelve-machines).

Short jobs also end late [when hundreds start at once](../separate-hosts.md#199-jobs-on-485-machines). And where other programs take half of a host's processors, a job that shares can get far less than its claim.

**Tests.** `tests/scheduler/test_allocator.py` for the idle machines, and `tests/known_issues/test_pool.py`.
