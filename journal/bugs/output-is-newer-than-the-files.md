# `run > out` can end with lines that are newer than the files that come back

Status: fixed

**Found by** an independent tester (a model). A machine died just before Ctrl-C. The output had 129 lines, the file that came back had 87 rows, and nothing was said.
A later check under load found it worse: after `resume` and `attach >> out`, 38 lines were doubled.

**Cause.** When a job ended, a reader of saved output also got what was not saved, and what only a fast copy held. `run` wrote both as the program's own.

| option | verdict |
| --- | --- |
| Pass the lines on, with a remark | The first fix. The file still disagrees with the job's files, and a resumed job doubles the lines. |
| Hold them back | They may be all that explains a failure. |
| Skip as many lines after a resume | A resumed job may print other lines. |
| **Give them as Ebbtide's remarks, on standard error** | Chosen. The file has exactly what was saved, and nothing is hidden. |

**Fix.** `logs --saved` still gives those lines, and now marks where they begin. From that mark on, `run` and `attach` print each as `ebbtide: unsaved: ...`, and do not count it as delivered.
A program's own ending, and a job that [cannot be saved](unsavable-job-loses-its-work.md), store their files with their last lines, so those still reach the file.

**Test.** `test_lines_that_a_failed_job_has_not_saved_are_remarks_and_reach_a_pipe_once` in `tests/programs/test_attach.py`, and `tests/cli/test_splicer.py`.
