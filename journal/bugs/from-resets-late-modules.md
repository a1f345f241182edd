# `--from` reset the variables of a module that a hook had imported

Status: fixed

**Found by** a developer (a model), while trying small packages on a cluster.

**How it showed.** A step imported a module and appended to a list in it. In a job submitted `--from` that one the list was empty, with no warning.
If the module had an enum, the job failed.

**Cause.** The restorer copied the table of the build's paths before it imported those modules, so it found none of their objects.

**Fix.** It copies the table afterwards.

**Test.** `test_a_job_takes_from_another_the_variables_of_a_module_that_a_step_has_imported` in `tests/ranks/test_small_packages.py`.
