# Fixed jobs that took turns seemed to save a boot each

Status: fixed

**Found by** a model that tried fair share from the manual. Thirteen `fixed` jobs took turns on one machine. `cost` gave 17.00 machine-minutes against 21.28 at fixed size: a saving of 20%.

**Cause.** The bill at fixed size has a boot and a started minute for each job that waited for a boot. Any wait of half a boot or more was taken for that, also one in the queue or for `--after`.

**Fix.** A job's record says whether all its first machines had been up for over 5 s, and then no boot is counted. A start that the controller delays for longer makes the saving look smaller, not larger. Jobs that started before keep the old rule.

**Test.** `tests/control/test_views.py::test_jobs_at_fixed_size_that_take_turns_on_one_machine_save_no_boots`, where the bill of 9 minutes stood against 12.
