# Failed restores brought back an outside file that the job had removed

Status: fixed

**Found by** an independent tester (a model). An input was away, so the job tried its older checkpoint, and turned back to the newer. It later completed with a file that it had removed between the two.

**Cause.** A checkpoint left out a file that the job had both made and removed, as a temporary one. So the job seemed to have changed nothing outside, and nothing checked that the file was still gone.

**Fix.** Such a file is listed as absent for as long as a checkpoint that has it is kept.

The same tester then found three more wrong answers from names that checkpoints had forgotten:

- A job removed a file on one host, and later found its old version on another.
- Lines that were rolled back stayed on a paused host's disk. The job saved elsewhere before it came to that log again, and later returned there.
- A block moved away and back. Its first worker gave no new notice of a scratch name that the other had dropped, so a lost machine left doubled lines.

So only a name that one worker has both made and removed may be dropped. One that has come with a moving rank, a checkpoint or an earlier attempt's notice is listed for good.

**Cost.** Each move and rollback adds the scratch names that were used since the last save to all later checkpoints.

**Test.** `test_a_removed_file_is_named_if_a_visit_to_the_older_checkpoint_has_brought_it_back`, `test_a_version_that_the_job_has_left_on_another_host_is_named_when_it_returns` and
`test_a_scratch_name_is_still_watched_once_its_rank_has_moved_away_and_back` in `tests/directory/test_others_data.py`.
