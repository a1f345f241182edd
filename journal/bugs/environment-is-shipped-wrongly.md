# A shipped environment took too much, missed a folder, and had no way out

Status: fixed

**Found by** an independent tester (a model), who compared jobs with `mpiexec` in real environments.

| It showed as | Cause | Fix |
| --- | --- | --- |
| A keyring in `~/.local/share` went to the store and the hosts. | A virtual environment brought the whole prefix of its Python. | It brings that Python's `bin`, `lib` and `include`. Each is a root of its own, so the rest of the prefix is the machine's, and not silently absent. A conda environment still goes whole. |
| A table in a virtual environment's `envs` was missing, and the job gave 6 for 42. | Conda's own `envs` and `pkgs` were left out of every environment. | Only where there is a `conda-meta`. |
| `ENV/../tables`, and a relative link out of the environment, found nothing: 6 for 42 again. | The host's copy lies below folders that hold nothing else. | At the top of an environment, `..` goes on from the place of its link in the job's copy. |

**Cost.** One `readlink` for each `..` within an environment. A repeat of a submission that 0.6.0 made with a virtual environment counts as a different job.

**Test.** `test_a_way_out_of_it_leads_where_it_does_from_its_usual_path` and the test after it, in `tests/live/test_environments.py`.
