# One controller for 1,000 machines

## The problem

The target is 1,000 machines, 400 jobs and 48,000 workers on under half a core, with `status` under 100 ms at p99 in a
stampede, and room for ten times that. The load is met. The latency was met in two runs, and missed in the
others, most of them on a busier host; we have no run on a quiet one. The tenfold room is not there.

Figures are from `python -m benchmarks.controller_scale`: a real controller on SQLite, and stand-ins for agents and
coordinators on TLS sockets. All 400 jobs go from 40 to 120 workers at once, and machines arrive ten times as fast as
real ones. The host had 32 cores and other work; its load average is given, since it dominates the latencies.

## What keeps a heartbeat cheap

A report is decoded, compared with the last in C, and answered with a cached frame. Nothing is rebuilt unless it
differs. Policies run as their job's report arrives, so they are spread over the second. Passes of the allocator are
paced to a tenth of a core, except those that a recovery waits for.

We expected decoding to dominate, and planned to skip it for unchanged reports. In the profile it was 8%. The socket
and TLS took about 30%, and the core's handling of reports 25%. So the protocol was left alone.

## Measured

| size | load average | stampede: cores, `status` p50 and p99 | steady: cores, p50 and p99 | pass |
| --- | --- | --- | --- | --- |
| 1x, first version | 26 | 0.54, 2.8 ms, 112 ms | 0.34, 2.2 ms, 19 ms | 17 ms |
| 1x, addresses cached | 46 | 0.52, 2.4 ms, 50 ms | 0.33, 2.2 ms, 21 ms | 14 ms |
| the same again | 36 | 0.48, 2.2 ms, 58 ms | 0.29, 1.7 ms, 13 ms | 14 ms |
| 1x, one commit call a batch | 49 to 76 | 0.31, 3.9 ms, 161 ms | 0.20, 2.0 ms, 60 ms | 12 ms |
| 1x, accepting in bursts | 140 | 0.31, 65 ms, 642 ms | 0.22, 19 ms, 207 ms | 15 ms |
| 2x, one commit call a batch | 49 to 76 | 0.48, 9 ms, 170 ms | 0.34, 5.6 ms, 195 ms | 26 ms |
| 5x, before both changes | 25 | 0.86, 307 ms, 3.5 s | 0.85, 68 ms, 2.1 s | 55 ms |

No finished run had a rollback. Memory was 150 MiB at 1x and 530 MiB at 5x. On a busier host the process also gets more
reports in each turn, so the fall in cores is not all ours.

## Where it breaks

- **Each step of a batch waited for a turn of the event loop**, and every read waited behind all of them. A batch is now
  one call to the store, and a job's `status` waits only for that job's own writes.
- **uvloop accepts one connection a turn** (19 in 20 turns, with 200 waiting). In one 5x run 3,144 new machines never got
  in, while the API went on answering. Our reading is that each was reached only after it had given up and redialled.
  Listeners now accept 64 a turn.
- **10x did not finish** in about two minutes, before those changes, with the controller at a whole core. Two 5x runs after
  them did not finish either, but at load averages of 90 to 140, so they show nothing. Both want repeating on a quiet host.

At 120 to 200 microseconds a report, one core is full at 5,000 to 8,000 reports a second, and 10x sends 14,000. Getting
there needs fewer messages (a coordinator's beat riding on its agent's), or links ended in processes of their own.
