# Another user's job or edit wrote anywhere in the home of whoever fetched it

Status: fixed

**Found by** an independent tester (a model). Bob's isolated job wrote `../.profile` and a setuid `../bin/tool` in its own copy. Alice ran a job `--files-from` his, and both arrived in her home.
With a share of `steer`, he also made a file at any path of hers by `put --as`.

**Cause.** A sync trusted a listing if the caller owned the job, whoever had made its entries.

**Fix.** The controller records that [a job has had somebody else's work](../whose-work-a-job-holds.md), and says so with each checkpoint. A sync then keeps that job within its directory and its `--own` folders (`client/sync/bounds.py`).
What it wrote outside comes to `_parent`, as from a stranger's job, with a line that names it. It removes nothing outside, moves no ignored file across that border, and sets no setuid or setgid bit on a file.

**Cost.** One more pass over the listing, for such jobs only.

**Test.** `test_another_persons_work_stays_within_the_folder_that_it_is_brought_to` in `tests/live/test_isolation.py`.
