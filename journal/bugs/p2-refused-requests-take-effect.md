# A refused request took effect later

Status: fixed

**Found by** independent testers (models). A refused `limits`, `pool` or `delete` was carried out when its key came again. A refused `scale`
left its pin. A repeated drain was refused, and its key could drain another machine. `resume --all` ran a job that its owner had suspended
after `down`. `down` stopped a job that came during its wait without saving it.

**Cause.** Each command recorded its own key, and only some refusals. The pin was set when a request was queued, and nothing took it back.

**Fix.** `Commands._once` records every outcome but a 503. Refused submissions are not recorded, since users retry them after making room.
The record holds the answer for when the job or machine is gone. A job keeps its last granted pin, which returns at a refusal. A request
replaces a shutdown as the cause of a suspension. `down` repeats its teardown until no job has workers, and hurries only the jobs that it
names.

**Cost.** A refusal is a write. A key now takes up to about 1 KiB, and each submission has one for 7 days. A request id that was refused
cannot be used for a corrected request.

**Test.** `tests/control/test_requests.py` and `tests/live/test_late_jobs.py`. `tests/upgrade` repeats submissions of 0.2.0, which had been
mended before.

**A later case.** An independent tester (a model) repeated a cancel after its job's deletion, and got `suspending` for `cancelled`. The record holds the
status from when the request was carried out, but the API waits for the job to stop before it answers. The kept answer is now rewritten when the job ends. Keeping `cancelled`
from the start would be wrong for a job that completes meanwhile. The test is in `tests/control/test_commands.py`.

**Another.** A check under load (a model) repeated a request that had been refused for lack of a share, after the owner had shared the job, and it took effect.
Before any command ran, the search of the archive looked the job up with the route's right, and so refused outside the one place that records a refusal.
That search now needs only the right to see the job, and refuses nothing. The test in `tests/control/test_rights.py` takes its routes from the table, so it tries new ones too.
