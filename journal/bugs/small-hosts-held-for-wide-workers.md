# A host was held for a worker that did not fit on it

Status: fixed

**Found by** a tester (a model) who followed the manual. A job with workers of three slots ran on two hosts of four, and one of those was cordoned.
The only free host had two slots. It was taken, and stood empty for the two minutes until a host of three joined. The job's reason read
"it needs 3 slots to leave; 3 are free".

**Cause.** A launch takes the largest free hosts until the missing slots are covered, and does not know that they must lie together.
In the allocator's rig, two hosts of two slots are likewise held for one waiting worker of three. A cloud's machines have one size, so only a team's own hosts show it.

**Fix.** A host that some waiting worker does not fit on is taken and kept only for waiting workers that do, as a spare, or for jobs that share, which move there and so make room
(`scheduler/small_hosts.py`). If only such hosts are free, the pool counts as full, and the job's reason is "no free host has 3 slots".

| option | verdict |
| --- | --- |
| Put the width in the launch, and let the rosters refuse it | Not built. It changes a record, and every listing with a free host lifts the ceiling that a refusal sets, so the reason would flicker. |
| Leave the waiting worker out of the wanted slots | Not built. Starts and long waits launch machines whatever that sum is. |
| Judge each host by who could use it | Kept. The first version counted a job as waiting in the pass that placed it, and took its hosts twice. |

In 300 drawn cases in the allocator's rig (3 to 10 hosts of 1 to 8 slots, 2 to 5 jobs of width 1 to 4, often a drain), 125 hosts were held empty at the end before, and 21 after.
Those that were read are large enough, and wait for the rest of a job's workers. At first three more jobs waited than before: a small host that stood empty used to catch a later narrow job,
which now took a slot that the wide one needed. So a waiting job keeps the large hosts' odd slots too, while small hosts can be had. No case then had more jobs waiting.

**Test.** `tests/scheduler/test_sizes.py::test_no_host_is_held_for_a_worker_that_does_not_fit_on_it`, and the five after it.

**Cost.** It was not measured, beyond any figures above.
