# A job's memory was judged by passing figures

Status: fixed

**Found by** independent testers (models). A job that ran within its owner's quota could not be resumed, and a crash lifted it over that quota. Before any machine had reported, `scale` ignored `--memory`, and `cost` forgot it. A host that had left kept later jobs from running.

**Cause.** The size that a job's memory calls for counted as a right and as a need, though the job had run without it. And the memory of a slot was known only from the reports that this leader had had, the last of which stayed for ever.

**Fix.** A job may start again on as many cores as it last ran on; more are growth, within the quotas. A pin is held to the reserved memory when it is granted, and its request refused if it is too small. While no machine has told its memory, a job's cost uses the width that it ran with. With no host held, workers are sized for the next host on offer.

**Test.** `tests/control/test_reserved_memory.py`
