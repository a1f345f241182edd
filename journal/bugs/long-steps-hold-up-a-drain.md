# A drain of a job with long steps went on and on

Status: fixed

**Found by** an independent tester (a model)

**How it showed.** With steps of 125 s, the job's one worker had not moved after six of them. With steps of 30 s it moved after eight, and
two handoffs had been declined on the way, for which new machines were bought.

**Cause.** A worker whose blocks never wait gives its event loop one turn between two hooks, and opening a link takes several turns. Also,
a handoff's deadline allowed four times the last iteration, which is nothing before the first has ended.

**Wrong guess.** That the deadline was the whole cause.

**Fix.** After a hook of over a second, a worker lets links finish opening before the next, for at most 5% of that hook's time or 2 s. The
deadline counts the present iteration too. The worker now moves after three steps. The coordinator follows at a boundary of its own, so the
machine is free after seven.

**Tests.** `tests/live/test_long_steps.py`, and
`tests/runtime/test_handoff.py::test_a_handoff_waits_for_a_member_whose_step_is_longer_than_any_before`.
