# A stop named one of the tracer's own notes

Status: fixed

**Found by** an independent tester (a model). With no shared folder, a program's stop named `.ebbtide-missed-removed-…` in place of the user's file.

**Cause.** The tracer keeps its notes as links in the job's tree. Two ranks that removed the same name made the same note, which counted as a need of each other's file.

**Fix.** Those links are not noted as uses. The user's own name still is. That adds no work.

**Test.** `test_the_tracers_own_notes_are_no_need` in `tests/directory/test_private_mode.py`.
