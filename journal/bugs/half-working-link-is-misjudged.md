# A link that works in part stalls a job, or the wrong hosts are blamed

Status: open

**Found by** an independent tester (a model). The first two were shown on hosts made of network namespaces. The third is [admitted](../slow-store-or-bad-machine.md).

| how it shows | cause | proposed fix |
| --- | --- | --- |
| A link that drops large packets stopped a job for 613 s, while it was shown as running. | `is_unanswered` asks when any acknowledgement came, and not whether one has advanced. | A link is dead once sent bytes have stayed unacknowledged for 30 s. |
| A job stays on the one host that cannot reach the others, and claims and blames each healthy host in turn. | `Reconfiguration` names only the newcomers as unreachable. | A failed link counts against both ends. |
| A machine whose link to the store drops only large writes is never left, and its job runs unsaved. | The probe is an empty write. | Judge that link by its progress too. |

**Test.** Expected to fail, in `tests/known_issues/test_bad_links.py`.
