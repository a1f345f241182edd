# The baseline could be 43% too high, or 51% too low

Status: partly fixed

**Found by** the project's own [measurements](../honest-clock.md#what-is-wrong-with-it).

**Fixed.** Under `fixed`, work that grew on one machine was taken for that machine's slowness, for good, since only a move could clear it.
With made-up timings the baseline was 0.34 of the truth, so a punctual job was called late. Now the machine is cleared once 32 speed probes
have shown less than a quarter of that slowness. The iterations until then still count for too little.

We first tried this for every job that never moves. A neighbour that slows the blocks and not the probe then gave 2.39 times the truth: the
model's input is the same in both cases. So memory-bound jobs, which feel such neighbours, keep the old rule.

**Still open.** The two figures in the title compare a solver in eight small blocks a worker with its MPI program in one large block a rank.
Ebbtide never runs the large blocks, so two solvers with the same timings can have any two MPI times. No estimate from a run can mend that.
With one block a worker the error was -10% to +5%.

[One clock for the fixed size](../fixed-size-clock.md) has since mended a sleeping program that was called late, and a program that earned no slack. Two parts remain,
with no tests of their own:

- With eight blocks a core, `krylov`'s baseline is still 43% too high, and other solvers' up to 15%.
- Beside a process that streams through memory on the same cores, two programs' baselines were 22% and 31% too high.

[Later changes](../baseline-on-rented-machines.md) mended baselines that were too low on uneven machines, and too high for ranks that float or that slow down after a resize.

[The baseline on shared cores](../baseline-on-shared-cores.md) then deleted the test of the blocks' timings, and left slow machines to the probe. Work that grows on one machine is no longer blamed on it,
for any job. In return, a neighbour that slows the blocks and not the probe is always believed. Tight programs also read 2 to 23% low alone, and up to 46% high when they take turns on cores.

[The latest changes](../baseline-and-the-slowest-core.md) gave tight programs real MPIs' costs, and a rank with spare ranks its sleeps. They blame a machine again if a streaming job's blocks all slow down there, but only beside another job.
A process of no job is still believed, since the model's input is then the same as for work that grows. The baseline is also up to a fifth too low on a host that computes faster while the pool leaves cores idle, and up to 32% on one that steals time,
and it was up to 16% too high for jobs that were spread over uneven rented machines.

In [the rented fleet's second run](../bill-on-separate-machines.md#the-fleet-again) it was 3 to 16% too high for all nine jobs that shared cores, since they computed more slowly. Four were late, and shown as on time.

**Tests.** `test_real_cores.py`, `test_uneven_cores.py` and `test_shared_cores.py` in `tests/autoscale`, `tests/runtime/test_meter.py`, and for the open parts `tests/known_issues/test_pool.py`.

**Three more parts,** from an independent tester (a model):

- `Speeds.slowness` holds a job to the arithmetic mean of its machines' times, and the benchmark to the harmonic one, which is less. That hides up to about 6% of lateness where machines differ twofold. The stricter mean would mend it.
- A job that was 260 s behind was told that it had lost 1,551 s to overhead, since the parts need not add up to the delay. The test gives such figures to `lateness`; why they arose was not traced.
- A job of 120 ranks got an estimate of 0.82 of its bound, and stayed for seven minutes on a machine of which up to 35% was stolen. The probe leaves stolen time out. This was one run on rented machines, and has no test.

The first two are in `tests/known_issues/test_estimates.py`.
