# Files come back otherwise than after `mpiexec`, and nothing is said

Status: open

**Found by** an independent tester (a model). Each time `run` exited with 0.

| How it showed | Cause | Now |
| --- | --- | --- |
| Two overlapping runs appended the same line to a file, and one line was dropped. | A changed file that equalled the job's was passed over. | It is named, like any file that has changed meanwhile. |
| The directory was renamed during the run. The files came to a new folder of the old name. | Missing folders are made. | That is named, and the status is 74. |
| `.ebbtideignore` listed `out/`, and the script began with `rm -rf out`. An earlier run's files stayed among the new ones. | The job had no `out` to remove. | The folder is named, but they stay, and the status is 0. |

The first mend only named the folder. The job's files looked the same as after `mkdir -p out`, so status 74 would have failed right jobs, and removing the files could have destroyed results.

**Rule.** Each ignored name is shipped as a placeholder. So the script's `rm` really removes something, the sync moves the user's file to `.ebbtide-kept`, and a read stops the job by name. A directory
that has been moved gets no files, and the status is 74. See [syncing](../syncing.md).

**Cost.** A link in the bundle and in each tree for every ignored file. A program that used to miss an ignored file, and did without it, now stops. Beyond 5,000 names, an ignored folder is the machine's own, and removing it stops the job or ends it with 74.

**Limit.** Credentials, repositories and environments have no placeholders, so `rm -rf .git` does nothing. Nor has anything ignored on a host that allows no tracing.

**Test.** `tests/programs/test_placeholders.py`.

**Open again.** An independent tester (a model) noted that a script which looks for `.git` goes on without it, and we reproduced that: `cat .git/HEAD || echo unknown` completes with the other answer. Placeholders for repositories and credentials would stop it by name, but also every tool that only tries them. The expected failure is in `tests/known_issues/test_other_answers.py`.

**A later attempt.** A job that would make `.git` now stops by name, so only looking remains. We traced `git describe` to see whether a stop at the first `open` would do, and spare tools that only `stat`.
It would not: where `.git` is missing, Git makes two `stat` calls and opens nothing. So the stop must come at a `stat`, and would end every job in a repository whose script or library merely notes a commit. That was not built.
