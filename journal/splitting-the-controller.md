# Splitting the controller's job and its commands

`control/core/job.py` was one class of 1,050 lines, with some 30 loose attributes. `commands.py` had 780 lines on jobs, submissions,
users, machines and refusals. Neither could be read by subject.

| option | outcome |
| --- | --- |
| Mixins | Rejected. Every part could still reach every attribute. |
| An object for each subject, with its own state and a pointer back to the job | Rejected. A stop, a rollback and a report each change the job's state, so the job and its parts would import each other. |
| State in small parts below the job, and events as functions above it | Chosen. `Job.transaction` copies the parts, and the end of an attempt replaces one `Attempt` where it cleared ten fields. |

The cost is that the job's transitions are public, and about 150 more lines, mostly imports. Requests needed no such choice: each group
shares only an `Intake`.

A pure move can be checked exactly. `python -m tests.sim SEED --story --copying` printed the same bytes before and after each split, for
seeds 1 to 8.

`store/servers/garage/node.py` (650 lines) was left whole. Its proxy, its peers' routes and its repairs all read one report and one layout, so
its parts would have shared nearly all their state.

## Dead code

`vulture` goes by names, and found one unused attribute. Matching each attribute's readers to its class, with mypy's types, found three more
leftovers, and a bug: the simulator computed the network's delay for a job that is spread, and never charged it. A search for repeated
runs of five lines found only declarations and imports. What remains of the source is features, so it cannot get much shorter without losing some.
