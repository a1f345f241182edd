# A command that makes several requests can reach two jobs

Status: fixed

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `result NAME --array u --iterations 0:` wrote 52 arrays of one job and 748 of another, when the newer was deleted meanwhile. | Each request looked the name up. | It is looked up once. |
| A controller died after `delete NAME` had taken effect. The repeat deleted the older job of that name too. | The error named no job. | The name is looked up first. The error gives the id, says that the job may be gone, and says to repeat only by id. |
| `delete ID NAME`, which both meant the newest job, deleted the older one too. | Each name was looked up after the last deletion. | All are looked up first. |
| A controller died in `submit --array`. The `--submission-id` that the error advised doubled the earlier jobs. | It was one member's. | The error gives the array's. |

**Cost.** `result` makes one more request, and so does `delete` for each name.

**Test.** `tests/cli/test_passing_names.py`.
