# A host on which no program can run is still given programs

Status: open

**Found by** an independent tester (a model), as one of [several unfit hosts](unfit-hosts-take-work.md).

**How it shows.** A host's scratch folder is mounted `noexec`, and `/tmp` is no better. `join` warns of that, but `hosts` shows the host as free. A shipped program that starts there loses that attempt, by name, and then avoids the host.

**Cause.** A host does not tell the cluster of this, and the scheduler knows no hosts that are fit for only some jobs.

**No fix was built.** To call the host `unfit` would take it from Python jobs and installed programs, which run there rightly. To run the program from memory would defeat its owner's rule.
The rest needs a new trait of hosts, which admission, buying and moves would all have to heed.

**Test.** `tests/known_issues/test_unfit_hosts.py::test_a_host_tells_the_cluster_that_no_shipped_program_can_run_on_it`.
