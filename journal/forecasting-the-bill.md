# Forecasting the bill from an ordinary run

## The problem

Nobody could learn what Ebbtide would save without first moving to it. The saving depends on how long and how often ranks wait, and neither `top` nor `sacct` shows that: a rank that
waits in MPI polls, and so looks busy. The target was a forecast within 0.08 of what the bill's benchmarks are then billed.

## Seeing the waits

| option | outcome |
| --- | --- |
| Processor time | It is the whole of every core, for the reason above. |
| Running the program on our own message library | That is no longer the user's ordinary run, and the waits are those of another MPI. |
| Sampling stacks by `ptrace` or `perf` | It gives the share of the waits but not their rate, which decides who is tight. Sites often forbid both. |
| `LD_AUDIT` | It does not see calls that go straight through the global offset table. |
| **A preloaded wrapper round the calls that can wait** | Chosen. The bill's benchmark already had one, and now uses this one for all its jobs. |

The benchmark's wrapper was not enough for other people's programs:

- It did not time tests, so a loop of `MPI_Test` counted as computing. Now a gap of under 2 µs between two calls belongs to the wait, as in the message library.
- It wrote only at exit, and only a total. Now each rank appends its totals four times a second, and more seldom as it ages, so the forecast follows swings in load.
- mpi4py on MPICH 4 or later calls `MPI_Send_c` and its kin. **Our wrong guess** was to export those too. mpi4py refers to them weakly and uses any that exists, so on Open MPI it would have called a
  wrapper with nothing behind it. The library now exports only MPI 3's names. At the first call it points the existing references to the large forms at its wrappers, if the rank's MPI has them.

An `MPI_Allreduce` on one rank took 52 to 72 ns alone, and 167 to 192 ns when watched, in three alternating runs on a busy host.

## From figures to a bill

A formula, such as the busy cores over a threshold plus a boot, would be a second statement of the policy, and would need constants fitted to the two mixes that we have.
So the measured jobs go through [the simulator](simulating-measured-load.md), which runs the real policy, allocator and billing. Its constants were not changed. Three charges are off,
since a measured program has paid them already or never does: exchanges, the network's latency, and waiting for the coordinator.

A simulated job needs a reason for its waits. It is given the serial phase that reproduces both its time and its computing. That is the cautious choice, since spare ranks even out an imbalance but cannot shorten a serial phase.

| mix, on eight machines of 4 cores | forecast, of packed `mpiexec` | billed | forecast, of whole machines | billed |
| --- | --- | --- | --- | --- |
| `clocked` | 0.98 | 0.99 | 0.69 | 0.69 |
| `solvers` | 1.00 to 1.01 | 0.93 | 0.77 to 0.78 | 0.70 |

**These forecasts are from reconstructed figures,** because 32 quiet cores were not at hand for watching. For `clocked` they are each job's measured busy cores, with the swings and the rate of waits that its source
states. For `solvers` they are the fleet's recorded runs of the same solvers on eight ranks, scaled to the mix's measured floor of 0.66, and an assumed 0.55 for LAMMPS, with 400 or 100 waits a second.
`python -m benchmarks.bill.forecast MIX` makes the forecast from watched runs instead.

`solvers` is forecast too high, at the edge of the target. A likely reason is that its Python jobs [run faster with three blocks a worker](where-the-bill-goes.md) than their programs do, which no ordinary run can show.

The table is for the policy under which those bills were measured. Once a job with no slack was given more room, the forecasts became 1.01, and 1.00 to 1.03, with no change of their own.

**With watched runs, `solvers` just misses the target.** Each job was watched alone on four cores for 11 to 22 s. The three that have more ranks were scaled to the busy share that they have at their size, from timed runs on eight.
The floor came out at 0.70, as in the bill. The forecast was 1.06, where [that policy billed](where-the-bill-goes.md#with-steering-by-load) 0.977. The likely reason is neither the simulator nor the blocks:
[the host computes faster](baseline-and-the-slowest-core.md#what-no-run-can-show) when ranks sleep, which `clocked` cannot feel. So nothing was tuned to it.

## The fleet on separate machines

`python -m benchmarks.fleet.forecast` takes each job's median run under `mpiexec`, which was recorded on other VMs than [the billed run's](bill-on-separate-machines.md#the-whole-fleet). Those runs did not count waits, so we watched five of the solvers on two ranks for them.
Nothing was changed in the forecast after seeing the result.

| of packed `mpiexec` | forecast | from the fastest and the slowest runs | if all take 1.5 times as long, as on the billed machines | billed |
| --- | --- | --- | --- | --- |
| All twelve | 0.946 | 0.957, 0.949 | 0.928 | 0.940 |
| The nine lenders | 0.897 | 0.912, 0.896 | 0.879 | 0.849 |

The middle columns had 4 waits an iteration for the unwatched solvers, where the command has 3, and gave 0.951 and 0.900 for the median runs.

The twelve agree better than they deserve. The forecast is too high for lenders, as on one host. It also says that `seismic` and `antenna` can lend, though both kept whole cores in the billed run, and it knows nothing of the two jobs that were late.
The nine are forecast as a fleet of their own, whereas their bill is a part of the twelve's.

## Long records

A month of `sacct` has 2.6 million of the simulator's seconds. Compressing time would inflate boots and rounding, which are a good part of what is asked about. So a fleet that spans over two hours is simulated in twelve windows
of 20 minutes, each after 10 uncounted ones, and placed so that each stands for an equal part of the work. A generated month of 20,000 jobs took 96 s. The windows miss fragmentation that builds up over hours.
