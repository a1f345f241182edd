# Four ways in which 0.3.0 lost data

Each was shown by a script that a new user could have written. None of the choices is about speed, so the options were
weighed on paper and only the chosen one was built.

## A recomputation dropped what was published

Reading one damaged block of a completed job took the job's final checkpoint out of its record and ran it again. If the
second run failed, the intact result was gone. If it differed, the result changed.

| option | why not |
| --- | --- |
| Run again in a hidden term, and keep the new states only if their checksums match | A second kind of term, with its own billing, failure and cancellation, for a rare fault. A read could still buy machines. |
| Store the final states twice | It doubles the last write of every job, which is on the job's clock. |
| Never run a completed job again (chosen) | A damaged final state is no longer mended by reading it. `submit --from` computes it as a new job. |

That removed a route, a command, a flag in the record and the client's waiting.

An unfinished job must go back when its newest checkpoint is damaged, and that dropped the output which only this
checkpoint published. Grafting the old chain of output indexes onto the new term's would have broken the rule that
indexes rise by iteration. Instead the job's record keeps the head of the old chain, and readers take each iteration from
the first chain that published it. For a job that is not reproducible, the output is then the first run's up to that
iteration and the second run's after it.

## A repeated submission raced a deletion

The client was told that its job existed, so it stored no inputs. If the job was deleted before the submission arrived,
the controller made a new job without them. The client now names an upload that cannot exist, so the check that was
already there refuses the new job. Reading the code found a second race: the erasure of a deleted job also erases any
upload under its id. Those uploads are now given up in the write that frees the id. The mark is recorded, or the next
leader could still claim them.

## Files in the working directory

| who stores them, and when | for | against |
| --- | --- | --- |
| Every checkpoint | Survives crashes. | A growing file is stored again every 10 s. |
| The agent, after the worker has ended | No file changes meanwhile, and every kind of end is covered. | The job is complete, and its machine released, before the files are safe. Buffers die with the process. |
| The worker, before the message that lets it be ended (chosen) | A completed job has its files, and a job without files pays only a directory listing. | A crash or an exception loses them. |

The messages are a leaver's `Cleared`, and the `Part` of a checkpoint that ends or suspends the job. A periodic checkpoint
could also complete a suspension, so each checkpoint says whether it leaves files unsaved. Making every suspension take a
fresh checkpoint would have been simpler, but `down` would then wait for a job that hangs in its first step.

The files have indexes of their own, and are in no manifest, since a leaver has no later checkpoint to join. Nothing
merges two workers' files of one name: an appended log wants joining and a snapshot wants replacing, and only the user
knows which. So all distinct versions are kept, and the machines' clocks decide only which gets the plain name.

## The log

Lines were lost in four places.

| where | now |
| --- | --- |
| The controller recorded only the last 8 KiB, once a minute. | It records each whole log as it stops. Doing so all the time would send up to 64 KiB a second from each machine to the record store. |
| Lines in flight went with the link. | Chunks are numbered, an agent resends its last six beats on a new link, and the log's record says which it has. Acknowledgements would have changed the orders with every report, and orders are cached frames. |
| With no controller, an agent kept 16 KiB a worker. | It keeps 2 MiB for the machine. |
| A machine was released in the batch that dismissed its workers. | A release waits up to 3 s for the agent's report that they have ended. |

The first version of that wait gave way when the machine was about to be billed for another minute. On a busy host a job
that ended at such a moment then lost its last 28 lines of 280. With 30 short jobs on a simulated cloud at `speed = 100`,
7 logs were cut with the exception and none without it. It also saved little: a job ends at no
particular time, so a wait costs on average its own length, which is normally one round trip.
