# A script's solver was skipped, or ran on the login host, with status 0

Status: open

**Found by** four independent testers (models). After `module load`, an `mpirun` behind `timeout`, `env` or `exec`, or in a script of `/bin/sh`, was the real one. So was any in a Snakemake rule that activated an environment.
A script that submitted `$0` skipped its solver in every later leg. With a temporary folder that was mounted noexec, no job ran. `kill $!` missed a background launcher, and ranks lacked exported functions such as `module`.

**Cause.** Launchers were shell functions, which Ebbtide wrote into the first line of the script's copy, in front of scripts of `/bin/sh` in a temporary folder. A workflow had only `PATH`.

**Fix.** [A preloaded library knows a launcher by its name as it starts](../how-a-batch-starts-and-stops.md#finding-the-launchers). The copy has the user's own text, and no shell stands between script and launcher.
A launcher that is called by its path, or as `mpiexec.hydra`, is named in the batch's error file.

**What remains.** If a static program starts a launcher that is itself a script, as Intel's `mpirun` is, and that comes first on `PATH`, neither loads the library under the launcher's name.
The launcher then runs on the host. It is named only if it goes on to start another, such as `mpiexec.hydra`.

**Cost.** See the design's entry.

**Tests.** `tests/cli/test_batch_launchers.py`, and `test_a_workflow_gets_the_same_launchers_on_its_path`. What remains: `test_a_static_program_does_not_reach_a_launcher_that_is_a_script` in `tests/known_issues/test_scripts_and_output.py`.
