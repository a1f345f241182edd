# Rounds of a program that has no steps

**Problem.** The coordinator, the leases, the limit on rollbacks and the performance model all count iterations. An unchanged MPI program shows none.

**What ends a round.**

| option | judgment |
| --- | --- |
| A world collective | Many programs have none, or thousands a second. A drain is consistent anywhere, so nothing needs it. Not built. |
| Each worker's own clock | The workers' rounds drift apart by up to a whole round, and a state machine would read a clock. Not built. |
| The coordinator's tick (chosen) | One more message a second to each worker. All readings cover the same second. A resize takes about 3 s, nearly all of it while the ranks run. |

## What the model sees

A round lasts a second at any size. Six model ranks ran for 30 s on 6 workers, 30 s on 2, and 30 s on 6 again. The true fixed-size time was 70.1 s, and the true time 91 s.

| | work an iteration, on 6 and on 2 workers | time an iteration | estimate of the fixed-size time | of the time |
| --- | --- | --- | --- | --- |
| rounds as they are | 6.0, 2.0 | 1.0, 1.0 | 71.3 | 90.0 |
| each round divided by its busiest rank | 3.0, 2.5 | 0.5, 1.25 | 45.0 | 67.9 |
| rounds cut into units of equal work (chosen) | 3.0, 2.7 | 0.5, 1.34 | 70.0 | 89.6 |

In the first, a shrink looks like a third of the work. The second was our plan. It mends the rates, but spoils the sums on which slack
and lateness rest. The third keeps both, since a round is shared out among units without remainder. The model itself did not change.
A program has one phase, so ranks that are busy in turn look busy at once. That errs towards too many cores.
A unit has since become [a second of the fixed-size run](fixed-size-clock.md).

## A hang must not look like progress

Rounds that end by the clock would renew leases for ever, and each checkpoint of a hung program would reset the count of rollbacks. A flag
in `Done` alone would have needed a second watchdog. Instead, after a round in which no rank got further, the coordinator leaves the next
one open. The probes, the deadlock check, `stall_s` and the leases then work as they do for a hung step. A real deadlock of three ranks
was named 11 s after submission. It waits 10 s, since a timer could still send.

The first live test of that failed. mpi4py's `recv` waits in a probe, and each probe that found nothing counted as work.

A loop of `MPI_Iprobe` and `usleep` looked healthy, since waking up takes longer than the microsecond that a tight loop is allowed. Counting any stretch between two polls
in which the thread was mostly off its core failed twice. It is also true of a rank that has only lost its core, and the steps inside the next probe, with cold caches, still
counted as work. The rule now looks at whole turns: a loop dozes if it has used under 0.5 ms between each of its last two sleeps. Over 2 s, loops with sleeps of 10 µs, 1 ms and 0.1 s then booked no work.
On a very busy host such a loop still took twice as long to be named, so a rank now counts as polling if half of its processor time goes on that, where it was nine tenths.

**A stalled program was rolled back for ever.** Each new attempt ended one round and saved it, and the controller took the higher number for progress. Failing at the first stall would
be wrong for a rank that was only stopped. So after a program's own failure, the next attempt must get ten rounds further to count.

## Endings

- Each `Done` restates its ranks' statuses and any abort. Sent once, a status could still be on its way through the old coordinator when its successor ended the job.
- A rank that aborts also breaks its links, and its peers may report that first. So a broken link waits 2 s for a better cause.
- **A wrong guess:** that if one rank has ended and the others wait, the job must be over. A cut can hold a rank's last message after it has
  exited in good order, and the job would have failed for good. Now only a rank that never used MPI, or counts that show nothing in
  flight, end the job. Otherwise it rolls back.
- A round ends at another place in each attempt, so the audit cannot compare a program's checkpoints. Their digests would all have been that of no
  state, and equal. They now have none, and the final one has the digest of the files and the standard output.

## A moved program that the policy would not shrink

In one run of the cluster test the policy never shrank an idle job, and it was right: the job was late. An early rebalance had moved its
ranks, and the busy one polled `clock()`. After a restore the tracer adds the earlier processor time to each reading, so that rank ran
7.5 times slower, and a Python one 18 times. Having every restored process add its own past would turn all its clocks into system calls, which the
message library reads at each poll. So that is done only for a process that has stopped over 2,000 times a second, and at its next
freeze, when no thread is in the code that changes. Until then it is still slow, and so is one that polls `getrusage` or a thread's CPU clock.
