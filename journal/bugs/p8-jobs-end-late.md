# Jobs end later than 1.10 times their fixed-size time

Status: partly fixed

**Found by** the project's own [fleet of real solvers](../real-fleet.md): 2 of 12 jobs, at worst 1.42, and 5 of 12 in a later run.

**Faults of the policy, now fixed.** A late job held 24 nearly empty machines, because one long pause made every move seem too dear
([the remedy](../allocator-by-claims.md#a-late-job-that-held-idle-machines)). Jobs were also made late by [another job's pin](h9-jobs-starve.md),
by [a lower cap, and by their own shrinks](p4-caps-and-shrinks-cut-claims.md).

Jobs also [shared cores without the slack to leave them again](sharing-makes-a-job-late.md). And jobs whose work rose thirtyfold just before their ends took 1.13 to 1.25,
until a job with no slack was given room for 0.95 of its fixed size.

Steering by load at first gave up two promises, on dear shared cores and on neighbours in a drought. [Both hold again.](../restoring-the-steerings-promises.md)

**Still open.** A job with spare ranks shares before it has any slack. Where shared cores make it take 1.4 times as long, and whole ones take a boot, it stands at 1.42 for a while in virtual time, and then catches up.

A solver with eight blocks a core that waits 200 times an iteration takes 1.37 times its baseline even at fixed size. Jobs with
long serial phases lose time beside others. On uneven machines [one took 1.14 times `mpiexec`'s time](../uneven-machines.md#on-twelve-machines).

On rented machines, [two of three tight jobs took 1.10 and 1.18 times `mpiexec`'s time](../bill-on-separate-machines.md#the-fleet-again), on whole cores, and four of nine that shared cores took 1.12 to 1.17.

Short jobs also end late [when hundreds start at once](../separate-hosts.md#201-jobs-on-491-machines). In that run a job that rolled back to leave a slow link was restarted behind the same link, and so rolled back twice. That part has no test. And where other programs take half of a host's processors, a job that shares can get far less than it needs.

**Tests.** `tests/scheduler/test_allocator.py` for the idle machines, and `tests/known_issues/test_pool.py`.
