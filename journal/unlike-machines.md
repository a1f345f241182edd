# Machines that compute differently

## The problem

We ran the shipped CG (`size=128, blocks=16`) on two simulated-cloud hosts of two slots each, on one AMD EPYC with AVX-512.
One host's environment forced OpenBLAS and NumPy to AVX2. These are the final residuals:

| | `ebbtide.run` | 4 workers | 3 workers | 2 workers |
| --- | --- | --- | --- | --- |
| 21ceeee | 9.371e-9 | 9.344e-9 | 9.324e-9 | 9.371e-9 |
| now | 9.371e-9 | 9.371e-9 | 9.371e-9 | 9.371e-9 |

No test had seen it, since they all ran on one host, and under one `OPENBLAS_CORETYPE`.

## Pinning or keeping apart

Pinning every machine to AVX2 would make nearly all x86 hosts alike. But a job has only 5% to lose against an unpinned
`mpiexec`. These are two runs of `python benchmarks/kernels.py`, as multiples of the native time, with a star where the bits
changed. The host was busy (load 10 to 15). Kernels that a setting cannot affect moved by up to 15%, and by up to 44% in the
second run's OpenBLAS column, so only the large figures mean anything.

| kernel | OpenBLAS held to AVX2 | NumPy held to AVX2 | libm without AVX-512 | libm without FMA |
| --- | --- | --- | --- | --- |
| dgemm, 512 | 1.48, 1.70 | 0.90, 1.07 | 1.00, 1.13 | 0.92, 1.10 |
| solve, 512 | 0.99, 1.19 * | 0.93, 1.01 | 1.00, 1.16 | 0.95, 0.97 |
| dot, 16k | 0.95, 1.10 | 0.99, 1.08 | 0.88, 0.86 | 0.88, 0.91 |
| FFT, 256 by 256 | 0.98, 1.39 | 0.98, 1.04 | 1.03, 1.06 | 1.01, 1.05 |
| exp, 16k | 0.98, 1.13 | 5.06, 4.87 * | 1.03, 0.93 | 1.01, 0.95 |
| power, 16k | 0.98, 1.44 | 6.47, 6.72 * | 0.98, 1.02 | 1.03, 1.08 |
| sin, 16k | 1.00, 1.16 | 0.99, 1.02 | 1.01, 1.01 | 1.07, 1.08 * |
| stencil, 256 by 256 | 1.01, 1.31 | 1.00, 1.00 | 0.95, 0.96 | 1.02, 1.01 |

OpenBLAS and NumPy are too dear to pin by default, and each has one switch for all its kernels. libm needs no pin between
AVX2 and AVX-512: it gave the same bits. So processors are kept apart, and what is pinned is the *setting*: every machine gets
the cluster's kernel variables in place of its host's. That costs nothing, and `pool.kernels` still gives the full pin to an
operator who prefers one pool.

## Whose setting

| option | why, or why not |
| --- | --- |
| Each host's own, kept apart by fingerprint | A job that happens to start on the forced host gets another answer, and the pool splits for no reason. |
| None: clear the variables everywhere | `ebbtide.run` would then have to undo them after NumPy has loaded. This OpenBLAS exports its initialiser, but NumPy has no such call, and a subprocess is no use for debugging. It would also change, on upgrade, the arithmetic of an operator who had set them on purpose. |
| The submitter's, as `mpiexec` does | Each machine would need a fingerprint, and a preloaded NumPy, for every setting in use. |
| **The shell that starts the cluster** | `ebbtide.run` in that shell agrees with the cluster, however early NumPy was imported. |

Not built: a host with AVX-512 could step down to serve a job that began on AVX2. It needs the same second NumPy.

## The fingerprint

It has both names and probes, since each misses something. The 512-wide product and the dot product above had equal bits under
both OpenBLAS kernels, which we had not expected, so one lucky probe proves little; ours use many rows and two precisions.
And taking FMA from libm changes no name that any library reports. Measuring takes 33 to 54 ms of an agent's start.

## Looking for a match

A cloud cannot be asked for a fingerprint, so the only search is to buy and see. We first planned one search for each
arithmetic. But a job that needs more like machines than exist would then stop every smaller job from buying, so each job has its
own. Three loops had to be closed, and each has a test:

- A running job's wish comes and goes, and would start a new search each time.
- A job too large for any one kind is offered a machine, cannot use it, lets it go, and takes the next as progress.
- Unlike machines fill the quota, so that no round ever ends.

In simulation, a one-machine job with no match buys 24 machines over 23 hours, and then no more. A pool of one arithmetic skips
all of this: `desk-faults` and `drought` simulate to the same bills and moves as before.

## Libraries that a job never uses

Installing Numba on the machines changed their fingerprint, and stranded a suspended job that never imported it. Dropping the
optional libraries from the fingerprint would let an upgraded SciPy change an answer. Comparing only the loaded ones at all times
would put a running job on machines that differ in a library that it may import in its next step. So the workers of one attempt
stay exactly alike, and only a job without workers may change to machines that differ in libraries that it has not used.

Each manifest lists the *unused* libraries, so an older checkpoint, which lists none, is bound as before. A failed import counts as
a use, since a job that falls back on NumPy computes differently once the library is there. The list travels with a moving block
and from each checkpoint to the next, because the worker or attempt that did the import may be gone. Not covered: what a child
process imports, and a running job, which cannot grow onto the changed machines until it is suspended and resumed.

## Machines that are merely bad

Recovery claimed a job's old slots before it looked at the machines to avoid, and the list of those was ignored for `fixed`
jobs, at a full quota, and when it held more than two. Now such slots are a last resort in the index of free slots itself, so no
path can overlook them. Waiting for a replacement is kept for one machine that has failed a job three times. A job that crashes
by itself looks the same at first, and so pays for one boot before it fails.
