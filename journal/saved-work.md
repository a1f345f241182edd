# Keeping the work of jobs that stop

## How we knew

Three scripts of a new user failed on 0.2.0. A typo in `result()` lost the run, `suspend` and `down` cancelled the job,
and a job that finished with no controller redid 110 of its 130 iterations. The fault campaign passed only because it
raised `max_rollbacks` to 50, which hid that ten kills in 40 s failed a job for good.

None of the choices below is about speed, so the options were weighed on paper, and only the chosen one was built.

## The end of a job is two checkpoints

The final checkpoint used to hold the states and the result together. Options:

| option | survives an exception in `result` | survives a segfault, a hang or running out of memory there |
| --- | --- | --- |
| Copy the states first, catch the error, and then store the copies | yes | no: the copies die with the worker |
| Store the states while `result` runs, and hold the failure back | yes | only if the upload wins the race |
| Store the states and their manifest, and only then run `result` | yes | yes |

We took the third. The second manifest points at the first one's states, so nothing is stored twice. It costs one more
message round and one more commit. The coordinator does not wait for the controller between the two. In the live
tests the second checkpoint followed the first by 23 to 145 ms, the result hook included (directory store, load average 38
on 32 cores).

## Checkpoints with no controller

The first idea was to keep offering the newest checkpoint and to delete the ones before. That is wrong twice.

1. A report can be recorded at any later time, so a checkpoint that has been offered once must never be deleted by its
   coordinator. Hence only one is offered at a time, and the later ones are held back until it is recorded.
2. The machines of a finished job power off 90 s later, so nobody is left to offer anything. The next leader has to find
   the checkpoint in the store. But the old coordinator may be alive and cut off, and delete the checkpoint that the
   leader has just recorded as saved. That breaks promise 2.

For the second we considered letting the new term's coordinator search the store, and counting nothing as saved until it
had saved again. That needs no fence, but it boots machines to finish a job that is already finished, and a job that is
cancelled or suspended in the outage would adopt nothing. So the controller adopts, behind a `closed` mark: each side
writes before it reads (`store/offers.py`). Both stores show a finished write to every later listing, which is all that
this needs.

A search on every rollback would put the store on the path of every recovery. It is skipped if the coordinator has said
within 3 s that it holds nothing newer. A checkpoint is announced only after two beats without being recorded, or
if the one before it is still unrecorded, so a healthy cluster seldom writes an announcement.

A test that flips each bit of an announcement found that a flipped `term` was accepted, since only the manifest's term was
compared. The job would have refused it later, but `adopt` now does.

## Whose fault a broken term is

An exit or a fault signal is the job's, and a lost machine is not. SIGKILL is the hard case: an operator, a supervisor
that limits memory and the job itself all look alike. "It dies at the same iteration each time" does not separate them,
because a deterministic job that is killed every 4 s also does. So kills get their own limit, five times as high, and the
job saves sooner after each broken term. Under outside kills it then advances, which clears the count. A job that kills
itself saves up to the fatal iteration and then makes no progress.

A broken link with no word from an agent counts as the machines' fault, since that is also how a lost machine first
shows. So that a crash is not mistaken for one, the roll call waits for the agent.

Failing after three identical crashes was proposed. We kept the documented ten: a crash that clears after a few tries
completed before, and must still. Ten segfaults took 17 to 21 s on a busy machine. But ten stalls would be billed for 100
minutes, so three crashes are enough once the repeats have taken 5 minutes.

## Starting from another job

Pointing at the other job's objects would make `submit --from` instant. But the other job may be running and sweeping, or
be resumed or deleted, and each would need a pin that survives failovers. Copying at submission needs no such state, and
checks every checksum while the user is still there. The first copy passed through the controller a block at a time.
For 2 GiB in 32 blocks it took 10.0 s on an overloaded machine, and the controller's peak memory rose from 71 to 199 MiB.

An independent test found three faults in it. Its memory grew with the size of a block and the number of submissions.
It was stored once, though nothing can recompute it. And on a nearly full store it was taken for an outage, so `submit`
went on retrying (we stopped it after 40 s; its limit was 30 minutes). The copy now goes into chunks with parity, two
copies at a time, after a check for room. Five submissions at once, each of three 256 MiB blocks, on four busy cores:

| how a large state is read | time for all | controller's peak memory, from 71 MiB | slowest `status` |
| --- | --- | --- | --- |
| checked first and then read again, six chunks ahead | 9.4 s | 578 MiB | 116 ms |
| once, a chunk at a time, checked at its end (chosen) | 6.4 s | 232 MiB | 17 ms |

A damaged newest checkpoint used to refuse the submission. It now falls back to the one before, as `resume` does.

Constants are not copied. With new parameters the old ones would give a wrong answer silently.

Whether the new job takes another step has no right default. After a typo in `result`, one more step changes the answer.
For a run that is being extended, taking none is useless. Replaying from the checkpoint before would let the new code
vote, but it would apply new parameters to old iterations, and a short job has no earlier checkpoint. The default errs
towards taking no step, since that mistake is visible, and `submit` prints what it chose.

## Cancelling

`cancel` used to answer with the state `cancelled`, and programs rely on that. So the request waits for the save, for
15 s at most, which is two iterations of 5 s and an upload. A job with nothing unsaved is cancelled at once.

After `down` and `up`, jobs stay suspended until `resume --all`. Resuming by itself would buy machines for whoever only
wanted to read a result.

## What the checks found

The campaign ran with the default `[tuning]`, and with clients that also cancel and resume. Nothing was wrong in 400 faults
(e8aa7a5), 1,001 faults (de9b323) or 251 faults with large state (ff67d2c). The load average reached 400 during the
second. That run resumed 11 ended jobs and adopted no checkpoint, so adoption on Garage was tried by hand: with all three
controllers dead and then every seat killed, a job of 130 iterations completed in its first term.

The simulation's new stories failed four times in about 5,000 seeds, each time through the rig. An owner forgot to resume a
second time, or to lift a limit. The judge did not expect a cancellation and a resumption in one commit. And a deposed
leader read an archive entry that its successor had deleted, which no client can see.

A review found that the audit had become looser than before: it let an ended job go on with no request to resume it. Each
reopening now needs one.

## As built for 0.6.0: saved work

However a job stops, it keeps its last two checkpoints until you delete it. The first comes after about 10 s, and then usually one every 25 s.
A crash costs the work since the last, which is more if an iteration is longer, or if saves are [costly](../docs/architecture.md#checkpoints).
A job that has completed keeps their states, files and output, but not its ranks' memory, since it cannot be resumed.
`ebbtide resume JOB` continues a suspended, cancelled or failed job.

| the job | is saved |
| --- | --- |
| is suspended, reaches a limit, or is running at `down` | at the end of an iteration, if that comes within `tuning.suspend_s` (300 s) |
| is cancelled | the same, within 15 s |
| fails in a step, or loses a machine while it is stopping | at its last checkpoint |
| fails in `result` | after its last iteration, so no step is repeated |
| finds the store full for 300 s at its end, and is suspended | at its last checkpoint; `delete` other jobs first |

A job with large state saves only every few minutes, so its output and files appear that late. A crash still costs it under 30 s, since it goes
back to a [fast copy](../docs/architecture.md#checkpoints). The copy is saved before the job is suspended or fails, so a job that is recovering may need workers in order to suspend.
The copy is given up by `down --now`, a stop whose time is up, and a failure whose coordinator dies too.

A job stands still while it is saved for a stop, so it repeats no step. But `cancel`, `down` and a limit give up the step under way
after 5 s, if all earlier ones are saved.

## As built for 0.6.0: ended jobs

An ended job keeps its result, output, log and checkpoints until `ebbtide delete`, unless the operator has set
[`retain_s` or `max_ended_jobs`](../docs/configuration.md#tuning). It is archived in the checkpoint store, and cannot be read while
that store is down. `submit` is refused unless the store has room for two more checkpoints of every job that is not
suspended, plus 5% (at most 1 GiB). `ebbtide storage` names the largest jobs. It leaves out the libraries that they have loaded, which jobs share
under `mapped/`. Those go once no job that uses them can be resumed.

A job's own size shows only in its first iteration. If three of its checkpoints do not then fit beside what running jobs need, it goes
back to the queue, and starts again when they do. So does a job whose checkpoints have since grown by a quarter. One with over 300 s of unsaved
work first saves. `status` gives the figures. `ebbtide resume` starts it anyway.
