# A job's environment and owner

`REYNOLDS=5000 ebbtide submit` computed with the default of 100, since a job had the variables of the shell that ran `up`. A job submitted with SciPy 1.13 ran
on 1.17 unremarked. One person's `delete nap` deleted another's job.

| question | chosen | lost, and why |
| --- | --- | --- |
| Which variables go | All but a host's, a session's and credentials | Only listed ones: a forgotten name is a silent wrong answer. Those that the first build reads: programs and later steps read others. |
| Where they are kept | Beside the job's spec, in its record | In the spec: `status` and the page show that. In the code bundle: a retry from another shell would be another job. |
| Search paths | The submitter's folders, then the machine's | Either alone loses the submitter's modules, or the machine's Python. |
| Packages that differ | A warning, and a line in the log | A refusal: an import may be optional, and an empty pool has no machine to ask. |
| Who owns older jobs | The user that runs the controller, now [the operator](people.md) | Everybody: the wrong deletion would remain. |

Credentials are told by their look, which can err both ways. So each that is left out is named, and `--env` passes it.

The first version warned before the job was accepted, and named the variables that choose kernels, though the cluster had the same values. A test that
wants one line for a mistake caught both.
