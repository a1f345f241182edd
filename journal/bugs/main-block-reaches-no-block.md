# `ebbtide.run` drops a main block's seeds and settings without a word

Status: open

**Found by** an independent tester (a model). In [the trial of 30 scripts](../run-takes-a-class.md), 14 lost their value. We reproduced it with NumPy's seed.

**Cause.** Blocks import the job's file and call its class, as on a cluster, and so run no main block. Only the manual says so.

**Proposed fix.** Carrying the changes [could not be finished](../run-takes-a-class.md#the-options). `run` could compare the common generators and the job's own globals with a fresh import, and stop if they differ.

**Test.** Expected to fail, in `tests/known_issues/test_other_answers.py`.
