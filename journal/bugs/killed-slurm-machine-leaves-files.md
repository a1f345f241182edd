# A killed Slurm machine leaves its files on the node

Status: partly fixed

**Found by** [trials of the Slurm provider](../slurm.md). A suspended allocation that is cancelled gets only SIGKILL.

**How it shows.** The machine's folder stays in the node's `TMPDIR`, with its credentials and its jobs' scratch files. Only the cluster's user can read it.

**Fix.** The next machine of that user on that node removes the folders whose locks are free (`tests/cloud/test_slurm.py`).

**Still open.** If no machine comes there again, the folder stays until the site cleans `TMPDIR`, since nothing of Ebbtide's runs on the node after SIGKILL. No further fix was tried.

**Test.** `tests/known_issues/test_machines.py::test_a_slurm_machine_that_is_killed_leaves_no_files_on_its_node`.
