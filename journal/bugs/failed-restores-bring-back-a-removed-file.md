# Failed restores brought back an outside file that the job had removed

Status: fixed

**Found by** an independent tester (a model). An input was away, so the job tried its older checkpoint, and turned back to the newer. It later completed with a file that it had removed between the two.

**Cause.** A checkpoint left out a file that the job had both made and removed, as a temporary one. So the job seemed to have changed nothing outside, and nothing checked that the file was still gone.

**Fix.** Such a file is listed as absent for as long as a checkpoint that has it is kept.

The same tester then found three more wrong answers from names that checkpoints had forgotten:

- A job removed a file on one host, and later found its old version on another.
- Lines that were rolled back stayed on a paused host's disk. The job saved elsewhere before it came to that log again, and later returned there.
- A block moved away and back. Its first worker gave no new notice of a scratch name that the other had dropped, so a lost machine left doubled lines.

So a name is listed for good once another host may have a version of it: it has been stale, or has a notice whose change no journal shows to be undone. And a worker gives a new notice when a rank returns.

A first version listed every name for good that had come with a move or a rollback. An independent tester (a model) saw it stop a right job, which resumed while another program held a lock that the job had once taken.

**Cost.** That stop remains for a job whose journal was lost with its machine while it used such a lock.

**Test.** `test_a_removed_file_is_named_if_a_visit_to_the_older_checkpoint_has_brought_it_back`, `test_a_version_that_the_job_has_left_on_another_host_is_named_when_it_returns` and
`test_a_scratch_name_is_still_watched_once_its_rank_has_moved_away_and_back` in `tests/directory/test_others_data.py`.
