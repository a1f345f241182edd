# A fleet of real solvers

## The problem

In simulation `adaptive` was within 5% of an oracle, yet seven real solvers on ten real machines billed 158 machine-minutes
under it, against 154 and 163 under `fixed`. No committed benchmark could show that. Replays slept, so neighbours cost each other
nothing. `real_solvers.py` ran on one host with time shortened 120-fold, and held Ebbtide against itself instead of MPI.

## The design

The fleet (`benchmarks/fleet`) was committed in e450008, before any policy ran on it. Its work has not changed since.

| choice | why | what was set aside |
| --- | --- | --- |
| Every solver works a tile at a time. A rank holds 8 or 9 tiles, and a block holds one. | Both sides use the caches alike. | In `benchmarks/solvers` a rank works on its whole array, and `boltzmann` takes 0.55 of MPI's time with eight blocks, from the caches alone. Lending would have been credited with that. |
| The answer adds up a figure from every iteration. | A dissipative solver forgets an early error, so its last state proves little. | Comparing bits with MPI: the sums are taken in another order. After three iterations the answers differed by at most 3e-15. |
| A short run is the beginning of the long one, and the references hold every minute. | A rehearsal of any length is judged with no new MPI run. | Squeezing the swings into the short run, which gives a policy a different problem. |
| The busy share is the MPI runs' computing over the billed cores. | It is the same work under every policy, so a neighbour that slows a job does not count as useful. | A timer in the job's state, which would make its checkpoints differ from run to run. |
| Ten jobs of 30 minutes, and two of 15 that arrive at minutes 4 and 12. | Ten machines are busy throughout, and a policy must also admit jobs to a full pool. | |

The serial phases and hot spots were sized on three machines, under MPI alone. The first draft kept 55% of the cores busy before
boots, which would have been a gift to lending, so they were cut until that was 66%. A wrong guess: I expected the balanced
stencils to keep 92% busy. On rented machines they kept 61 to 75%, since at every step all ranks wait for the slowest.

## `replay --compute real`

A second of cost is a constant amount of work. Measuring the host's speed before each replay would keep the stated times, but
two replays, and the MPI runs that judge them, would then do different work. On one busy host the same second of memory traffic
took 0.64 and 1.05 s in two tries, one after the other.

A host divides its CPUs evenly among the machines that it may hold, rather than giving each just its slots. Otherwise every small
cluster on a computer would be confined to the same first few CPUs. `own_cores` gives exactly the slots.
