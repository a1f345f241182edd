# `down` said that nothing was left, or that it had suspended a job, when that was not so

Status: fixed

**Found by** an independent tester (a model).

**Cause.** Other hosts' services were named only if a controller there answered. A teardown listed jobs that were stopping for
another cause, which `resume --all` leaves alone.

**Fix.** `down` always names the services that it cannot stop, and lists only the jobs whose cause is the shutdown.

**Test.** `test_down_names_the_services_that_it_cannot_stop`, and `test_down_names_only_the_jobs_that_resume_all_will_continue`.
