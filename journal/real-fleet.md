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
| Ten jobs of 30 minutes, and two of 15 that arrive at minutes 4 and 12. | Ten or more jobs run for most of the half hour, and a policy must also admit jobs to a full pool. | |

The serial phases and hot spots were sized on three machines, under MPI alone. The first draft kept 55% of the cores busy before
boots, which would have been a gift to lending, so they were cut until that was 66%. A wrong guess: I expected the balanced
stencils to keep 92% busy. On rented machines they kept 61 to 75%, since at every step all ranks wait for the slowest.

## The references, and `fixed`

All 36 MPI runs and one `fixed` run of e450008's fleet on 399e98c's source went side by side, each job on a VM of its own. All 49 VMs had
one processor model and one arithmetic fingerprint. Their speed was not alike: on the MPI machines a probe gave 60 to 97 sines a
microsecond and 6 to 21 GB/s for each core. The cloud had a quota of 16 and 13 hosts, and `fixed` never asked for the thirteenth.
Checkpoints were taken every 60 s. At the default of 10 s, three jobs put 3 GB on each store node in about a minute, and Garage keeps
deleted data for ten minutes, which a disk of 24 GB cannot hold.

`fixed` billed **359 machine-minutes**, of which 12.1 were booting and 5.5 had no worker. **59.4%** of the billed cores were busy.
Every answer was within 3e-16 of MPI's.

| job | MPI, s: median (range) | `fixed`, s | stretch | computing over MPI's | time over its own baseline |
| --- | --- | --- | --- | --- | --- |
| seismic | 1441 (1227 to 2459) | 1269 | 0.88 | 0.86 | 1.149 |
| antenna | 1554 (1205 to 1822) | 2043 | **1.31** | 1.24 | 1.111 |
| groundwater | 1854 (1829 to 1979) | 2069 | **1.12** | 1.02 | 1.154 |
| pendulums | 1867 (1622 to 2061) | 1826 | 0.98 | 1.00 | 1.039 |
| burner | 1591 (1570 to 1741) | 1811 | **1.14** | 1.18 | 1.035 |
| wildfire | 1944 (1380 to 2172) | 1827 | 0.94 | 0.95 | 1.045 |
| tokamak | 1792 (1756 to 2282) | 1815 | 1.01 | 1.00 | 1.039 |
| thruster | 1845 (1806 to 1932) | 1998 | 1.08 | 1.11 | 1.038 |
| oilfield | 2054 (1893 to 2099) | 2274 | **1.11** | 1.14 | 1.045 |
| shield | 1887 (1617 to 2012) | 1874 | 0.99 | 1.04 | 1.039 |
| aquifer | 742 (712 to 815) | 771 | 1.04 | 0.98 | 1.049 |
| dosimetry | 796 (716 to 829) | 876 | **1.100** | 1.06 | 1.035 |

**Five jobs are late under `fixed`.** For four of them, most of the excess is in the solver's own computing, which points to a slower
VM. MPI fails a like test against itself: 8 of its 36 runs took over 1.10 times the mean of the other two. Dividing the stretch by
the computing would take the VM out, but under lending it would also excuse what neighbours cost, so the verdict does not do that.

### Overhead at fixed size

**The three solvers that exchange 50 to 100 times an iteration lose 11 to 15% against their baselines.** Most of that is the
engine's cost of a call. Each tile's step empties the caches, so the engine runs cold. In one process on a busy host, by CPU time, twice each:

| solver | a block's exchange or reduction | overhead with 8 blocks | with 1 block of 8 tiles |
| --- | --- | --- | --- |
| groundwater | 30 and 60 µs | 9 and 12% | 3% |
| seismic | 160 and 170 µs | 7 and 8% | 1% |
| antenna | 80 and 100 µs | 7 and 8% | 1% |

Runs of ten iterations, in turn on one noisy VM, mostly agree. With eight blocks a worker, and with one, groundwater took 1.13 to 1.26
and 0.97 to 1.13 times MPI's time, and antenna 1.11 to 1.23 and 1.02 to 1.03. Seismic was lost in the noise: 0.95 to 1.15, and 1.04 to 1.26.

**The other nine lose 3.5 to 5% against their baselines,** even with one reduction in two seconds. The VMs' own daemons use about
6% of a core. Over 30 s on seven VMs, the worker that waited longest for a core in each 1.8 s waited 3.1 to 5.8% of the time. The
baseline leaves such waits out, yet on six VMs MPI's worst rank waited too, for 0.8 to 1.8%. The sizes match, but no run without
the daemons has confirmed the cause.

## `replay --compute real`

A second of cost is a constant amount of work. Measuring the host's speed before each replay would keep the stated times, but
two replays, and the MPI runs that judge them, would then do different work. On one busy host the same second of memory traffic
took 0.64 and 1.05 s in two tries, one after the other.

A host divides its CPUs evenly among the machines that it may hold, rather than giving each just its slots. Otherwise every small
cluster on a computer would be confined to the same first few CPUs. `own_cores` gives exactly the slots.

## `adaptive` on real machines

The policy had met its simulated targets, and a sleeping replay of nine jobs billed 89 machine-minutes against the simulator's 86. The first three real runs were
nevertheless stopped after five to seven minutes, each holding 11 to 13 machines where `fixed` held 10 or 11. For these runs the controller also wrote every job's load to a file.

| run | what was seen | cause | change |
| --- | --- | --- | --- |
| 1 | The Krylov solver, late by its overhead, grew to 10 workers on two machines, and was at 1.5 times its baseline even after it came back. | The model knew nothing of a round trip, and the map stayed frayed. | A wait across machines is expected to cost 4 ms. A job that waits often does not grow. |
| 1 | Three compute-bound jobs went back to whole cores within 90 s, still spread over 5 to 7 machines. | Their first moves cost 0.3 to 1 s each, which at no slack looked like being crowded out. | It takes 4 s lost to waits for cores, and a slow shape is left only after 50 s. |
| 2 | `seismic` sat with 13 of its 16 workers on one machine for three minutes, at 1.44. | It had widened where it was, and with no slack it could not "afford" to be spread. | A job that crowds a machine always moves. |
| 2 | `thruster` lost 15 s in 30, took whole cores, and never earned the 20 s that it needed to return. | The deadline `|slack|`, probably (claims-and-shapes.md). | Signed slack. Whole cores last 200 s. |
| 2 | The Krylov solver was moved to six machines, and its overhead nearly tripled. | Its machine was the cheapest to empty. | Among jobs that share, a job with whole cores is never moved to save money. |
| 3 | Four jobs stood still for 9 to 12 s at once, and all took whole cores. | Not traced. An urgent job's saved-up claim, spent on one machine, would explain it. | A job saves 2 s of its claim, not 5. A loss must last 30 s. |

None of these appears in the simulator, whose jobs have one phase, start on time and move in 8 ms.

Two further runs went side by side, and only their first eleven minutes were recorded. In one (cf79a78), jobs that wait often kept whole cores. In the other (fab98f1)
they shared, on fewer machines. They had billed 112 and 117 machine-minutes. A shared stencil used 10 to 11.5 cores, where it needs 8 whole ones, so the first design stayed.

## Whole runs

These ran one after another on the same twelve VMs, which were not those of the references. Two of the twelve were about 1.5 times
slower than the rest throughout, by the jobs' probes.

### The first: 326 machine-minutes (b07f057)

Whenever the pool stood still, it did as well as the simulator: six machines carried the sharing jobs, and 93% of their cores were in use. Those
jobs ended at 0.96 to 1.01 of their baselines. The loss was in churn. Twenty machines were launched, where ten would have served, and booting alone cost 21 machine-minutes.

| what was seen | cause | change |
| --- | --- | --- |
| Eight launches landed on the two slow hosts, and most were replaced in turn. | The simulated cloud always picked the first free host by name, so it gave a slow machine straight back. | It picks the host that has rested longest. This changes the rig, not the policy, and did not help: see below. |
| Sound machines were shunned for two minutes, and others launched in their place. | One job with a hot spot, and five blocks on each machine, called them slow. The truly slow ones were named by six to eight jobs. | Half of the jobs that share a machine must agree. |
| Machines were launched when jobs wanted 73 cores and had 72, with a minute of slack in hand. | Claims are at least 4% above use, and the allocator added 2% more. | A shortfall of under 6%, and under 0.4 of a machine, launches nothing. Simulated, over 8 seeds: `desk` 259.1 to 257.4, four `sudden` jobs 385.0 to 383.3. |
| All three jobs with whole cores moved blocks at their fifth iteration. | The first lesson took each core's speed for its blocks' weight. | At first, what most blocks differ by is put down to the cores. |

The last change was tried on made-up timings of 8 cores that wander by 15 or 30%. It cut the moves in 200 iterations from 2.1-6.3 to 1.0-3.5, and
the worst error of the baseline from -5.9% to -2.4%. Time was the same within 1.1%. Demanding a gain of half the cores' wander as well
cut the moves further and cost up to 1.5% of time, so it was not kept.

**A wrong guess:** I blamed those early moves for one stencil's running at 1.2 to 1.4 times its baseline. The next run showed the same in a job
whose map was sound. Its machine had slowed as a whole, and by design only the first 10% of that counts as work.

A run with the other three changes, but not yet the bearable shortfall (7f50904), was stopped after 16 minutes. It had billed 165, exactly as the first run had.
It had again launched a machine for a fraction of a core, and the rested hosts were mostly the slow ones.

### The second: 320 machine-minutes (1ca408d)

That is 0.89 of `fixed`'s 359, against a target of 0.80. `fixed` was not run again on these VMs. The workers timed 211 machine-minutes of computing here,
219 in the first run and 223 under `fixed`, so up to half of the difference between the bills may be faster machines. Per unit of timed computing, the bills are
0.94 and 0.93 of `fixed`'s. That correction may be too harsh, since leaving slow machines is a real saving, but one run cannot tell.

| where the 320 went | machine-minutes |
| --- | --- |
| Three jobs with whole cores, which saved nothing | 99, against 90 under `fixed` |
| Booting: 16 machines | 17 |
| The nine sharing jobs' machines | 204, against 251 of job time under `fixed` |

The pool mostly held nine or ten machines. Six were still released as slow. With ten good hosts, a tenth machine was usually a slow one.

**What would close the gap,** none of which was built:

- **The jobs that wait often are 31% of the bill and all of the lateness.** They took 1.14, 1.14 and 1.23 times their own baselines. A profile of
  their workers on the VMs is flat, with no line of the engine over 1%, polling aside. Cheaper calls need a native transport.
- **A job alone on one machine cannot tell that it is a poor one.** `seismic` computed 1.26 times as long as under MPI, and `antenna` 0.90 times; in the first
  run, on other hosts, 1.05 and 1.28. Each job's probes are compared only among its own machines. Comparing them across the fleet would find slow processors, but the
  probe stays in cache, and these two are bound by memory.
- Not replacing a slow machine was weighed and set aside. Keeping both slow hosts for 25 minutes wastes about 17 machine-minutes, which is as much as the churn did.

### Both policies on the same VMs: 323 against 362

The first comparison could have owed half of its saving to faster machines. So `fixed` (cafb5b1) and then `adaptive` (about 5f64a3e, with
[the changes for slow moves](one-core-hosts.md)) ran on one set of twelve VMs, with default settings. The ratio was again 0.89. This time there was no churn: ten machines at
the most, 12 machine-minutes of boots as under `fixed`, and 3 with no worker against 6. Every answer was right.

| `adaptive` over `fixed` | time | baseline | computing |
| --- | --- | --- | --- |
| the nine jobs that share: mean (range) | 1.06 (0.96 to 1.15) | 1.10 (1.04 to 1.17) | 1.11 (1.01 to 1.18) |
| the three with whole cores | 0.76, 0.83, 1.30 | 0.74, 0.84, 1.28 | 0.76, 0.86, 1.26 |

The second row is the luck of the host. The first is not, since all nine point one way: **code runs about 11% slower on a machine that is 90% busy than on one that is 60% busy.** We did not find out
why. The VMs' cores may be threads of shared physical cores, or jobs may evict each other's caches. That loss is most of the gap to the target: by a rough estimate the nine would otherwise have
cost 22 machine-minutes less, and the bill would have been 0.83.

**The baseline followed the slowdown,** which it should not. By design the first 10% of a machine's slowing counts as work, and that is the whole allowance. The jobs believed that they had 7% in hand, and
by the `fixed` run they had 4% on average; one was at 1.15. Against the MPI references, which ran on other VMs, five jobs were late under `adaptive` and four under `fixed`.
A fix must tell a neighbour's effect from a heavier phase of the job. One way, not built, is to give a job whole cores for a few iterations now and then, and time them.
