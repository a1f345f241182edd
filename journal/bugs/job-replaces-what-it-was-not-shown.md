# A job replaced the user's environment or repository, which it had not been shown

Status: fixed

**Found by** an independent tester (a model). With `--environment .venv`, a job that copied its folder away and back, or ran `chgrp -R`, turned the user's `.venv` into a dangling link. A link that a job made into its environment came back dangling too.
And a job that ran `git init; git commit` replaced the user's branch with its own. All ended with status 0.

**Cause.** A link stands for the environment in the job's tree. Once a rank had touched it, it was a result like any other, and its text was a path that only ranks have.
A repository has no placeholder, so the job made its own, and the sync merged the two file by file.

**Fix.** A sync passes over the link that stands for an environment, and gives other links into it their usual paths. A job stops by name before it makes a folder that its user has and that was not shipped; tools' caches are exempt.
Bringing the job's repository back beside the user's would have kept both, but the job would still have computed without the history that `mpiexec` shows it.

**Cost.** A script that makes its own `.venv` on every run now stops from the second run on, until that folder is included or moved away.

**Test.** The last two tests of `tests/live/test_environments.py`.
