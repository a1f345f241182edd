# One controller for 1,000 machines

## The problem

The target is 1,000 machines, 400 jobs and 48,000 workers on under half a core, with `status` under 100 ms at p99 in a
stampede, and room for ten times that. This page is the first attempt. It met the load, missed the latency in two of five
harsh runs, and missed both by far at ten times. [The second](controller-in-slices.md) replaced its pacing of handshakes,
and built the queue that it rejects below. Today's numbers are in [the measurements](measurements.md#the-controllers-capacity).

Figures here are from `python -m benchmarks.controller_scale`: a real controller on SQLite, and stand-ins for agents and
coordinators on TLS sockets. The host had 32 cores and other work throughout; we have no run on a quiet one.

## What keeps a heartbeat cheap

A report is compared with the last in C, and answered with a cached frame. Nothing is rebuilt unless it differs. Policies
run as their job's report arrives, so they are spread over the second. Passes of the allocator are paced to a tenth of a
core, except those that a recovery waits for.

## The first benchmark flattered us

It gave 0.31 to 0.54 of a core in a stampede, and a p99 of 50 to 642 ms as the load average went from 26 to 140. 5x
finished once, at 0.86 of a core and 3.5 s. Caching addresses, committing a batch in one call and letting `status` wait
only for its own job's writes date from then. But its stand-ins differed from the real things in four ways:

| the stand-in | the real thing | what it hid |
| --- | --- | --- |
| Kept its HTTP connections open | One connection a request | uvloop accepts one a turn. At 3x and a load average of 230, `status` took 7.7 s at the median. |
| Sent loads with no samples | Sends samples | The policy never thought. It is 6 to 8% of the controller's time. |
| Reported all new ports at once | Reported as each seat started | 4,645 real seats started in 3,578 bursts, each a report and a whole directive. Agents now gather for 50 ms. |
| Ran for half a minute | Runs for hours | By the code, after a takeover all jobs would save their series in one second of each minute. Each now has its own. |

## Following the bottleneck

| where the time went | what we did | result |
| --- | --- | --- |
| The API's accept queue | Accept in bursts, as links did | With the rest of this table, at 3x and a load average of 29: p99 773 ms before, 184 ms after. |
| The same, tuned | 4, 16 and 64 a turn, four runs each at 1x | p99 36 to 144, 68 to 260 and 72 to 302 ms: noise. It stays at 64. |
| `send`, 16% | Answer every other report | With the next row, steady 1x went from 0.21 to 0.26 of a core to 0.18 to 0.21, side by side. |
| Decoding 48 unchanged seats | Compare their bytes first | 10.2 to 2.1 µs a report. |
| One pass granting to every job | About 4,000 seats a pass; recoveries are exempt | The live stampede's slowest pass: 66 ms before, on a busier host, and 34 ms after. |
| Collections of 220 to 365 ms at 10x | Collect the young generations early and often | At most 26 ms. |
| TLS handshakes, 11%, in runs of 64 | 8 a turn | **Worse**: see below. |
| Heartbeats, everywhere | `report_every_s = 2` | 10x finishes. |

We expected far more from the two savings on reports. At 1x a report costs about 130 µs all told, and at 10x about 80.
Our reading is that a lightly loaded process pays mostly for waking, with cold caches, which no saving in Python touches.

At 1x the changes did not improve the tail: the old code gave a p99 of 35 to 99 ms in four runs. The tail is the quarter
of a second in which 400 requests arrive together, and a run has only some 230 samples, so its p99 is the third worst.

Reading the collector's settings also showed that a full collection hardly ever came. A closed link was a cycle that held
its TLS buffers, and so was a deposed leader's whole state. Links now drop their callbacks, and a standby collects once.

## Bounding the handshakes made a collapse

With 8 accepts a turn and turns of 100 ms, callers waited in the kernel's queue for longer than their 7 s of patience. The
controller then shook hands only with callers that had gone. At 10x, 6,043 machines never got in, for the 80 s that we
watched. A fixed number is wrong either way, so it now starts at 8 and grows by 100 for each second that the queue has not
been empty. With that, and the slower heartbeat, all 6,666 new machines were in within about 13 s.

## Where it broke

At about 11,000 reports a second (8,500 machines and 4,000 jobs) the loop's timers run only every 7 to 10 s. We take this
to be libuv, which polls again, up to 48 times, while its array of 1,024 events comes back full. Links time out and redial,
and the stampede crawls. Nothing rolled back, since a controller that finds its ticks late blames nobody. With a standby
we expect it to lose its lease; we did not run that.

Two further designs were not built:

- **Queue the frames, and serve them for 5 ms a turn.** The API and the lease would then outlast any overload. But the
  controller would no longer see its own lateness as a pause, so every deadline (silence, roll call, redial) would have to
  allow for the queue. That risks false rollbacks, for a gain only above five times the target.
- **End the links in processes of their own.** Sockets and TLS are about half of the time at 10x, so this could double the
  room. `status` would still wait behind passes of 80 to 140 ms, so the allocator would have to become incremental too.

A slower heartbeat gives the same doubling for a few lines. It is a setting, not automatic, because it spends a second of
the margin against a false verdict.

## The live stampede

`benchmarks/stampede.py` passed on its first run, at 400 jobs. At 1,200 it found 76 rollbacks and 169 extra machines, and
the fault was its own. It signed up one host for all 2,700 machines, the cloud restates a host's whole list at each boot,
and the marks that machines were up came so late that the reaper ended machines in use. With 100 machines a host it
passes. That accident is also our evidence that its verdict can fail.

It costs the controller less than the other benchmark (0.26 against 0.35 of a core), since real boots spread the
handshakes and grants over a minute. But it has hundreds of waiting clients, and each long poll woke four times a second.
They now wake only when their job changes. Before this and the table's changes, at a load average of over 100, it gave
0.31 of a core and a p99 of 250 ms.

## Abandoned code bundles

A bundle is stored before its job is recorded, so a submission that was cut short left it for good. Listing the store for
folders with no job would also erase every checkpoint if a controller were ever pointed at the wrong records. So the upload
is recorded first, at the price of one more commit, and deleted after an hour. Each attempt has its own key, so a deposed
leader's late deletion cannot hit a retry's code.
