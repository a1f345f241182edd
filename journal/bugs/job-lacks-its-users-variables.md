# A job had the machine's `CONDA_PREFIX`, another environment's program, no `TMPDIR` of its own, or no input

Status: fixed

**Found by** three independent testers (models). Each job completed with a wrong answer.

| What happened | Cause | Now |
| --- | --- | --- |
| A solver read the tables of the environment from which the cluster had been started. | `CONDA_PREFIX` counted as the machine's. | It goes with `PATH`, as do `VIRTUAL_ENV` and a program's `PYTHONHOME`. |
| `--environment B` ran A's solver, if B was on `PATH` behind A. | Any place on `PATH` passed for activation. | Its `bin` comes first, and its prefix is set. |
| After `export TMPDIR=$PWD/tmp`, a program missed what was staged there, and its own files there were lost. | `TMPDIR` was always the rank's own. | One that is among a program's shipped files is kept. For a Python job it is named, as is such a `HOME`. |
| `run --array ... < deck` gave its jobs no input. | Only `--help` said so. | Each job gets the file. A pipe that has data is refused. |

An array reads the file without moving its offset, and never reads a pipe. Otherwise `while read case; do ebbtide run --array ...; done < cases`, which has always worked, would end after its first case.

**Cost.** None in time. With a `TMPDIR` in its folder, a rank that listens on a socket there is not saved, and `status` says so.

**Tests.** `tests/cli/test_what_ranks_are_given.py`, and `test_a_temporary_folder_that_the_caller_has_put_in_the_jobs_own_is_the_ranks_too`.
