# Who waits when slots are short

All figures are simulated.

## Least slack first is not an even share

The design says to serve the job with the least slack first. Nobody is made to shrink, though, so whoever is served
first keeps everything that it asked for, and a job that is behind asks for its maximum.

The sample `drought` could not show this: its worst stretch was 1.092, since the pool still holds enough machines when
the cloud dries up. Lowering its capacity changed nothing, for the same reason. So we built one that bites: 30 jobs
whose work jumps 200-fold after a long lull, with the cloud cut to part of their fixed sizes. We compared plain order
with rationing, in which each job may grow only to the same fraction of its need (or of its fixed size, if that is
less), and least slack then decides the order.

| capacity | jump spread over | order only: stretches (deviation) | rationed |
| --- | --- | --- | --- |
| 80% | 10 s | 1.04-1.20 (0.041) | 1.06-1.16 (0.023) |
| 50% | 10 s | 1.14-1.33 (0.039) | 1.24-1.33 (0.015) |
| 50% | 150 s | 1.09-1.34 (0.068) | 1.19-1.32 (0.029) |

Rationing halves the spread at the same bill, and is kept. It had jobs creep up a worker at a time as the level rose,
so a part of a growth must now add 15%. At 80% that cut resizes from 40 to 35 a job-hour, and widened the deviation to
0.029. Most of those resizes are the policy's, outside the drought.

What remains uneven comes from jobs that grew before the refusal. Curing it means forcing a shrink, which we promise
not to do. For the same reason slots beyond a fixed size are lent only out of quota that no job is promised. That
protects against the quota, but not against a capacity that the cloud has yet to reveal.

## A start in time, without idle slots

A new job must start within 15 s plus the longest boot, yet waiting costs it no slack, so by slack alone it would lose
to every growth. Ranking it first instead makes it sit on warm slots that a running job needs now. So a new job counts
on the machines launched up to 8 s after its submission, which will all be up in time, and reserves only what they do
not cover. As those machines come up and others take them, its reserve grows to match.

On 28 generated workloads (a quota that just fits, half of that, droughts, 1 to 128 slots a machine, boots of 0 to
300 s, all faults at once) the yardstick found no slow start and no late job.

## Counting demand once

The allocator keeps no list of reservations. Each pass compares what all jobs will hold with what is up or on its way.
That one sum gives launches, releases and the withdrawal of a queued request, and a successor has nothing to rebuild.
Its weakness is a handoff that never ends, whose slots would be counted on for ever; after 60 s they are not.

A seeded storm of kills, drains, restarts and droughts (`tests/scheduler`) failed on 2 of its first 12 seeds: a recovery
that had taken extra slots on one of its old machines then claimed a negative number there. Since the fix, 400 seeds
pass.
