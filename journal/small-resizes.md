# A resize of small state

## Problem

Growing from 96 to 120 workers with 8 MiB of state lost 5.4 ms by the longest iteration, but 14.6 ms in all, against a
target of half of MPI's 23 ms. Nothing large moves, so the time had to be in many small things.

Everything here uses sleep for compute, with 120 workers on a 32-core VM. Splitting the total by stage gave 6-10 ms before
the move, 5-8 in its iteration and 1-3 after. A checkpoint, which fell in a third of the resizes, added 10 ms more.

Timers and fault counts round each event of each process showed why:

- **A boundary is bound by CPU.** All workers wake at once, and the last one starts its blocks several milliseconds after the
  first. With three workers to a core, whatever each does there is paid three times.
- **A newcomer took about 400 page faults in its first iteration**, at about 8 us each: 186 pages of malloc's heap and 144
  of Python's that it still shared with its template, and NumPy's code, which a fork does not map.
- **Each worker started an upload at the checkpoint's boundary.** With ghost rows the state is 23 MB, too much to go
  through the coordinator, so 96 threads made files while their workers were trying to start.

## Options

Commit 5cc24a5 has the first four, behind `EBBTIDE_TRY`. Milliseconds, as medians of 12 growths from three alternating runs.
The stages leave out growths that met a checkpoint.

| options | total | before, in and after the move | overhead of an iteration with a checkpoint (9 without) | kept |
| --- | --- | --- | --- | --- |
| none | 17.5 | 6.5, 5.7, 1.9 | 19.5 | |
| a newcomer rehearses, and uploads wait 20 ms | 12.3 | 6.3, 3.1, 1.4 | 15.0 | yes |
| those, and newcomers in `SCHED_BATCH` until they compute | 13.5 | 6.7, 4.0, 0.9 | 15.8 | no |
| those, and `Prepare` put off until the worker waits | 9.1 | 3.1, 4.7, 0.1 | 16.0 | no |
| all four | 14.9 | 7.1, 3.9, 1.4 | 16.3 | no |

**The rehearsal** plays a toy job's handoff in memory, and leaves about 40 faults for the first iteration. It takes 8 ms of
the newcomer's CPU, and happens only when a worker is told to take blocks of a running job, so starts, recoveries and idle
workers are as they were.

**Putting `Prepare` off** looked like the winner, but the last row contradicts it, and a second set of 15 growths had 7.3 ms
with it and 5.6 without. It also needs a timer, and can delay a growth by an iteration, which no measure here would count.

Not built: giving newcomers one block first. It would hide their cold start, but only by spending an iteration at the old
speed, 100 ms that neither measure sees. The idle scheduling class cannot be left again without privileges.

## The benchmark always asked at the worst moment

None of the options touched the 6 ms before the move, although a shrink, which opens links too, loses 1.5 there. The
timeline of three growths showed each request arriving within 25 ms of a boundary, so that 24 forks met it. The benchmark polled
every 0.5 s, starting from the boundary at which the last resize had settled, and an iteration takes 0.51 s.

Each request now waits a random part of an iteration first. The measures are unchanged. The table above is from before
that, and so shows what a request at the worst moment costs: **12.3 ms, still just over half of MPI's**.

Under the new timing, with the two commits alternating on one VM, as median / worst in milliseconds:

| commit | growths | longest | total | shrinks | longest | total |
| --- | --- | --- | --- | --- | --- | --- |
| 86e397c | 27 | 5.7 / 15 | 13.1 / 33 | 24 | 2.6 / 15 | 4.8 / 21 |
| da85411 | 109 | 3.9 / 12 | 7.5 / 36 | 105 | 2.6 / 16 | 4.2 / 24 |

So most of the gain is the code's, and little is the timing's. [The page of measurements](measurements.md#resizes) has the method.

## Wrong guesses

- That a woken newcomer was interrupting the worker that had dialled it. `SCHED_BATCH` would have cured that.
- That planning mattered. It takes the coordinator 7 ms, but only a collective could wait for it, and seldom does.
