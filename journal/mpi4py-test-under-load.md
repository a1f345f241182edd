# Why the test of mpi4py's suite is slow under load

`tests/programs/test_mpi4py_suite.py` passed its limit of 300 s once, on a host with a load above 100. The suspects were recent changes to seeks, signals,
`MPI_Win_sync` and the fence. The evidence points to load, and to none of them. All runs had three CPUs, and a load that varied.

| run | b21e84fa | now |
| --- | --- | --- |
| Undisturbed, side by side, at a tenth of a CPU for each rank: rank 0's CPU time (one run) | 3.6 s | 4.3 s |
| Disturbed, side by side, under the same load: progress after 213 s, when both were stopped | 60 checkpoints, 35 rollbacks | 60 checkpoints, 38 rollbacks |
| Disturbed, to the end, under unlike loads | 57, 59 and 171 s | 71, 97 and 183 s |

No run stalled. The test disturbs every 0.1 s of wall time, and each move or restore costs CPU time. So under load the job gets less done between two
disturbances, and each of them also takes longer. `ebbtide check` scales or eases its gaps, and does not grow in this way.

In a fresh checkout the test also downloaded mpi4py's source, which takes 10 s on free CPUs and took 49 s under load. `make` now does that beforehand.
The test's limit, gap and modules are as they were, so an overloaded host can still make it time out.
