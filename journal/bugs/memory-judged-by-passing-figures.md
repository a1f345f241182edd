# A job's memory was judged by passing figures

Status: open

**Found by** independent testers (models). A job that ran within its owner's quota could not be resumed, and a crash lifted it over that quota. Before any machine had reported, `scale` ignored `--memory`, and `cost` forgot it. A host that had left kept later jobs from running.

**Cause.** The size that a job's memory calls for counted as a right and as a need, though the job had run without it. And the memory of a slot was known only from the reports that this leader had had, the last of which stayed for ever.

**Test.** `tests/known_issues/test_reserved_memory.py`
