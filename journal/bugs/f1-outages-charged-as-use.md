# Outages were charged as time and cost, and jobs vanished from `cost`

Status: partly fixed

**Found by** independent testers (models). After 40 s with the whole cluster off, a job that had run for 2 s was suspended at its limit of
40. The bill grew for as long as a cluster was down. After `cost_period_s` was raised, a job had no line.

**Cause.** A new leader metered every recorded task and machine up to its own present. Jobs were metered by the setting, and the bill by its
records.

**Fix.** A leader records its clock every second while machines are billed. After a gap of 15 s or more, each meter stands at that time
(a job's [1 s later](new-run-time-falls-after-an-outage.md)). It goes on when the job or machine is heard from or listed. Otherwise it moves only to the time of an adopted checkpoint, or to the end that
the cloud states; a machine of which the cloud cannot say is given its lease of 90 s. The period of the bill is not closed meanwhile. Each
period records its end, and jobs are metered by the recorded periods. A job's time against its stretch still includes outages, as the manual
says.

A launch in doubt that was repeated after an outage was still billed for all of it, since the reply also names machines that have ended.
Such a machine now counts as unheard since its launch (`tests/scheduler/test_ledger.py`).

**Cost.** One small commit each second from an idle leader that holds machines.

**Test.** `tests/control/test_outages.py`, and `test_the_cloud_says_how_long_ago_a_machine_ended` in `tests/cloud/test_contract.py`.

**Left.** A job that dies in an outage is not charged for the time after its last checkpoint.
Its machines' ends do not tell,
since they idle for a while first.

**Limits.** EC2's end times were tried only against moto.

No fix of what is left was tried. `tests/known_issues/test_controller.py` shows it.
