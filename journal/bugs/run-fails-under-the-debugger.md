# `ebbtide.run` failed under `python -m pdb`

Status: fixed

**Found by** an independent tester (a model). A script that defines its job's class ended with an `AttributeError` for `__spec__`, in the last release too.

**Cause.** Python 3.11's debugger clears the main module's variables, and does not put that one back.

**Fix.** A missing `__spec__` counts as `None`, which is what a plain script has. It costs nothing.

**Test.** `test_a_script_runs_its_job_under_the_debugger` in `tests/rank/test_run.py`.
