# Making the simulator fast enough to be honest

`swings` has 3.8 million iterations and 3 billion block costs, and we wanted the real gauge and policy to see every one
of them: a model of the policy would only show that the model works.

**Block costs.** They must depend on the iteration alone, not on the order of asking, since live workers roll back.
They are drawn in pages of about 16,000 from a generator seeded by job and page, which comes to 4-20 microseconds an
iteration on the sample workloads. Reusing a small table of draws would be cheaper, but a rebalancer could learn it.

**Processes.** Jobs meet only in the allocator, so they are dealt over processes and stepped a second at a time. In
strict lockstep, six processes were busy 43% of the time on a loaded host, and `swings` took 637 s. The controller's
pass now overlaps the jobs' next second. Its news is then a second older, much as a heartbeat's is, which raised the
bill of small pools from 1.251 to 1.256 times the oracle's. One process keeps the same delay, so that the report does
not depend on their number.

**A trap.** The yardstick limits OpenBLAS to one thread only if it is imported before NumPy. A test that called its
oracle the other way round burned 20 CPU-minutes, against 15 s without the oracle.

**Where it stands.** `swings` took 146 s on 12 processes (750 CPU-seconds), on 32 cores that other work kept at a load
of about 35. Nearly all of that is the gauge and the policy, so four cores would not make three minutes.

**Against life.** `desk` under `adaptive` was replayed at real speed (commit 1536d6c, sleeping for compute), while other
work held the host's load between 40 and 370. The bill was 310 minutes live and 306 simulated. Starts agreed within a
second, and the median pause was 15 ms, which is what is charged. Seven of the ten jobs
ran 0.4-1.5% longer live; we put that down to the crowded host and left the charges alone, but have not shown it.
The other three differed by +5.1%, -3.7% and -2.8%. Two of them took other sizes, and the third the same one: a policy
with thresholds turns a small difference into a different decision, and likely into a different moment for it. So the
bill is within the 3% that we wanted, and single jobs' times are not.
