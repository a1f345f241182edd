# Some figures of the bill are off

Status: open

**Found by** a model that read the journal, which admits each. The first four were reproduced in virtual time.

| what is off | cause | what stands in the way |
| --- | --- | --- |
| A step of the wall clock between two leaders is charged, if the second cannot reach the cloud. | [No other clock spans the gap](../cluster-clock.md). | The leader would have to wait for the cloud before it serves. |
| Past 20,000 periods, a job's span is shown in its first period. | [The record is bounded](long-job-outgrows-its-record.md). | The split is no longer known. Totals hold. |
| The bill's metric keeps a minute that `cost` takes back. | [The machine was dead](dead-machines-billed-until-noticed.md). | Prometheus takes a fall for a reset. The next billed minute makes it good. |
| Jobs of earlier releases keep a boot counted as saved, a verdict under `--speed`, or an uncharged minute. | Their records lack the facts. | No fix is possible. |
| A paused simulated cloud bills ended machines until it wakes. | [It sees the end only then](f6-audit-fails-sound-runs.md). | Its hosts report no times. This row is from reading `cloud/simulated/cloud.py`. |

**Test.** `tests/known_issues/test_bills.py`.
