# A folder without its search bit failed an ordinary user's job for good

Status: open

**Found by** an independent tester (a model). A script ended with `chmod 644 *`, which included a folder. The job failed for want of permission, and again after `resume`.

**Cause.** A save opens each changed name by its path, and only root may pass such a folder.

**Fix.** A helper process in a user namespace opens those names, and hands the descriptors over. Lifting the mode for a moment would show to the job, and a process for each name would take about 30 ms.
Reading the code showed a worse case: the names in a folder that cannot be listed moved with a rename and got no records, so a restore would have lost them. That now fails the job by name.

**Cost.** None until a name is out of reach, and then one more process for that worker.

**Left.** A rename of a closed folder fails the job by name, since the journal must link each file in it. So does a closed folder on a host with no user namespaces.

**Test.** `tests/directory/test_closed_files.py`, and the expected failure in `tests/known_issues/test_files.py`.
