# A controller that works in slices

## The problem

After [the first attempt](controller-scale.md), 10,000 machines needed a slower heartbeat set by hand, and `status` then took
seconds in a stampede. A profile showed no hot spot: sockets and TLS were about half, the allocator 12%, policies 5%. So no
saving would do. The fault was that a turn of the event loop served everything that was ready, and a call needs six turns.

All figures are from `python -m benchmarks.controller_scale`, with stand-ins for agents and coordinators.

## The design

- **One inbox.** Reports, commands and the cloud's replies queue in order, and are served for 2 ms a turn. The slice grows
  with the queue's age, so that API calls cannot starve it.
- **A step is a generator.** The inbox waits while one is under way, so the allocator sees a world that stands still, and
  needed only a few `yield`s. Reads go on between the slices. We chose this over an incremental allocator, whose one
  missed invalidation would give a slot away twice. The simulator's reports for `stampede` and `drought` are unchanged
  to the byte.
- **Deadlines are judged by how far the queue has been read.** That answers the first attempt's fear of a queue. A verdict
  is late by the queue's length and no more, until that passes 2 s and counts as a pause.
- **Handshakes wait in a lobby,** one a turn, and a caller that has given up costs no handshake. While callers queue,
  machines with no link, and coordinators, are excused. A machine that is silent on an open link is not.
- **The heartbeat follows the fleet's size,** jobs first. With a beat of 2 s, either the verdict comes a second later or a
  report may be a second less late. We chose the first: a false verdict costs a rollback, and large fleets have more
  chances of one.

## The steps, at ten times

Single runs, on a host whose load average went from 12 to 30, so only large differences mean anything.

| what we tried | stampede: `status` p99 | what it showed |
| --- | --- | --- |
| Inbox and slices, machines still at 1 s | unfinished after 75 s | Turns were short, but the queue grew to 10 s. The beat has to slow. |
| Machines at 2 s | 482 ms | Handshakes and grants took the loop from reports, which queued for 5 s. |
| Both held back while reports queue | 222 ms | One turn of 310 ms. We put it down to the stand-in cloud, which posted 6,666 boots at once in the controller's process, and no longer does. |
| Slices that grow with what others took of the loop | 175 ms | These were in from the start, and three such slicers fed each other up to 20 ms each. |
| Slices that grow with their own wait; one handshake a turn | 95 and 93 ms | Kept. |

## Old against new

On a quiet 32-core machine, in turn, three runs each: 4b9d58f, with `--report-every 2` at ten times, against da33823 with
its defaults. Both had the new stand-in cloud.

| | old | new |
| --- | --- | --- |
| 1x stampede: `status` p99 | 140, 30, 91 ms | 15, 30, 63 ms |
| 1x stampede: cores | 0.49, 0.36, 0.41 | 0.42, 0.49, 0.41 |
| 10x stampede: `status` p99 | unfinished, 13.3 s, 11.9 s | 94 ms, 80 ms, unfinished |
| 10x stampede: length | 53, 51 s | 64, 69 s |
| 10x steady: `status` p99 | 335, 535 ms | 51, 48 ms |
| 10x steady: cores | 0.89, 0.84 | 0.95, 0.98 |

"Unfinished" is a run cut off at 130 s, where the other new ones took about 115 and 125. Its output was lost. Slicing buys latency, and
costs a tenth more CPU and a longer stampede.

## What the unfinished run led to

Its host had used 60% more CPU than the others', which smelt of redialling. At 13 times we then saw a queue of 8 s, 1,200
links dropped, and 30,000 workers vanish from the count, which we take for false rollbacks. Two faults explain it:

- The inbox could grow without end. A link now has one place in it, and after a second's wait only its newest report is read.
- "Crowded" meant that the lobby was full. But when most callers have given up by their turn the lobby is empty, however
  long the kernel's queue, and coordinators that cannot get back in are blamed. It now means that this queue has not been
  empty for a second.

With those (4835962), 13 times finished with no rollback, though on a quieter host. So did ten times with the controller
held to half a core for 70 s, through a queue of 7.5 s and dropped links. The same commit spaces batches by 5 µs a link; we
did not measure that alone. The comparison on the quiet machine was not repeated. [The page of measurements](measurements.md#the-controllers-capacity)
has that commit's figures.

## What did not help

These were small, and were not committed.

| idea | measured |
| --- | --- |
| Let reports gather for 10 ms once the inbox is empty, for warmer caches | 0.320 of a core against 0.316, side by side at 2x. |
| Serve the API's callers from both ends of their queue | In a burst of 400 commands, 3.0 to 3.2 `status` calls took over 50 ms either way. `/health` hardly ever did: the wait was for the commit, not the queue. |
| A GIL switch interval of 0.5 ms, for SQLite's thread | 3.4 and 4.0 such calls, against 2.6 and 3.4. |

What we kept of that: `status` waits only for the commit that holds its job, and is answered first. That gave 2.6 and 3.4
against 4.8 and 4.5 for the first half, and noise for both together.

## What is left

The core is nearly full at ten times, and the profile is still flat. The next doubling is to end the links in processes of
their own, which would also let machines keep their 1 s beat. We did not build it: a paused or killed controller would then
be several processes to reason about, for a gain only beyond four times the target.
