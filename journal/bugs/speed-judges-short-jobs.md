# With `--speed`, a job of a few seconds got a verdict

Status: fixed

**Found by** a tester (a model) who followed the manual on a busy host. At speed 10, a job of six real seconds was "late: 25.25 times", with a saving of -2425%.

**Cause.** [A job of under a minute gets no verdict](../saving-against-fixed-size.md#a-scheduler-that-packs), because a start takes seconds. That minute is on the cloud's clock,
and the start is not: at speed 20, three real seconds are enough.

| option | verdict |
| --- | --- |
| Count the minute in real time | Kept, as `tuning.shortest_judged_s`. It was first rejected in the belief that the demo and replays would no longer name late jobs. They time jobs themselves; only three tests relied on it. |
| Ask for ten real seconds as well | Not built. At speed 10, `fixed` jobs of 10.4 real seconds were still "late: 1.33 times". |
| Leave `--speed` out of the README's example | Done earlier. The example then took 46 s, most of it one boot. |

An archived job stores whether it was too short, so its speed need not be kept. One that was archived before keeps its verdict.

**Test.** `tests/cli/test_lateness.py::test_a_job_of_a_real_second_gets_no_verdict_in_a_quickened_cloud`.
