# `--from` refuses a job of 0.2.0 or 0.3.0 that wrote no file

Status: fixed

**Found by** two independent testers (models). The refusal said that the job "has files that cannot be given to processes, such as .".

**Cause.** Those releases kept no record of a job's files. `with_older_files` lists "." for any that may have been written, and `copy_states` took it for a file's name.

**Fix.** The refusal now gives the true reason: there is no full record of whether the job wrote files. It still names `--variables new`, with which the job is accepted.

**What was rejected.** Passing over ".", as both testers proposed. The checkpoint of a job that kept a tally in a file looks the same as that of one that wrote nothing, so the new job would silently go on without the tally.

Stopping the new job at its first use of a missing file, as 0.5.0 did, was considered and not built: a job that first asks whether its tally exists would never open it.

**The rule.** `--from` needs `--variables new` for [any job that 0.5.0 or earlier saved](job-of-0-5-0-resumes-with-its-error.md), since none of those checkpoints shows whether its states are all that the job had.
So the refusal is right, whether or not the job wrote a file.

**Test.** `tests/data/test_origin.py`.
