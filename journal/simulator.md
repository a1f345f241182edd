# Making the simulator fast enough to be honest

The simulator that this describes was replaced by [a model of measured load](simulating-measured-load.md).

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

## Measuring the charges

The price list had been guessed. `benchmarks/charges.py` now reads it from replays' histories, and the guesses were off
in a way that we had put down to a crowded host: an iteration's overhead is 12 ms, and we charged about 4. That is 1% of a job's
time, but a tenth of its slack, and slack decides when it shrinks. Reading the same histories found four errors of form:

- A change took effect three iterations after its grant. Live it is two (median of 87), and the controller hears one later.
- Checkpoints came every 15 s. Live they are due after 10 and come after 12, and the constants are now shared.
- The partitioner had no neighbour graph. It now gets the replayed job's own.
- A killed machine was noticed by its silence, after 5 s. A coordinator that survives it sees its links break at once.

Boot draws were already the same, and starts agreed within 1.2 s. Against a live `desk` at commit 2011004, with that
commit's policy and pool in the simulator:

| | bill (live: 305) | worst job | jobs within 0.3% |
| --- | --- | --- | --- |
| guessed charges | 303 | 1.7% | 3 |
| measured, and those errors mended | 305 | 1.4% | 9 |

That run is one of the two that the charges came from. `desk-faults`, the other, billed 275 in both, and its worst job was
2.9% off, though the faults found other victims.

**The next live run missed.** At commit 7819a5a the bill was 302 live and 301 simulated, and eight jobs were within 1.4%,
but two were 3.3% and 3.5% off. A job may end anywhere below its allowed stretch, and where depends on thresholds. To
tell that from a wrong price, we simulated `desk` with overheads from 0.4 to 1.6 times those measured, and compared the runs:

| | bill | range of the worst job's time | pairs of runs with every job within 3% |
| --- | --- | --- | --- |
| as it was (16 runs) | 302-305 | 7.1% | 75% |
| shrinks are never put off among over 4 jobs (16) | 302-307 | 5.4% | 72% |
| **young jobs keep to their fixed size** (32) | 300-305 | 4.7% | 90% |
| both (32) | 301-309 | 2.7% | 100% |

The two jobs that had missed were the two with the widest ranges. One tipped into outgrowing its fixed size, which was a poor
decision anyway. The other's shrink is put off until the whole pool can free a machine, which ties it to every other job.
Granting it at once would make the simulator agree, but costs 2 minutes on `desk` and 0.3% on generated small pools. We
kept the lower bill, so now and then one job will be over 3% off, as it would be between two live runs.

Two more live runs followed, with nothing recalibrated. At 7911a60 the bill was 300 against 302 simulated, and the worst
job was 2.1% off: three put-off shrinks were granted at 464 s, not at about 615. At f1516f3 both bills were 302, every job
took the same sizes but one (which dipped to 80 workers for 40 s), and the worst was 0.7% off.

**Speed, again.** A profile is flat: the gauge is 40% of it, the policy and its input 20%, and block costs 6%. We found
nothing easy, and changed nothing. On a quiet host `swings` takes 79 s on 9 processes (470 CPU-seconds), so the 750 were
partly the crowd's; with a load of 30 it took 162 s. The processes are about half idle, since each second waits for whichever of them had a
partition to make.

## As built for 0.6.0: what `simulate` runs

The policy, the allocator, the machine ledger and the cloud's billing are the code that runs live. Jobs and machines are a model, which works out once a
second how fast each job runs beside the others:

| part | how it is modelled |
| --- | --- |
| An iteration | A parallel phase, which ends with the slowest machine's ranks, and then a serial phase on one core. |
| Whole cores | A worker's ranks run one after another on its core. |
| Shared cores | Jobs divide the rest of a machine by [the agents' weights](../docs/scaling.md#how-adaptive-decides). A rank uses one core at most. Where several jobs share, 5% stays idle. |
| Neighbours | Where they keep all shared cores busy, a job computes 4% slower, and 5% more for each doubling of its ranks beyond its fixed size. It also loses 5 ms at each wait. |
| Uneven machines | With `--speed-spread 0.3`, the fastest is up to 30% faster than the slowest. A job's fixed-size time is that on its first machines. The yardstick assumes even ones. |
| Starts, moves and saves | Pauses that grow with a worker's ranks and their memory. |

`--trace` prints each decision. From Python, call `ebbtide.lab.simulate.run.simulate(workload, policy, options)`. Its `charges` take other constants, in
`ebbtide.lab.simulate.charges.Charges`. Ten jobs take about two seconds, and 400 on 1,000 machines about three minutes for each simulated hour.

The model is kinder than life in that a job knows its true fixed-size time, unless `baseline_error` is set. Memory bandwidth, links and the store have no
limit, and nothing else runs on the machines, so its bill [can be well below a live one](../docs/known-issues.md#a-bill-or-a-figure-is-off) on a busy host. It is
harsher in that every killed worker causes a rollback to the last save, and no standby takes over.

## As built for 0.6.0: scenarios

`python -m benchmarks.policies PART` runs generated fleets on uneven machines. Five jobs in eight have three ranks a core, two have one, and one is tight.
Each part prints the late jobs, the pool's size over time and the allocator's time, and exits with 1 if a job is late or it misses its target.

| part | what happens | target |
| --- | --- | --- |
| `small`, `full` | The loads of 8 or 400 jobs swing. It also prints the bill, over perfectly packed `mpiexec`. | |
| `thrash` | Noise alone, at a steady mean load. | Once settled, the pool never reverses. |
| `stampede` | Every job's work rises tenfold at once. | At most 5 handoffs a job in ten minutes. None runs at under half its pace for three. |
| `late` | One job of 400 loses two minutes. | The pool grows by no more than that job could use, and 1%. |
| `slow` | A machine loses a third of its speed, and later the load falls. | That machine goes first, or among the first 2%. |

`--jobs`, `--kinds`, `--cores`, `--spread` and `--baseline-error` change the fleet, and `--seed` repeats one.
