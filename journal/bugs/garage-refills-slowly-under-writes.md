# A Garage node that lost its disk takes minutes to catch up under heavy writes

Status: partly fixed

**Found by** the fault campaign, which allows a store 180 s after each fault.

**Cause.** Half of Garage's time [went on checking the launcher's token](../garage-under-load.md). Besides that, the two other nodes push their tables,
and only then is the rest of the data fetched. All of it competes with the jobs' writes. No data was lost.

**Fix.** The launcher makes far fewer admin calls, the two pushes [run at once](../garage-under-load.md#both-pushes-at-once), and the refill uses twice as many workers.
Those workers now begin with the node, and not after the pushes, and a long wait polls Garage less. Neither has been measured by itself.

**Still open.** After the first of those changes, on a host with no idle core, a `--large` campaign wrote about 25 MB a second. One refill of 5 GB took 109 s, and
one of 8 GB took 243 s, of which 116 s were the pushes. That failed the campaign. Pushing at once saves a third of that stage at most.
In a later `--large` campaign on ten cores of its own, the longest catch-up took 96 s. With all of the above, the longest in two `--sharing` campaigns on eight cores took 95 and 99 s.

**Tests.** `tests/store/test_garage_under_load.py::test_an_emptied_node_fetches_data_at_full_speed_while_tables_are_still_pushed`. The minutes show only with many gigabytes.
`tests/known_issues/test_stores.py::test_an_emptied_node_is_not_sent_the_rows_of_deleted_objects` shows why the pushes grow with all that was written in a day, and not with what is stored. It does not show the competition with jobs' writes.
