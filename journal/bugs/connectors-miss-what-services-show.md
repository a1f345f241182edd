# Connectors missed what their services showed

Status: fixed

**Found by** independent testers (models). A Slurm machine got no notice of a preemption if it had no time limit, or of a limit that was lowered. The reaper cancelled working machines after `folder` had changed, and a frozen one late. A shortage that EC2 reported after the launch led to no fallback. After a roster's restart, an idle host took the name of a working one. `up` replaced the roster's port in silence.

**Cause.** Each connector read only the usual sign of the event.

**Fix.**

- A machine with no end time asks for its `PreemptTime`. Slurm shows no end even then, so the grace time is taken to be two minutes.
- The leader's own listing gives notice of an end that is near, so a lowered limit is seen within `list_every_s`.
- Marks are looked for in each job's own working folder. A mark that a cleaner has removed is not covered by that, and was not tried.
- The reaper takes the age of a listing off its wait, and lists afresh while a machine is frozen. A suspension of 70 s may now end a machine, where it took 100 s.
- A machine that the cloud ends as it boots, or a second round of failed boots, advances the choice of zone and type.
- A host that runs a machine takes its name from an idle one.
- `up` compares the rosters' addresses too.

**Test.** `tests/cloud/test_connectors.py`

**Cost.** It was not measured, beyond any figures above.
