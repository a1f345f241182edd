# A long queue slows recovery after a takeover

Status: open

**Found by** `python -m benchmarks.controller_scale crowded`. With 1,200 jobs running and 10,000 queued, the leader and 5% of the machines died. All jobs iterated again after 19.5 s, against a target of 15.
That is one run, on five busy cores. With no queue, a quiet host took 11.1 to 11.9 s. The queue has not been run on a quiet host, so we do not know how much of the miss is the host's. Nothing was lost.

**Causes.** [The profile](../takeover-in-fewer-rounds.md#what-stands-in-the-way) shows three. A search of the store confirms an empty listing by reading a page of later keys. A new leader builds every queued job before it hears anyone. And a pass for recoveries builds every job's demand.

**Tests.** `tests/known_issues/test_stores.py::test_an_empty_listing_reads_few_of_other_jobs_keys` shows the first. The other two are only times, which the benchmark prints.
