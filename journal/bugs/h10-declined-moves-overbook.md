# Claims and memory were overbooked after a declined move

Status: fixed

**Found by** the seeded simulation (`--sharing`, seeds 8756684 and 4773730) and the pool's fuzzer (seed 1476).

**Cause.** A handoff was counted as done from when it was ordered. So a claim rose with a move, or into cores that another job was leaving,
and workers were placed there. Memory was inferred from a claim, which can fall.

**Fix.** [Claims and memory](../allocator-by-claims.md#claims-and-declined-moves) were mended first. Now each machine also counts the cores
that jobs are leaving, and no worker is started, added or moved into them.

**Swaps.** A swap between two full machines is two handoffs, and if one was declined a machine was overbooked. We first tried simply holding
swaps to the same rule. Full machines then cannot trade workers, so jobs stay crowded:

| simulated machine-minutes (worst stretch) | before | all but swaps | swaps too |
| --- | --- | --- | --- |
| `desk`, three seeds | 256 (1.012) | 257 (1.011) | 263 (1.008) |
| `desk` on machines of 4 cores, two seeds | 1,091 (1.038) | 1,109 (1.044) | 1,235 (1.087) |
| 40 jobs of `fleet` | 892 (1.001) | 893 (1.005) | 912 (1.004) |

We wrongly concluded that a fix needs two coordinators to switch together. It needs room. Swaps are now held to the rule, and for two
minutes after one has lacked room the pool keeps 6% more cores.

| simulated machine-minutes (worst stretch) | unsafe swaps | safe, no room | safe, a third machine relays | safe, 6% always | safe, 6% on demand |
| --- | --- | --- | --- | --- | --- |
| `desk`, three seeds | 257 (0.996) | 263 (0.997) | 261 (0.996) | 264 (0.967) | 264 (0.984) |
| `desk` on machines of 4 cores, three seeds | 1,099 (1.021) | 1,290 (1.080) | 1,240 (1.073) | 1,140 (1.001) | 1,148 (1.005) |
| 40 jobs of `fleet` | 958 (1.009) | 980 (1.011) | 972 (1.004) | 977 (0.990) | 989 (1.001) |
| 40 jobs of `stampede`, with a tenth of its capacity | 2,013 (1.010) | | | 2,045 (0.981) | 2,026 (1.009) |
| 40 jobs of `drought`, likewise | 2,447 (1.009) | | | 2,484 (0.997) | 2,461 (1.015) |

We kept the last column, since a steady pool then holds no more machines than before. **It costs** 0.6 to 4.5% of these bills.

**Tests.** The three seeds are in `tests/sim/test_seeds.py` and `tests/scheduler/test_sharing.py`. Since a seed's meaning shifts, the latter
also has a test for each cause. Swaps are in `tests/scheduler/test_quota.py`.
