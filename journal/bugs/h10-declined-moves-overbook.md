# Claims and memory were overbooked after a declined move

Status: partly fixed

**Found by** the seeded simulation (`--sharing`, seeds 8756684 and 4773730) and the pool's fuzzer (seed 1476).

**Cause.** A handoff was counted as done from when it was ordered. So a claim rose with a move, or into cores that another job was leaving,
and workers were placed there. Memory was inferred from a claim, which can fall.

**Fix.** [Claims and memory](../allocator-by-claims.md#claims-and-declined-moves) were mended first. Now each machine also counts the cores
that jobs are leaving, and no worker is started, added or moved into them.

**Still open.** A swap between two full machines is two handoffs, and if one is declined a machine is overbooked. Its jobs are now moved at
once, even with no slack. We tried holding swaps to the same rule. Full machines then cannot trade workers, so jobs stay crowded:

| simulated machine-minutes (worst stretch) | before | all but swaps | swaps too |
| --- | --- | --- | --- |
| `desk`, three seeds | 256 (1.012) | 257 (1.011) | 263 (1.008) |
| `desk` on machines of 4 cores, two seeds | 1,091 (1.038) | 1,109 (1.044) | 1,235 (1.087) |
| 40 jobs of `fleet` | 892 (1.001) | 893 (1.005) | 912 (1.004) |

Jobs lost more time to that than to a rare overbooking, so we kept the middle column, which came to 257, 1,096 and 894 once finished.
A whole fix needs two coordinators to switch together.

**Tests.** The three seeds are in `tests/sim/test_seeds.py` and `tests/scheduler/test_sharing.py`. Since a seed's meaning shifts, the latter
also has a test for each cause. The open part is in `tests/known_issues/test_pool.py`.
