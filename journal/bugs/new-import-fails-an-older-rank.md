# A Python job that 0.6.0 had suspended failed when it first looked at `ebbtide.run`

Status: fixed

**Found by** the upgrade's test, before any release had it. The job resumed, and failed in `result` with "cannot import name 'is_main_block'".

**Cause.** A suspended rank keeps the modules that it has loaded, and loads the others from the new install. `rank/in_place.py` had begun to import the new check of main blocks, which needs a new function of a module that the rank had already.

**Fix.** That check is imported only when a run begins.

**Test.** The cases for 91f67ddf in `tests/upgrade/test_saved_ranks.py`.
