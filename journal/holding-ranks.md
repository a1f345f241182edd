# Holding ranks before anything is announced

**Problem.** The coordinator names each iteration one ahead, and never takes a `Go` back. That was safe while a block could always be
copied. A process can refuse: it may have a socket open, or a child that is ending. A prototype also showed that a drain may never
end, and it then killed the job after 30 s.

**Options.**

1. *Announce, and roll back on a refusal.* It needs no new message. But a job with one socket would never get past its first checkpoint. Not built.
2. *Let a `Go` be withdrawn.* Some workers would already have sent ranks away, so promise 1 and the audit would need a second kind of epoch. Not built.
3. *Capture first, and announce afterwards.* The `Go` is kept back, as it already was for a suspension. A capture changes nothing, so calling
   one off needs no undoing. It costs round trips, but only at boundaries where something happens.

**Choice.** The third. `Go`, `Prepare`, `Cleared` and `Part` kept their meanings, and the audit needed one new rule, for a program's end.

## The round trips

| version | why it changed |
| --- | --- |
| Flush everywhere, then detach and capture: two trips, as in the prototype | Links in the new library end pairwise, so a drain needs no phase for all ranks. |
| Drain and capture with one order: one trip | A test of files got a wrong answer. An image names its open files, and a rank that still ran renamed another file over one. |
| Drain and freeze, then capture: two trips | This is what is built. For the same reason all ranks are frozen in a move, though only movers are captured. |

The first plan also let a Python worker drain as soon as its own ranks had finished the step. That could hang: a rank's last message
may still be in its own memory, and its peer needs it to finish. So `Hold` leaves only after every `Done`.

From `Hold` to `Attach`, in ms: the median and range of six resizes, and each checkpoint. It is one run a row, on four cores of a host
with a load of 50 to 70. The simulated machines share that host, so there is no real network. Every run checked its answer.

| job | a quarter of the ranks move | a checkpoint |
| --- | --- | --- |
| program, 4 ranks of 1 MiB | 61 (52-108) | 19, 27 |
| program, 4 ranks of 256 MiB | 245 (217-1,082) | 37 |
| program, 120 ranks and workers | 647 (526-1,082) | 451, 566 |
| Python, 4 ranks of 256 MiB | 18 (16-22) | 41, 86 |
| Python, 32 ranks on 4 workers | 96 (67-154) | 467, 469 |

Memory is copied after `Attach`, so a rank stands for longer than this. The whole pause of the fourth row's moves was 256 to 626 ms.
A program's figures include the movers' transfer and restore, since its ranks share a directory. The prototype held other ranks
for only 10 ms, by leaving that race open. **On a real network this will be a program's main cost,** and it is the first thing to improve:
only movers that have a shared file open need the others to wait.

## Smaller decisions

- **A hold is for a move or for a checkpoint, never both.** Otherwise one rank that cannot be saved would keep all others from moving, and
  the race of a checkpoint on a switch would remain. We also made the two take turns, until a mutant without that rule survived:
  the gap after a refusal already lets moves in. The rule was removed.
- **Every hold ends in a new placement,** even one that is called off. So there is one way to resume, and no key is used twice.
- **"All are restored" needs no message.** A worker answers `OpenPlacement` only once it has all its ranks. Opening a placement after the `Go` is then a barrier.
- **Retries.** The first version waited 50 times the refused hold, to cost 2% at most. One slow message made that 10 s, and a resize was declined over
  two passing refusals. Now the next boundary tries again, and the gap grows as 1, 8, 27 and 50 times the hold.
- **Waves.** A block's move cost nothing fixed, so waves were as short as 5 ms. A rank's wave costs about 0.2 s. A program moves in one wave,
  since its ranks have no step to hide a move behind. For 32 Python ranks that mostly sleep, resized between 4 and 3 workers:

  | shortest wave | holds a resize | pause of a resize, s |
  | --- | --- | --- |
  | 5 ms | 9 | not recorded |
  | 0.1 s | 7 | 0.85-1.57 |
  | 1 s (chosen) | 1 | 0.50-0.60 |

- **PMI's exchange keeps nothing in a checkpoint.** Each rank counts its fences, and says again that it waits when it is restored. The
  coordinator passes no fence while ranks are detached. The model ranks caught the first version doing so between a call-off and its `Attach`.
- **A job that refuses at its end** gets three tries. Then its states are stored with the result, in one checkpoint. Stored earlier, they could
  be resumed from, and whatever else the ranks held would be silently gone.

## How it was checked

Model ranks with messages in flight run under the real worker and coordinator: 1,500 seeds with 6,579 faults found no broken promise.
The first 600 had found one bug, a division by zero in planning moves for ranks that had only waited. On real clusters, a program and
a Python job took 39 kills and 75 pauses of workers, ranks and coordinators, each within about 50 ms of a step of a hold or a handoff.
They made 72 resizes and 36 rollbacks, gave the right files, output and digests, and passed the audit. Cuts were tried only in the simulation.

**Left open.** The controller does not know that a job cannot move. It asks again at most once a minute, and may start a machine for that.

## As built for 0.6.0: holding ranks

A worker (`runtime/worker/core.py: Worker`) reaches its ranks only through `launcher/interface.py: Ranks`. A rank's snapshot may be
refused, and a `Go` is never taken back. So each wave of moves and each checkpoint begins with a hold (`runtime/coordinator/holds.py`):

| step | the coordinator sends | each worker | and answers |
| --- | --- | --- | --- |
| 1 | `OpenPlacement`, in place of the next `Go` | opens listeners, while its ranks finish the iteration | `PlacementOpen` |
| 2 | `Hold`, once all are at the boundary | drains its ranks' links, and freezes the ranks | `Still` |
| 3 | `AllStill` | captures the ranks that are to move or be saved | `Held`, with any refusal |
| 4 | `SaveStates`, or `Go` with the new epoch | copies or sends their memory | `Part` or `Cleared`, later |
| 5 | `Attach` | lets its ranks run on, with new links and keys | |

[Edits](../docs/files.md#steering-a-running-job) that are due are taken between steps 2 and 3 of any hold, or in a hold of their own (`runtime/coordinator/edits.py`).

After a refusal, a drain of over 20 s or a capture of over 2 minutes, the coordinator sends a plain `Go` and `Attach`. The job runs on as it was, and a
later boundary tries again. A resize is declined after 10 s of refusals. Ranks that share files, and those of a new attempt, attach only
once all are restored.

A program's ranks run on through its rounds, which the coordinator ends once a second. If no rank has computed, sent or printed in
one, the next stays open, so a hung program is treated like a hung step. It still ends for a resize, a stop, or a save of the work before it. The performance model sees a program's work in equal units
(`runtime/coordinator/meter.py`). Exchanges among all ranks, such as PMI's barrier, go through the coordinator
(`runtime/coordinator/fences.py`). A program ends with one checkpoint, of its files, output and exit status. Unless that is 0, the job keeps its earlier two as well.
A cancellation or a limit ends any job that cannot be saved in the same way, by killing its ranks.
