# Failed restores brought back an outside file that the job had removed

Status: fixed

**Found by** an independent tester (a model). An input was away, so the job tried its older checkpoint, and turned back to the newer. It later completed with a file that it had removed between the two.

**Cause.** A checkpoint left out a file that the job had both made and removed, as a temporary one. So the job seemed to have changed nothing outside, and nothing checked that the file was still gone.

**Fix.** Such a file is listed as absent for as long as a checkpoint that has it is kept.

**Test.** `test_a_removed_file_is_named_if_a_visit_to_the_older_checkpoint_has_brought_it_back` in `tests/directory/test_others_data.py`.
