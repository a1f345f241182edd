# A finished named pipe keeps a job from being saved

Status: open

**Found by** an independent tester (a model). Gerris has a shell read its script from a named pipe, and then closes and removes the pipe. The job is never saved again, and `suspend` is called off. A lost machine took it from iteration 43 back to 6. `status` names the pipe.

**Cause.** `_check_peers` in `snapshot/save_descriptors.py` takes any named pipe with one end in the rank to have its other end outside.

**Proposed fix.** Refuse a pipe only if somebody outside holds it or can open it.

**Test.** Expected to fail, in `tests/known_issues/test_lost_work.py`.
