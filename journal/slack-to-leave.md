# Sharing cores only with the slack to leave them

The [bug](bugs/sharing-makes-a-job-late.md): shared cores can be far slower than the model forecasts, and the policy staked time that a job did not have.

## Options

The made-up jobs are those of `tests/autoscale/test_dear_sharing.py`: 42 mixes of overhead and of waits on shared cores, half of them for jobs that can be widened. Whole cores always take a boot to come back.
A job counts as late if it is over 1.10 at any time at which `fixed` is not. Bills are simulated machine-minutes, and `desk` moves by several percent with any change.

| rule | late, of 42 | worst waits | `desk` | `scalable:10` |
| --- | --- | --- | --- | --- |
| Before | 19 | 50% | 273 | 1,594 |
| Every job earns the slack for 0.35 more load than forecast | 7 | 50% | 293 | 1,609 |
| Only jobs that widening does not speed up, for cores 1.4 times slower | 5 | 40% | 285 | 1,608 |
| The same, with waits averaged over 26 s and not 60 | 4 | 40% | 285 | 1,612 |
| **The same, and a job that keeps its cores busy counts as one that cannot be sped up** | not counted | | 291 | 1,607 |

The second rule kept a job with 8% of overhead on whole cores for good, where widening it halves its bill. That is near to turning scaling off, so it lost.
Under the fourth, six perfectly parallel jobs all widened at once, were crowded out, and cost 243 against 236 under `fixed`. More workers are no faster without more cores, which the last rule knows: they then cost 236, 241 and 236 with three seeds.

Other bills, before and under the last rule: `desk-faults` 270 and 290, `short:10` 122 and 130, `capped:10` 747 and 748, `mixed:10` 1,135 and 1,146, `cliffs:10` 657 and 671.

## Real compute

The program of the bug, on two simulated machines with two cores of their own each, at `speed` 10, with boots of 80 to 90 s. The four ran in turn, three times, on four cores of a VM whose others were overloaded.

| seconds | first | second | third | machine-minutes |
| --- | --- | --- | --- | --- |
| `adaptive` before | 172, late | 166, late | 157 | 62, 60, 56 |
| `adaptive` now | 156 | 160 | 139 | 56, 58, 50 |
| `fixed` | 155 | 159 | 171, late | 56, 58, 70 |
| `mpiexec` | 149 | 141 | 161 | |

"Late" is Ebbtide's verdict. The host's speed wandered by a tenth, and the VM stood still at about the time of the third run of `fixed`. So only the first two rounds compare well, and the second is 1.13 times `mpiexec` even under `fixed`.

The job never earned the slack to share under the new rule. Nor did it in one run of 461 s, which was late, at 1.11, by overhead on whole cores. So the way back from shared cores has been shown only with made-up timings.
