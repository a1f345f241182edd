# A random name in /tmp stops a job twice

Status: partly fixed

**How it shows.** A script runs `mktemp /tmp/solver.XXXXXX`. The job stops by name, and offers `ebbtide resume JOB --unsaved /tmp/solver.k2Xa9q`. After that command it draws another name, and stops again. No work is lost.

**Cause.** One call does not show which part of a name varies. A lock file is made with the same flags.

**Fixed part.** The first stop says to put `*` in place of the part that varies. [The second](printed-commands-fail-when-pasted.md) offers what the two names begin with.

**Still open.** The first command fails if it is pasted as it is.

| option | why it lost |
| --- | --- |
| Offer all of `/tmp` | Every other change there would then escape rollbacks unnoticed. |
| Replace the last six characters, or all after the last dot | A guess: `mktemp` takes three or more, Python takes eight, and both allow a suffix. For `/tmp/run.lock` it would open `/tmp/run.log` too. |

**Test.** `tests/known_issues/test_files.py::test_the_first_command_that_is_offered_for_a_random_name_covers_the_next_one`.
