# `result --files` overwrites the file behind a link that the job has replaced

Status: partly fixed

**Found by** an independent tester (a model). A case had `state -> ../base/state`, or a hard link, and the program replaced `state` by a rename. `result JOB --files .` then overwrote `../base/state`.

**Cause.** Files were fetched as `--save` writes them, through links.

**Fix.** The link itself is replaced, by a file that is open to the same users.

**Cost.** If a job has written in place to a file with several hard links, the fetch changes only the name that it used. Two more system calls for each file.

**Still open.** A link to a folder is followed, even if the program has put a folder of its own there. Replacing or refusing such links would break a fetch into a folder whose `out` leads to a larger disk, so neither was built.

**Test.** `tests/programs/test_returns.py`. What is left is in `tests/known_issues/test_clients.py`.
