# Stumbles in EC2's fallback, fair share and pasted client files

Status: fixed

**Found by** a model that followed the manual, and had read the provider's source. EC2 was moto behind the tests' front, with a mock of the metadata service and real guests and agents, in a network namespace.
The user data's shell script was not run.

| tried | outcome |
| --- | --- |
| No role, then a role; a misspelt launch template, then the right one | The waiting job named each cause. The role was found with no restart. |
| No Spot machines; none in the first zone; a Spot notice; none anywhere | The launches came in the manual's order. The job started, grew and moved with no rollback, and then kept its size. |
| Three owners with 6, 3 and 1 jobs on four cores, across a restart of the controller | They started as a, a, b, c, b, a, b, a, a, a. A preemptible job later yielded after `turn_s`, and completed. |
| 232 variants of cluster, job, workload, client and join files, as people type and paste them | None was misread, but for the token and the version below. |

| stumble | fix |
| --- | --- |
| Eight refusals read alike, with no market, type or subnet. | Each names its own. |
| "Unable to locate credentials" gave no remedy. | It names the role and the keys. |
| `launch_template_version` with no template was ignored. | It is refused. |
| A token with a line break was printed whole, in a `ValueError`. One with spaces round it was "wrong". | Outer space is dropped. Other odd characters are refused without quoting the token. |
| A client file's bad JSON was placed by its byte. | It gets a line, a column and advice, as a workload does. |
| An owner was behind by fair share, with a recent use of "0.00 cores" like the others. | It reads "under 0.01". |
| `fixed` jobs saved 20%. | See [its entry](queued-jobs-save-a-boot.md). |

**Tests.** `tests/cloud/test_ec2_choices.py` and `tests/cli/test_client_file.py`.

**Cost.** It was not measured, beyond any figures above.
