# `--accept-loss` erased jobs that it had recovered, missed others, or could not start

Status: fixed

**Found by** an independent tester (a model).

| how it showed | cause | fix |
| --- | --- | --- |
| Under `retain_s`, recovered jobs were deleted at once. | The times with no controller were kept only in the lost records. | A leader that finds no clock on record counts ages from its own start. A time within a gap, as after a restore, counts from the gap's end. |
| A job that had ended just before `down` was not listed, and nor was any suspended job. | Only archiving, some seconds after an end, put a job's records in the checkpoint store. | A suspended job's records are stored within seconds, and a stopping controller stores those of ended jobs. The rebuild brings both back, and a warning names every other folder. |
| With all three etcd disks empty, no member started. | Each remembered having served, and tried to join a cluster that was gone. | With no log on any disk, and all three heard, the members found a new cluster. |
| A leader that stopped before its rebuild was recorded forgot the acceptance. | It was kept in memory. | It is in the archive's record. |

A job that was running when the records were lost is only named.

**Tests.** `tests/control/test_lost_catalogue.py`; `test_after_the_loss_of_the_records_each_job_comes_back_or_is_named` in `tests/cluster/test_own_stores.py`;
`test_the_loss_of_all_three_disks_can_be_accepted` in `tests/store/test_etcd_members.py`.

**Cost.** It was not measured, beyond any figures above.
