# Release 0.4.0 on a quiet machine

Release 0.4.0 had been timed only on busy hosts, where a resize of 120 workers lost up to 1.1 s. That could have been the host or the code. These runs
are from fresh VMs of 32 AMD EPYC cores that ran nothing else. Two commits took turns, three runs each, with no warm-up. No run is left out.

## Resizes, iterations and memory

    python -m benchmarks.resize small large overhead --iterations 50 --quiet 3 --peer-runs 0
    python -m benchmarks.resize idle      # benchmarks.agent in 0.3.0

Milliseconds. Each figure is one run's median, of only one or two resizes; the worst single resize is in brackets. MPI was not run again.

| measure | 0.3.0 (4697f7e) | 0.4.0 (22861f8) |
| --- | --- | --- |
| 96 to 120, longest pause | 8.9, 34, 66 (70) | 50, 45, 75 (103) |
| 96 to 120, total | 122, 108, 177 (217) | 149, 144, 269 (293) |
| 120 to 96, longest pause | 7.1, 3.6, 0 (7.1) | 143, 134, 143 (163) |
| 120 to 96, total | 5.8, -1.6, 3.2 (5.8) | 246, 159, 207 (287) |
| of which before the first move | -7, -4, 1 | 99, 65, 130 |
| 8 to 16 with 1 GiB, longest pause | 8.6, 9.3, 5.5 (13) | 34, 43, 48 (55) |
| 8 to 16, total | 203, 184, 554 (554) | 66, 65, 100 (145) |
| 16 to 8 with 1 GiB, longest pause | 32, 43, 36 (43) | 25, 34, 33 (38) |
| 16 to 8, total | 47, 51, 98 (98) | 125, 112, 120 (149) |
| of which before the first move | -1, -9, 42 | 69, 60, 64 |
| an iteration's overhead, 120 workers | 21.3, 20.8, 21.3 | 12.4, 11.9, 12.9 |
| the same with a checkpoint's copy, 96 or 120 workers | 27, 30, 32 | 138, 148, 147 |
| an idle worker, MiB | 9.3, 9.3, 9.2 | 10.7, 10.6, 10.6 |

So the busy host made the loss about four times as large, but part of it is the code. Shrinks lose more than they did, and much of that comes before the
first move, while the workers that stay build the arriving blocks. A growth with 1 GiB pauses for longer but loses less in all. Ordinary iterations are cheaper.

An iteration with a checkpoint's copy of 960 small blocks costs about five times what it did. That is as much as the longest pause of 120 to 96, and with
`--quiet 3` a copy can fall beside a resize, so that row may partly measure copies. These runs do not separate the two.

## The simulator's speed

The target is 15 minutes for eight hours of 400 jobs. `swings` is smaller than that: its 800 jobs add up to 1,080 hours at fixed size and 3.8 million
iterations, with about 300 jobs at once for under three hours. This workload has 400 jobs of eight hours each, and 8.7 million iterations:

```python
import dataclasses
from pathlib import Path

import msgspec

from ebbtide.lab.workload.generate import FAMILIES, generate

FAMILIES["long"] = dataclasses.replace(FAMILIES["mixed"], length_s=(28800, 28800))
Path("long.json").write_bytes(msgspec.json.encode(generate("long", 1, 400)))
```

One run of `ebbtide simulate long.json` at e65b833 was stopped after 890 s, so there is no bill and no verdict from the yardstick. **The target is missed.**

| wall time | 4m18s | 8m25s | 12m37s | 14m47s |
| --- | --- | --- | --- | --- |
| simulated time | 1h14m | 2h32m | 3h56m | 4h42m |

At that pace the whole takes about 26 minutes, which is [what 8 cores gave](simulating-shared-cores.md#against-its-targets) on another workload of this size.
It kept only 3.8 cores busy, with 16 processes for the jobs, so more cores will not help. The main process, with 770 s of CPU time, seems to set the pace.

## Real solvers, before and after the packages were reorganised

    python -m benchmarks.solvers krylov stencil --seconds 4 --runs 1

Seconds an iteration, over three to seven iterations a run.

| solver | blocks a worker | before (608ed4d) | after (e65b833) |
| --- | --- | --- | --- |
| `krylov` | MPI | 0.80, 0.65, 0.61 | 0.64, 0.61, 0.56 |
| | 1 | 0.86, 0.67, 0.71 | 0.87, 0.65, 0.74 |
| | 8 | 1.67, 1.25, 1.64 | 1.47, 1.33, 1.40 |
| `stencil` | MPI | 1.59, 1.39, 1.70 | 1.47, 1.42, 1.41 |
| | 1 | 1.49, 1.43, 1.65 | 1.32, 1.38, 1.49 |
| | 8 | 1.34, 1.26, 1.54 | 1.12, 1.19, 1.26 |

No median is above the earlier range. MPI's own time, whose code did not change, moved by up to 30% between runs, so these short runs would miss a change of 10%.
