# A queue for a team, without guessing run times

## The problem

The queue of 0.5.0 was first come, first served. With 12 cores, a job of 8 running and another of 8 waiting, a job of 2 waited beside 4 free cores.
One person's sweep held up everybody, and nothing could be put first.

## Who may pass

| option | verdict |
| --- | --- |
| Whatever fits | A stream of small jobs starves a large one. |
| Estimate run times, from iterations or earlier jobs | A solver stops when it converges, so any estimate is a guess. |
| Spare cores as of the first waiting job's expected start | That needs an order in which jobs end, and protects only the first. |
| **Spare cores, in every order of ends, for every job ahead** | Built. The totals that subsets of jobs could hold are the bits of one integer, so a job costs a shift. With many sizes nearly every total occurs, and nothing is spare. |
| **Time limits** | Built. A limit bounds an end only from above. So the promise is weaker: no later than the limits allow. A job without one is taken to end at once. |
| **Preemptible jobs** | Built. This is the ground that still works in a large pool. |

`tests/scheduler/test_backfill.py` draws 1,000 queues of 14 jobs, and compares each with a queue that lets nobody pass. No job ends later, and in over 400 of the queues
some job ends sooner. In that model saving takes no time, sizes are fixed, and a job with a limit runs to it.

A job that has passed could still delay others by growing, since lent cores are never taken back, or by raising its time limit. Both are barred until its turn has come.
We did not bar other jobs' growth, which they need to keep their deadlines.

## The order

Decayed use alone changes over hours, so the owner with the least would take the whole pool at once. Adding the cores of an owner's earlier jobs makes owners alternate. Use is
a mean in cores, so the two add up without a weight. Counting running and waiting jobs alike keeps a start from reordering the queue, which would make two preemptible jobs trade places at every pass.
We chose a strict order over a weighted sum of priority, share and age, because `status` can then say in one line why a job is where it is.

Users can only lower priorities, as with `nice`. Use has its own small record. The bill has the same facts, but much of it is in the archive, which a pass must not wait for.

## Preemption

A preempted job could have stayed `suspended` until a leader resumed it. Instead it is suspended and queued in one write. So no leader has anything to remember, and clients that follow it need no change.
A preemption is called off if the job does not save in time. It is also called off if the attempt breaks, since a suspension gives up the fast copy, and that would lose minutes.
While jobs save for the first waiting job, nobody passes it, or the first to have saved would take its cores back.

## Cost

With 400 running jobs and all of 10,000 waiting ones, the allocator's median pass took 51 to 60 ms of CPU in four situations, and the worst 131 ms
(`python -m benchmarks.controller_scale allocator`, one run on a busy host). The controller shows it only the front, but sorts the whole queue for each pass. With 10,000 queued and five running, its whole pass went from 23-42 ms to 35-47 ms, in seven passes each.

The simulated bill of `desk` is 268 machine-minutes before and after. With its quota cut to 14, 10 and 8 machines it is 267, 286 and 285, also before and after.
Equal figures suggest that no job passed another there, so we also submitted its jobs of 96, 64, 16, 12 and 8 workers in that order, to 9 machines. That bill went from 175 to 171.

## Arrays and dependencies

An array is expanded by the client, since each index may give another number of blocks, and a kind of job of its own would touch every command. The price is one submission for each.
A job's record lists the jobs that it still awaits, so those may be archived or deleted once they complete. When one fails, the waiting job is cancelled.
Leaving it queued would make `wait` hang, and a cancelled job can be resumed.

## As built for 0.6.0: the order

1. **Priority,** the highest first. It is from -1000 to 1000, and 0 by default. `--priority` sets it, and `limits --priority` changes it.
   Only an [operator](../docs/security.md#users) can raise one above 0. Whoever may steer a job can lower it, and raise it again up to 0.
2. **Fair share,** the lowest first. A job's share is its owner's recent use, plus the fixed sizes of that owner's jobs that run, or wait ahead of it.
   So owners take turns, however many jobs each submits.
3. **Age.** A job keeps its age when it is suspended and resumed.

**Recent use** is the mean of the cores that an owner's jobs held or needed. Use of a day ago counts half (`tuning.use_half_life_s`).
It is recorded every 30 s, and outlasts restarts and deleted jobs.

## As built for 0.6.0: backfill

A job starts ahead of its turn if its fixed size fits now, and one of these holds. Ebbtide never estimates how long a job will run.

| Ground | It starts if | The jobs ahead of it |
| --- | --- | --- |
| Spare cores | No job ahead will need its cores, in whatever order the others end. | start no later. |
| `--max-time` | Its limit, and 5 minutes to save (`tuning.suspend_s`), end before other jobs' limits leave room for the first waiting job. | start no later than those limits allow. If such a job ends early, they may have to wait for this one. |
| `--preemptible` | Always. | wait only for it to save. |

With 12 cores, a running job of 8 and a waiting job of 8, four cores are spare. If two jobs of 4 run instead, none is: when one ends, the waiting job needs all the rest.
**In a large pool with jobs of many sizes, few cores are spare,** so make small jobs preemptible. None is spare while a job waits whose workers take several slots each.

Until the jobs that it passed have started, a job gets no cores beyond its fixed size, and a time limit that let it start cannot be raised.
Only the first 400 waiting jobs are looked at.

## As built for 0.6.0: preemptible jobs

A preempted job saves, gives up its workers and is `queued` again. It goes on from there when it can, with the same answer, and `wait` and `run` follow it throughout.
Its time in the queue does not count against its stretch. Jobs are preempted from the back of the order, and only if that lets a job ahead of them start.
That job must have its turn, or one of the first two grounds above.

| A preemptible job that | yields |
| --- | --- |
| started ahead of its turn | at once |
| has a lower priority | at once; or after running for a minute, if it was preempted before |
| is behind only by fair share | after running for 30 minutes (`tuning.turn_s`) |

- For a minute after a preemption, being preemptible does not let a job start ahead of its turn.
- A job that [cannot be saved](../docs/limits.md), or saves nothing in 5 minutes, runs on, and is left alone for 30 minutes. One that is starting or recovering finishes that first.
- Your own `suspend` or `cancel` overrides a preemption, and so does `down`. The job then stays stopped until you resume it.
- Only a submission can make a job preemptible, and nothing undoes that.
