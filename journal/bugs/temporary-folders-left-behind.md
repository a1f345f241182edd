# Folders were left in the host's temporary directory

Status: fixed

**Found by** a developer (a model), who saw hundreds after runs of the tests.

| what was left | cause | fix |
| --- | --- | --- |
| `ebb-*` | A task's supervisor and its agent were killed together, as by a power cut. | A link beside the task's folder names it, and the next agent or host of simulated machines removes it. |
| empty folders with names of eight characters | `ebbtide.run` left a block's folder if that held a `TemporaryDirectory`, which went only later. | It tries again at the process's exit. |
| such folders with files | Tests' jobs leave temporary files under `ebbtide.run`, which keeps them as a plain program would. | The tests have a temporary directory of their own. |

**Test.** `tests/ranks/test_temporary_folders.py`, and `test_a_new_agent_removes_the_temporary_folders_that_a_power_cut_has_left`.
