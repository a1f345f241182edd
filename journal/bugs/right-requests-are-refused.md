# Some right jobs and requests are refused, or fail with a false cause

Status: open

**Found by** an independent tester (a model). Each part takes only plain use.

| how it shows | cause | proposed fix |
| --- | --- | --- |
| A job that is fed by `yes` is cancelled after 1 GiB, though it reads two lines. | `_forward` in `cli/standard_input.py` has no back pressure. | Read only a little ahead, and cut the input at the limit. |
| `--files-from` a job of b21e84fa says that the user has changed a file which only that job has changed. | `_is_known_to` takes an older entry, which lacks its shipped version, for a third one. | Read that version from the job's bundle. |
| A repeated `--submission-id` is refused once its environment has gained a `__pycache__`. | An environment's digest covers caches and times. | Leave them out of the comparison, as for the job's folder. |
| For a mistyped name, `Client.run` and `submit` raise `JobError` or `ConfigError`, and `save_files` can raise `OSError`. The manual promises `ClientError`. | Nothing translates them. | Translate them in `Client`. |

Two more are admitted. A rank that was suspended before an upgrade [cannot use `ebbtide.Client` or `ebbtide.run`](older-rank-imports-newer-modules.md), and a program
[whose threads read and write one descriptor at once](writes-at-once-are-lost.md) is stopped.

**Test.** Expected to fail, in `tests/known_issues/test_refused_jobs.py`. The older rank is a process that only looks like one, and it tries only the client.
