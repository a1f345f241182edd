# A new job took the files or the result of an earlier job with its id

Status: fixed

**Found by** independent testers (models). After `down --erase` a job with a used submission id was given the erased job's files, and after
a fault its result. Two clusters on one folder swapped answers. A deleted job on a host that had been cut off completed in the name of its
successor.

**Cause.** The id is a hash of the submission id, and was the job's only name: in the store, in its credentials and in its tasks. Waiting
for the old job to be gone cannot be made safe, since a cloud only promises to end a machine.

**Fix.** Each upload has a random name, which becomes its job's incarnation. Agents, tasks and the store know only `<id>.<incarnation>`, and
treat it as any other name, so none of them changed. The controller ignores what comes under another incarnation. Jobs of earlier releases
keep `jobs/<id>/`. Histories name the incarnation, so the audit now passes a reused id. A folder `jobs/<id>/<incarnation>/` would have kept
more tools working, but deleting an old job's `jobs/<id>/` would then delete another cluster's job.

**Cost.** Tools that look in the store must allow for the new folder name.

**Test.** `tests/control/test_incarnations.py`, and `test_a_deleted_jobs_id_makes_a_job_that_runs_undisturbed_and_passes_the_audit` in
`tests/live/test_saved_work.py`.

**Late writes.** What a cut-off job stored after its erasure, once its machine counted as gone, was never deleted. The job's folder is now
emptied again after 4 minutes, and an hour after the job's end. That costs a record until then, and two listings.
