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

Three more parts were seen after ranks became processes. They have no tests of their own.

- With eight blocks a core, `krylov`'s baseline was 61 to 194% too high, which hides lateness.
- An MPI program that mostly sleeps is called late.
- An MPI program [had not begun to share cores after 140 s](../real-clusters-after-the-switch.md#why-so-few-jobs-shared-cores), in one run. It gained 3 s of slack in 100 s, where
  its stretch allows 10. We do not know whether its baseline was too low, or overhead took the rest.

**Tests.** `tests/autoscale/test_real_cores.py`, and for the open parts `tests/known_issues/test_pool.py`.
