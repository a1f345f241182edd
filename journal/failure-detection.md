# Deciding that a machine is dead

## The problem

A job must iterate again within 8 s of a machine going silent. But a wrong verdict costs a rollback and a machine, and
a wrong verdict about everybody, when it is the controller that cannot hear, costs the fleet. And one fault often takes
several machines: if the new term is placed on one that is dead but not yet known to be, the job rolls back twice.

## Two levels

Doubt is cheap and a verdict is not. A closed link, or 1.75 s of silence, only stops new seats going there. The verdict
comes at 5 s. A closed link is no verdict, since agents also hang up to redial. The price: when a killed machine takes
the coordinator with it, nobody is left to report the break, and recovery waits out the silence.

## The roll call

Silence cannot show a second death that is 10 ms old. The options were:

| option | cost |
| --- | --- |
| Place at once, on any machine not yet doubted | A second term, and up to 5 s, whenever a second machine has died unnoticed. |
| Wait one beat | A second on every recovery, which is the whole budget for a killed worker. |
| Raise the term, then wait for agents to report their seats gone | Two commits, and the freed slots are open to other jobs meanwhile. |
| **Ask first**: send the broken term's machines fresh orders, which agents answer at once | One round trip, and 0.5 s at most. The term is raised and placed in one commit. |

Only the first and the last were run; without the roll call, the test of a double fault fails. Our first version started
the 0.5 s when the call was opened. But the orders leave only after their batch's commit, so a slow disk made healthy
machines look absent and the job came back at half its size. The time now starts once they have left.

A dying process closes its links a moment before its agent reaps it, so the agent's answer may not yet say how it died.
On two cores that once left a job that aborted every time with no "SIGABRT" in its error. So the roll call before a job is
given up lasts its whole 0.5 s. Earlier ones do not wait, since that would slow a recovery only to word a remark.
Later the cause came to decide how a broken term is counted, and which machines are suspected. So now every call waits, but only
until an agent has named the cause ([why](checking-saved-work.md#what-it-found), and [why the first too](checking-shared-cores.md)).

## Silence that the controller could not have heard

- **Its own pause** shows as a gap between ticks. A short one excuses a beat; one long enough for peers to have hung up
  excuses 15 s. An overloaded controller looks paused to itself, so overload delays verdicts and does not cause them.
- **A takeover** excuses 15 s too. At first the excuse covered every machine. It now ends, for each, when it is heard.
- **Being cut off** looks like most machines falling silent at once. The cloud is the second witness. If it is silent
  too, nobody is blamed. If it still lists them, they get 120 s. If it does not, they are lost with no excuse, which is
  what makes a whole-cluster power loss quick. A lone machine gets no such patience, since one dies easily.

We first meant to stop a "listening clock" while deaf, and keep machines in a queue ordered by it. A plain scan four
times a second is far simpler, and all of `tick` was 2% of the controller's time at 1,000 machines.

A new leader of a large fleet spends seconds on handshakes. So the 15 s are extended, 5 s at a time, for as long as
machines keep coming back: those at the end of the queue are not to blame.

## A coordinator that dies while its successor waits

We first gave the successor 2 s to say that it had taken charge, hoping to save a rollback. An audit of a 1,000-fault run
found that 18 of 605 rollbacks stood still for that, one for 14.7 s, because a takeover's excuse stretched the wait. A
successor needs its predecessor until its first iteration ends, so the wait bought almost nothing. The term now breaks
at once.

## Rollbacks without progress

Counting terms since the last save would fail a healthy job that is hit often while the checkpoint store is down. So
getting further than any earlier term is progress too. A crash that recurs at one iteration still reaches the limit.
A term that never iterated counts towards the limit, but is not reported as a rollback: it lost no work.

## Measured

One job of 8 real workers on 4 simulated machines, three controllers, etcd and Garage, on a 32-core machine with a load
average of about 40. Times run from the signal until `status` shows the new term running.

| fault | seconds | terms spent |
| --- | --- | --- |
| SIGKILL to a worker, 4 times | 0.16 to 0.26 | 1 each |
| SIGKILL to the coordinator, 4 times | 0.18 to 0.25 | 1 each |
| a machine frozen, twice | 5.2, 5.2 | 1 each |
| two machines killed together | 4.3 | 1 |
| one killed and one frozen together | 4.7 | 1 |

## Where a silent machine's 8 s go

A replay of `desk-faults` at speed 3 showed outages of 7.9 to 8.5 s, against a target of 8 s. We suspected detection. The
history says otherwise. Seconds after the fault, for the four outages of that replay, and of a later one with 32 workers:

| | the first replay, on an overloaded host | the later one, at a load average of 29 |
| --- | --- | --- |
| the new term is recorded and placed | 4.6 to 4.9 | 4.9 to 5.2 |
| its last seat has started | 5.1 to 5.6 | 5.0 to 5.2 |
| its first iteration has ended | 7.5 to 8.5 | 5.6 to 5.8 |

The excess was the restore from S3: 2.2 s in the term that we traced. Every worker's first call to the store cost 57 to
88 ms of CPU, against 2 ms for later ones, and started a thread for each of the host's 32 cores. It now starts two threads
and loads no system certificates, which leaves 41 ms. That is the TLS library gathering CPU jitter for its seed. We found
no way to do it once before the fork, since the first request also starts the threads. The two replays differ in their
jobs and in the host's load too, so they do not show how much of the gain is this change. `silence_s` stays at 5.

## As built for 0.6.0: crashes and stalls

Recovery is always the same: the controller records a new attempt, and agents start fresh processes from the newest recorded checkpoint or fast copy.
A link is accepted only within one attempt, and an old attempt's checkpoints and copies are never recorded, so its leftovers can do no harm.
Only the search that a stop has left to the resume records one, before any new process starts.

| event | noticed by | outcome |
| --- | --- | --- |
| A member dies, or a link between members breaks | its agent, and its peers | A new attempt. |
| A rank gets a signal from outside, even one that it catches, or cannot be restored | its worker | A new attempt. |
| A link between ranks breaks | either rank's worker | A new attempt, unless a rank's abort explains it within 2 s. |
| A machine misses heartbeats for 5 s | the controller | A new attempt, without that machine. |
| A block spends `stall_s` in one hook, or a worker stays stopped | its agent | A new attempt. |
| No iteration ends within `stall_s`, or no byte of a sent message arrives for 30 s | the coordinator | A new attempt. |
| A block waits for the checkpoint store | its worker | Both stall clocks stand still. |
| One machine's kernel does not answer another's for 30 s | either end of the link | A new attempt, without one of the two. |
| A machine cannot start the job, or for 45 s cannot write an empty object to a store that takes the controller's | its agent | A new attempt, without that machine. |
| Uploads time out, but an empty object gets through | the worker | The worker keeps trying, and `status` says that saving is delayed. Meanwhile no machine is blamed for the store. |
| A machine gets notice of preemption | its agent, which tells the controller and the coordinators | The job moves, or else saves (`runtime/coordinator/notices.py`). |
| A worker's folders have been removed | the worker | A new attempt. |
| The leader hears few of its machines for 30 s | the leader | It resigns once, in case a standby hears them. |
| A rank is about to change a file that its job does not own | its worker | The job fails before the change, keeps its saved work, and names the command that continues it. |
| Every block waits, and no message is in flight | the coordinator | The job fails, naming who waits for whom. |
| The leader dies or is paused | a standby | It accepts links and reads the records while the lease runs out, and then leads. Every write is conditional on leading, and agents and coordinators ignore older leaders. |
| A machine has not dialled a new leader in 3 s, and the cloud does not list it | the leader | A new attempt, without that machine. |
| With 200 machines or more, reports wait for over a second, or the leader is new | the leader | For 5 s, recoveries and drains go first: policies and other passes run only every 10 s. |
| A bug raises an error in the controller | the controller | It undoes the change to that one job, or else gives up the lead and starts again from the records. |
| The controller itself was paused or cut off | the controller | It declares nobody dead for silence that it could not have heard. |

## As built for 0.6.0: when a job fails

| cause | outcome |
| --- | --- |
| An exception, mismatched calls or a deadlock | The job fails at once with a `JobError`. It names the block and the iteration, or who waits for whom. |
| Its code crashes, exits, runs out of memory, or spends `stall_s` in one hook | It rolls back. It fails after `tuning.max_rollbacks` (10) in a row without progress, or after three that took 5 minutes. The error names the block, the iteration and, unless memory ran out, the Python stack. |
| A kill from an unknown source | The same, after five times as many. |
| Lost machines or links | It rolls back. It fails only if no machine can start it, as below, or after 40 attempts without progress that stall or break though no machine is lost. |

After repeated rollbacks a job checkpoints sooner, so that it advances between faults. From the sixth it also waits before
restarting, for up to 60 s. If machines say that they cannot start it, `status` gives the cause, such as a limit on
open files. From the fourth in a row it waits 2 s, holding no machine, and then twice as long each time. It fails at the twelfth.

If its ranks cannot be restored, as when a file that they had open has changed, `status` gives the cause, and the job tries other machines. After three tries it turns from its
fast copy to its checkpoint, and after three more, over a minute, to its older checkpoint. It fails at the sixth try of a checkpoint, and a resume begins with the newest again.
A failed job [keeps its work](../docs/managing.md#saved-work).
