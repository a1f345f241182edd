# What the fixes to messages and files cost

Each fix was kept, whatever it cost. The runs alternated between ed243df4 and 74cb94d1, on four cores of an otherwise idle AMD EPYC virtual machine. Cells give all three runs, in microseconds.

**Messages:** one way between two ranks, in a ping-pong of `MPI_Send` and `MPI_Recv` under `python -m tests.fabric.harness`. The long messages' times vary too much to give a ratio.

| | before | after |
| --- | --- | --- |
| MPICH, 8 bytes | 0.84, 1.00, 1.35 | 0.92, 0.97, 0.91 |
| MPICH, 1 MiB | 50, 194, 210 | 58, 52, 49 |
| Open MPI, 8 bytes | 0.84, 0.86, 0.90 | 1.14, 1.15, 1.32 |
| Open MPI, 1 MiB | 53, 81, 201 | 115, 137, 243 |

An independent tester (a model) saw one of MPICH's tests of one-sided calls, `manyget`, take five times as long under Open MPI. That was one run, before fragments grew to 64 KiB.

**Files:** a Python job's median call, by `python -m tests.directory.call_costs`, with a listing and an outside append added.

| | private, before | after | shared, before | after |
| --- | --- | --- | --- | --- |
| append | 147, 228, 214 | 160, 161, 157 | 118, 163, 120 | 140, 139, 142 |
| append outside the directory | 373, 630, 363 | 611, 361, 361 | 365, 369, 369 | 364, 367, 382 |
| `stat` | 222, 158, 150 | 167, 167, 166 | 2, 2, 2 | **155, 154, 160** |
| read a small file | 525, 477, 334 | 414, 403, 407 | 21, 21, 20 | **394, 690, 405** |
| list a folder | 417, 415, 405 | 1217, 728, 688 | 7, 7, 11 | **691, 665, 708** |
| new file | 889, 1169, 834 | 1148, 1134, 1107 | 710, 734, 723 | 1129, 1122, 1152 |
| remove | 219, 309, 212 | 433, 434, 437 | 177, 238, 180 | 401, 410, 402 |

A Python job that has switched to shared mode now has its reads traced, so that a race for a scratch file is seen. The costs of spooled output, of restores and of a program's paths were not measured.

**Hearing every write's result, and reserving names in private mode:** the same calls, with runs alternating between abf83d32 and c7b1202d on 32 idle cores. Each figure is from the second of a run's three jobs.

| | private, before | after | shared, before | after |
| --- | --- | --- | --- | --- |
| append | 167, 158, 245 | 217, 214, 318 | 145, 145, 147 | 190, 190, 197 |
| a new missing name | 569, 597, 708 | 1102, 972, 1068 | 184, 196, 186 | 184, 186, 194 |
| new file | 1167, 1130, 1141 | 1364, 1312, 1429 | 1338, 1387, 1368 | 1468, 1511, 1530 |
| write 8 MiB and rename it | 4433, 4020, 4171 | 8979, 4104, 4347 | 5340, 5066, 5112 | 5494, 6799, 5516 |

**Noticing a cleaner below a renamed folder, and counting every timeout:** runs alternating between 637d5ffb and f5bd3e70 on 32 idle cores. Files are from the last of a run's three jobs, and messages from `python -m benchmarks.messages --runs 1`.

| | before | after |
| --- | --- | --- |
| new file, private | 1377, 1771, 1367 | 1481, 1451, 1488 |
| remove, private | 550, 587, 449 | 545, 535, 681 |
| new file, shared | 1511, 1490, 1557 | 1813, 1675, 1592 |
| remove, shared | 420, 418, 422 | 648, 514, 505 |
| append, shared | 187, 189, 187 | 191, 241, 190 |
| MPICH, 8 bytes | 0.37, 0.74, 0.86 | 0.61, 0.52, 0.57 |
| allreduce of 4 ranks | 2.5, 3.1, 3.1 | 3.0, 3.3, 2.8 |
