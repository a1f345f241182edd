# A repository that a job inherits replaces the user's

Status: open

**Found by** an independent tester (a model), who tried to break [the stop for a job that makes a second repository](job-replaces-what-it-was-not-shown.md). Two ways were left, and both ended with status 0, with the user's files in `.ebbtide-kept`.
`git init --separate-git-dir` put a file in place of the user's `.git`. And a job `--files-from` one that had made a repository replaced the user's branch, with a line that said so.

**Cause.** Only `mkdir` and the rename of a folder were checked. A job's first tree is built with no such check.

**Fix.** A job also stops before it makes such a name as a link, or `.git` as a file.

**What remains.** The inherited repository or environment. A stop there would break a plain chain, whose first job clones or installs and has been fetched: the user's folder is then that job's own, and a bundle does not show whether it has changed since.
The bundle could carry a digest of each folder that it leaves out, so that only a changed one stops the job.

**Test.** The last test of `tests/live/test_environments.py`. The remainder is expected to fail, in `tests/known_issues/test_syncs.py`.
