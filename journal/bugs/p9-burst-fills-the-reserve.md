# A burst of large jobs could fill the checkpoint store's reserve

Status: fixed

**Found by** reading: the journal admitted it.

**How it showed.** Of three jobs of 64 MiB on a store of 400 MiB, all had their saves delayed, and one could not store its end.

**Cause.** The reserve counts each job by its last checkpoint, and was checked only at submission. A job's size is not known until it has
run an iteration, so jobs that are submitted together were all accepted and started.

**Fix.** The controller judges a job again when it learns its size. If three of its checkpoints do not fit beside those that other jobs have
yet to write, it goes back to the queue until they do. A queued job of unknown size waits while the others lack room. `resume` ends the wait.

| option | why not |
| --- | --- |
| Only hold queued jobs back. | Those that start together would still fill the store. |
| Let the job compute, and only hold its saves back. | It would be billed for work that it may never be able to keep. |
| Put any job back when the store runs short. | Jobs are promised to iterate on while the store is full. |

**A fault of the first fix,** found by an independent tester (a model): a new leader judged running jobs anew if a full store had kept them from
saving, and threw their work away. It now leaves alone any attempt that was iterating before it took over.

**Cost.** A job that is put back runs its setup and first iteration again. A large job that would have got by with fewer checkpoints now
waits while any other job runs.

**Long setups and growing states.** At first a job was never put back once it had saved, or had run for `suspend_s` (300 s). But a job that has just saved loses
next to nothing. So the record now keeps the size at which a job was admitted. A job that was never admitted, or has outgrown that size by a quarter, is judged at each
report, and put back as soon as it has under 300 s of unsaved work. Suspending it would have needed a person to resume it. A job that keeps its size still runs on
when the store fills. A job that grows beyond all the room in one step never records that size, and iterates on unsaved, with the cause in `status`.

**Tests.** `tests/control/test_store_room.py`.
