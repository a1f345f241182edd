# Simulating measured load

## The problem

The simulator gave out cores in turns, by claims and deadlines, on machines that were all alike. The kernel does none of that, and the simulator predicted
280 machine-minutes for a real fleet that billed 365. Once the controller steered by idle time on uneven machines, the simulator could not even feed it.
Yet nothing else can try thrash or a stampede at 400 jobs.

## Options

An hour of 400 jobs is about a million iterations, on some 5,000 *parts*, each one job's ranks on one machine. Only the last option was built.

| option | why not |
| --- | --- |
| Keep the events in C, with weights in place of turns | It stays exact about a kernel that we can only guess at, and needs a compiler and a process for each dozen jobs. |
| Fixed steps of 0.1 s, with phases | A phase ends up to a step late, which is a fifth of a short iteration. A job that waits 300 times an iteration has no place in it. |
| Max-min fair shares of average use | Nobody waits until a machine is quite full, so a serial phase would never leave cores idle. |
| A part gets the cores less its neighbours' average use | With two jobs that always compute, any split solves that. With weights added, the lighter job gets nothing. |
| **While a part is runnable, each neighbour keeps its average use, or its share by weight if that is less** | Chosen. |

The chosen rule is right in the cases that can be worked by hand: full machines divide by weight, and a light job gets just what an urgent one leaves in its
serial phase. Each job's use depends on the others', so four damped rounds a second settle them, and a last step scales down any machine that would still do too much.

The real performance model went too. It would take several minutes for a million iterations. So a simulated job reports its true fixed-size time, times an
error that can be set. The price is that the simulator no longer finds faults in the estimate; `tests/autoscale` tries the model on made-up timings.

## The constants

The trials ran the fleet's solvers at a steady load, with a fixed size of 8, under a stand-in controller. We placed the simulated jobs in the same way, each fitted only to
its `mpiexec` runs. A bill is over `mpiexec`'s, and *worst* is the largest stretch. Simulated figures are means of four seeds. Repeats of a trial differed by up to 0.06.

| setting | real bill, worst, idle | first guess | now |
| --- | --- | --- | --- |
| Nine jobs on seven machines: 24 ranks over three, levelled | 0.79, 1.08, 0.08 | 0.73, 1.08, 0.10 | 0.75, 1.12, 0.10 |
| not levelled | 0.86, 1.17, 0.14 | 0.82, 1.10, 0.19 | 0.84, 1.14, 0.19 |
| 72 ranks | 0.84, 1.15, 0.07 | 0.74, 1.09, 0.10 | 0.80, 1.17, 0.10 |
| over all seven | 0.81, 1.08, 0.09 | 0.73, 0.94, 0.07 | 0.76, 0.99, 0.09 |
| 8 ranks over four, not levelled | 0.83, 1.17, 0.20 | 0.86, 1.18, 0.24 | 0.84, 1.16, 0.24 |
| levelled | 0.85, 1.15, 0.20 | 0.86, 1.18, 0.23 | 0.84, 1.15, 0.24 |
| 8 ranks over two, levelled | 0.90, 1.33, 0.18 | 0.84, 1.17, 0.23 | 0.83, 1.15, 0.23 |
| All twelve on nine machines, with the tight job's stretch | 0.82, 1.3 to 2.0 | 0.76, 1.14 | 0.79, 1.64 |
| Six jobs on 32 cores, in two mixes: 8 ranks | 0.72, 1.10 to 1.24 | 0.72, 1.08 to 1.15 | 0.70 to 0.72, 1.05 to 1.17 |
| 24 ranks | 0.70, 0.94 to 1.15 | 0.70 to 0.73, 1.05 to 1.09 | 0.72 to 0.75, 1.08 to 1.14 |

The simulated jobs compute for 0.62 of their fixed-size time and the real ones did for 0.65, which explains most of what the first rows still lack.

**Our wrong guess** was one price for sharing: 8% more computing beside busy neighbours. The trials' busy cores show that the same work took about 2% more with
8 ranks, 12% with 24 and 20% with 72. So the price is now 4%, and 5% for each doubling of the ranks. A wait cost 3 ms, which hardly slowed the tight job; it now
costs 5 ms. The 5% that stays idle was not changed. The weights also changed between the two columns, from the trials' rule to the agents'.

## What it misses

- Neighbours are seen by their averages. Jobs whose bursts coincide wait longer than it says, which may be why 8 ranks over two machines come out too well.
- A job on one machine of 32 cores pays more for spare ranks than it really did.
- Links, memory bandwidth and the store have no limit, and a save uses no core.

## What it found

In the first version of the steering, before any live run:

| fault | seen as |
| --- | --- |
| A sharing job kept no room for a boot. With one second of slack it gave up three quarters of its cores. | A cliff in its load then made it take 2.09 times its fixed-size time. With a reserve, 1.06, and the bills of 12 and 40 swinging jobs fell by 0.01 and 0.02. |
| The trials' weights had no limit for a job that cannot be saved. | In a drought, its four neighbours took 1.25 to 1.40. |
| Jobs that always compute were given more room than their fixed size. | 267 machine-minutes, against 234 under `fixed`. |
