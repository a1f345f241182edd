# With `--speed`, a job of a few seconds gets a verdict

Status: open

**Found by** a tester (a model) who followed the manual on a busy host. At speed 10, a job of six real seconds was "late: 25.25 times", with a saving of -2425%.

**Cause.** [A job of under a minute gets no verdict](../saving-against-fixed-size.md#a-scheduler-that-packs), because a start takes seconds. That minute is on the cloud's clock,
and the start is not: at speed 20, three real seconds are enough.

| option | verdict |
| --- | --- |
| Count the minute in real time | Not built. The demo and the benchmarks quicken the clock so that a short job stands for a long one, and would no longer be told of late jobs. |
| Ask for ten real seconds as well | Not built. It needs a second threshold, and the speed beside each stored job's time. |
| Leave `--speed` out of the README's example | Done. A trivial program then shows no verdict, and the example took 46 s, most of it one boot. |

**Test.** `tests/known_issues/test_controller.py::test_a_job_of_a_real_second_gets_no_verdict_in_a_quickened_cloud`.
