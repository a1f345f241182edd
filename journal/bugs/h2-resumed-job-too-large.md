# A resumed job waited for ever for a size that it never had

Status: fixed

**Found by** independent testers (models). After `suspend` and `resume`, a job of fixed size 8 needed 10 cores of a quota of 8. Another held
up all younger jobs.

**Cause.** It was admitted by its policy's last recommendation, which only a running job renews; or by the pin of a refused request.

**Fix.** A job that is queued drops the recommendation. A pin that was still waiting for cores when an attempt ended had the same effect,
also after a crash. So the next attempt starts without it, and the request goes on waiting. A pin that is set while a job has no workers
still sets its start, since it may be there to give it memory.

**Test.** `test_a_resumed_job_is_admitted_at_its_fixed_size` and `test_a_job_starts_again_though_its_scaling_request_still_waits`, in
`tests/control/test_requests.py`.
