# A job's whole cores are pooled

## The problem

A worker with a whole core pinned its ranks there, as `mpiexec` does. So a job ran at the pace of its slowest core and its hottest tiles, while its other
cores stood idle: `burner` left 2.7 of 8 idle with ranks queued on the rest. [An earlier trial](cold-caches.md#floating-beats-pinning) had found floating faster.
A job that ends sooner on the same machine is billed less, and no neighbour can make it late.

## Method

The fleet's solvers ran alone on eight CPUs of a busy 32-core Intel VM, with their loads held still and their iterations halved. One run changed between the two ways in
shuffled windows of 4 to 7 s. No answers were checked in these timings. Cells are seconds an iteration.

| solver | computing between two waits, ms | pinned | pooled | windows of each |
| --- | --- | --- | --- | --- |
| `burner` | 20 | 1.49 | 1.01 to 1.38, by the slice (floating on a claim of 8) | 1 |
| `shield` | 60 | 1.53 | 1.36 | 3 |
| `antenna` | 4 | 1.33 | 1.17 | 5 |
| `seismic` | 4 | 0.95; 1.05 | 1.02; 1.07 | 3; 5 |
| `groundwater` | 0.5 | 1.48 | 1.65 | 3 |

The second column is estimated from the solvers' steps. On a quiet AMD VM, whose slowest core was 25 to 30% behind the mean, pooling took `seismic` from 1.06 to 0.70-0.81 of its time with one block a core,
and `antenna` from 1.04 to 0.83-0.93. It gained `groundwater` nothing, and `krylov`, which computes for 0.1 ms, took 1.7 times as long.

## The choice

- A worker pools its core if it has several ranks, and they compute for over 1 ms between waits. It decides anew at each iteration. Talkative blocks now [roam](roaming-blocks.md) instead.
- A worker with one rank stays pinned, and out of the pool. Its rank polls for 20 ms, and could not leave if others were sent to its core.
- Pooled ranks poll for 0.3 ms, since the kernel sends no work to a CPU that polls. From 0.012 to 1 ms made little difference, and 20 ms undid the gain.
- The workers still hold their cores in the table, so other jobs keep off. A worker looks four times a second for cores that have left the pool.
- The audit leaves pooled work out, as it does floating work: a hot worker's ranks now use more than its one core.

**A wrong guess:** we expected every solver to gain. With short spells, 0.9 cores stood idle while ranks were queued, which is more than pinning lost.
