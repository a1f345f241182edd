# SIGUSR1 killed `run`, and left its job running

Status: fixed

**Found by** an independent tester (a model). Batch systems send it as a warning. The command died without a word, no file came back, and the job was billed on.

**Cause.** Only SIGINT, SIGTERM, SIGHUP and SIGQUIT were handled.

**Fix.** SIGUSR1 and SIGUSR2 do what SIGTERM does: the job saves and is cancelled, and its files come back. Unlike `mpiexec`, `run` passes no signal on to the program.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/programs/test_run.py`.
