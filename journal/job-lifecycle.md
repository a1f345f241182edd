# A job's lifecycle, errors in the core, and the interface to a runtime

## The problem

A review counted what a reader had to follow. A job's state was assigned at seven places in three files, with no list of the
legal changes. `reports.py` wrote other objects' fields 22 times. Three `stirred` flags were set from outside their owners.
And `Outbox.containing` caught any error over one job, logged it, and undid nothing. Records are encoded when the batch is
taken, so whatever half of the change had been made was then committed. An error between taking a job's tasks away and
raising its attempt number would have recorded exactly the state that the fencing rule forbids.

In each table below only the option in bold was built. The others were rejected on paper.

## The table

| option | for | against |
| --- | --- | --- |
| The legal pairs of states | The smallest. | It cannot say why. `suspended` to `queued` keeps the attempt number, and `failed` to `queued` raises it. |
| **State and event to state, with the effects in `Job`** | One lookup enforces it, and it reads on one screen. | The guards stay in code. |
| Rows that also hold guards and actions | Everything is in the table. | The guards read the clock, the search and five fields of the record. Each row would be a lambda. |

The table has 9 states, 12 events and 31 rows. `Job._move` is the only writer of the state. One test walks jobs at random
and demands that every row is taken and no other is needed, so the table has no dead rows. Writing it showed transitions that
the old diagram lacked: a job can complete from `starting` or `recovering` (its final checkpoint is found in the store), and a
stop that is called off can lead back to `starting`.

**A wrong guess: it saved no lines.** We expected about 300. The modules that were folded in had 1,224 lines, and those that
replace them have about 1,430. The old functions were split by subject, but they did not repeat each other, so there was nothing
to merge but the clearing of the stop's fields. The table, its explanation, the undo and the interface are all new text.

## What an error leaves

| option | why not, or why |
| --- | --- |
| Log it and go on, as before | It commits half a change. |
| Always drop the core, and start from the records | Simple, and it is the path that every crash takes. But reports come from a job's own code, so one job could keep the fleet without a leader. |
| Reload only that job from the store | It would also lose requests for the job that succeeded earlier in the same batch. |
| **Undo a job's change from a copy; drop the core for any other error** | One job still cannot stop the others, and nothing half made is recorded. |

- **Only events that come again are undone:** reports, grants, ticks and rollbacks. Our first version also undid the loss of a task
  and the answer to a search. Each is delivered once, so undoing it would have left the job waiting. They now drop the core.
- **The policy and the lateness verdict are contained separately.** Otherwise a faulty policy would undo the checkpoint that came
  in the same report, every time, and the job would never save.
- **The deadline for the next report is undone too.** If every report of a job fails, its attempt times out, and does not run on unrecorded.
- **Not undone:** lines already in the job log (a further line says that the change was undone), the policy's averages, and two estimates:
  the suspected machines and the count of deleted bytes.
- **The price:** a bug in the ledger or the archiver used to stop only that part, with its state in doubt. Now it costs a takeover
  each time that it strikes.

The copy costs 10 us a report: 6.7 us became 16.9 us of CPU for a job of 48 workers when its policy is not due (the least of 50 runs of
1,000). For 400 jobs that is 0.4% of a core. Ticks open a transaction only for a job that has something due.
A test raises an error after each write and each history line of a job's whole life, in turn, and compares the job with what it was before.

## The runtime

| option | why not, or why |
| --- | --- |
| Neutral `Goal` and `Progress` values in and out | They would repeat `Directive` and `JobReport`, field for field. |
| **`Runtime`, with four methods, which calls `Job`'s methods** | `Job` imports neither message, and the rules of succession are in one class. |
| The runtime also turns grants into tasks | The allocator and the stored format both know workers and a coordinator, so the interface would only pretend. |

So a new runtime must have workers and a coordinator, and its messages must be added to the protocol. A second runtime of 25 lines
in the tests, with no directives and no survivable loss, takes a job through a resize, a rollback and its end.

No second runtime ever came, since MPI programs run on the same one. The interface and that test [have since gone](source-size.md).

## How we knew that nothing else changed

We compared the whole story of 600 seeded runs before and after: 300 seeds, each with and without `--sharing`. All were identical,
line for line. At first 121 differed. The cause was a nonce in the copy of a job's state that the simulation did not take from the seed.
