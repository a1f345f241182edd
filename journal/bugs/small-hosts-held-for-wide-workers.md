# A host is held for a worker that does not fit on it

Status: open

**Found by** a tester (a model) who followed the manual. A job with workers of three slots ran on two hosts of four, and one of those was cordoned.
The only free host had two slots. It was taken, and stood empty for the two minutes until a host of three joined. The job's reason read
"it needs 3 slots to leave; 3 are free".

**Cause.** A launch takes the largest free hosts until the missing slots are covered, and does not know that they must lie together.
In the allocator's rig, two hosts of two slots are likewise held for one waiting worker of three. A cloud's machines have one size, so only a team's own hosts show it.

**Not affected.** The job runs on, and moves when a host that fits it joins. Its reason now names the width.

**Test.** `tests/known_issues/test_pool.py::test_no_host_is_held_for_a_worker_that_does_not_fit_on_it`.
