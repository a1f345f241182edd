# Some figures of the bill are off

Status: partly fixed

**Found by** a model that read the journal, which admits each. Each has been reproduced.

| what is off | cause | what stands in the way |
| --- | --- | --- |
| A step of the wall clock between two leaders is charged, if the second cannot reach the cloud. | [No other clock spans the gap](../cluster-clock.md). | The leader would have to wait for the cloud before it serves. |
| Past 20,000 periods, a job's span is shown in its first period. | [The record is bounded](long-job-outgrows-its-record.md). | The split is no longer known. Totals hold. |
| Jobs of earlier releases keep a boot counted as saved, a verdict under `--speed`, or an uncharged minute. | Their records lack the facts. | No fix is possible. |
| A paused simulated cloud bills ended machines until it wakes. | [It sees the end only then](f6-audit-fails-sound-runs.md). | Its hosts report no times, and its own is paused with it. |

**Fix.** The bill's metric kept a minute that `cost` took back, when [a machine was dead](dead-machines-billed-until-noticed.md). It now counts a minute only once the machine has been heard in it, or has ended, so it trails `cost` by a report.

**Test.** `tests/control/test_billed_metric.py`; for the rest, `tests/known_issues/test_bills.py`.
