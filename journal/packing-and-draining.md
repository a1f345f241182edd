# Turning fewer workers into fewer machines

A policy saves worker-seconds, and the cloud bills machine-minutes. The difference is the allocator's, so the simulator
splits each bill into slots that work, slots that warm up, boots, idle slots and rounding. Every figure here is
simulated, as a multiple of the yardstick's oracle. The policy changed while these were measured, so compare only within
a table.

Three benches, of which the first two are generated and share nothing with `workloads/`:

- **small:** 36 pools of 10 jobs of about 10 minutes, all submitted within 90 s, with loads of any shape;
- **medium:** 6 pools of 30 jobs of 15-40 minutes, submitted over 25 minutes;
- **large:** the sizes that the policy chose on `swings`, replayed without feedback, with handoffs of 2-8 s.

## Moving workers is nearly all of it

| | small | medium | idle part, small | idle part, medium |
| --- | --- | --- | --- | --- |
| release only machines that fall empty | 1.335 | 1.200 | 0.171 | 0.123 |
| also move workers off a machine | 1.252 | 1.117 | 0.077 | 0.034 |

The plan was to drain the emptiest machine. But a move costs a job milliseconds and a machine costs a minute, so *when
a machine's minute ends* matters more than how full it is. The allocator waits until a whole machine's worth of slots
is idle, and then takes a machine within 20 s of its next minute, by fewest workers and soonest end. Windows of 12 s and
35 s gave 1.253 and 1.250 on small, against 1.251. Ignoring fullness altogether cost nothing on the bill and a tenth
more moves.

The first version wasted about half of its moves on medium. It began emptying machines that a slow job could not leave
in time. And it moved a coordinator alone while there was no room yet for the workers, which kept the job busy just
when room came. Timing each job's handoffs, and holding the coordinator back, cut moves from 10.0 to 5.4 a job-hour at
the same bill.

Where moves are dear, a job's slack has a say: see [rough-hosts.md](rough-hosts.md).

## What did not help

What is left on small is 12 points of boots, which the start promise makes us pay, and 8 of idle slots, of which half a
machine can never be released. We expected cleverness to win several points there. The first four trials are switches in
commit f28154e.

| trial | small | medium | verdict |
| --- | --- | --- | --- |
| as built | 1.251 | 1.116 | |
| put off a shrink until its slots are needed, or free a machine | 1.243 | 1.114 | see below |
| buy no machine for the last fifth of a growth while the job has slack | 1.249 | 1.114 | too little for overruling the policy |
| wait 6 s before launching for a new job, in case others shrink | 1.251 | 1.116 | nothing |
| cancel surplus boots even while jobs wait | -0.001 | +0.002 | nothing, and it risks slow starts |
| wait 40 s before buying machines for growth beyond the fixed size (not committed) | -0.002 | -0.001 | too little |

## Putting off shrinks: removed, and brought back

Idle slots are paid for anyway, so a job might as well keep them and earn slack. With the first policy that saved 0.008
on small. Once `adaptive` weighed the cost of its moves, the gain was 0.001, and we removed it.

That was the wrong bench. On `heavy`, with two jobs, `adaptive` cost 117 minutes against 108 for `fixed`: its shrinks
freed no machine and spent the slack, and it then bought machines to win the slack back. A pool of a job or two is
what a new user has, so we added a bench of 60 two-job pools.

| | two jobs: bill | resizes a job-hour | `heavy`, minutes |
| --- | --- | --- | --- |
| `fixed` | 1.794 | 0 | 108 |
| shrink at once | 1.381 | 8.6 | 117 |
| shrink when it frees a machine or serves a job | 1.327 | 4.5 | 109 |

A shrink can also be meant to speed a job up, when communication outweighs its work, and putting that off would make it
late. So the policy marks the shrinks that only save money. The rivals mark none: their users set thresholds, and
expect them to act. `heavy` still costs one minute more than at fixed size.

## The last machine of a growth: rejected, and brought back

A live run of `desk` held a machine for five minutes, 1.6% of its bill, to take one job from 94 workers to 96. We had
rejected a cure, above, because the pool would overrule the policy by guessing which growth is needed. But the policy
knows: a size whose reserve is zero can lose no slack. So a wish now names the smallest such size, and the pool trims a
growth to no less than that when the rest would take a machine that is mostly idle.

| the last machine is bought if it is | two jobs | small | `desk`, minutes: mean and range |
| --- | --- | --- | --- |
| needed at all | 1.3347 | 1.2775 | 304.6 (302-308) |
| over half full | 1.3330 | 1.2768 | 303.3 (300-308) |
| **over three quarters full** | 1.3316 | 1.2768 | 302.6 (300-306) |
| full | 1.3322 | 1.2765 | 302.6 (300-306) |

`desk` was run 16 times, with overheads from 0.4 to 1.6 times those measured. The gain on the generated pools, 0.05-0.2%,
is no larger than the first time, and `desk` gains more than they do: it was the case that made us look. We keep it because
no job was late and it made no more resizes. What remains in small pools is boots (12 points) and the half machine
and last half minutes that are paid for anyway (7).

## Keeping a job together

Filling holes scatters jobs. On large, a job that could fit on about 2 machines spanned 5.3, and each of those is a
machine whose loss rolls it back. The bill hardly cared what we did (commit eb1960f), so we chose on spread and moves.

| large | bill | moves | machines a job | launched |
| --- | --- | --- | --- | --- |
| before | 1.0419 | 4,429 | 5.31 | 1,027 |
| a handoff also brings stragglers to the job's own machines | 1.0422 | 3,565 | 4.33 | 1,028 |
| ... and also merges them into any large hole | 1.0423 | 3,828 | 4.40 | 1,003 |
| break into an empty machine before using small holes | 1.0420 | 4,240 | 5.01 | 1,047 |
| drain the machine with the fewest tenants | 1.0420 | 3,017 | 5.84 | 1,024 |
| release only after 10 s of surplus | 1.0423 | 2,820 | 4.78 | 1,000 |
| release only after 30 s of surplus | 1.0437 | 2,037 | 4.34 | 888 |
| keep 0.4% of the pool idle | 1.0420 | 2,968 | 4.73 | 950 |
| **stragglers home, and 0.4% kept** | 1.0419 | 2,486 | 4.19 | 927 |

Draining by fewest tenants backfired: it breaks up the well-placed jobs. Tidying had a trap of its own, which the test
of row 23 caught. With a handoff of over 30 s the stragglers' old slots counted as stuck, and one machine too many was
bought. Now nothing is tidied while the pool is short of slots, and a handoff counts as stuck after 60 s.

A job still spans twice the machines that it must. Fixing that takes moves that free no machine, and we make none.

## As built for 0.6.0: when ranks move

On whole cores, and under every policy but `fixed`, ranks are dealt by their measured costs and the machines' speeds, moving as few as possible.
A rebalance must save 0.8% of the parallel time, and win back twice its pause. Many small moves fragment the partition, so a job
with under 1 MiB a worker is repartitioned when that saves as much. A job asks to leave a machine that is 1.5 times slower than
its others.

## As built for 0.6.0: machines

- A job that has whole cores, or that sends much, is packed on few machines. Any other takes at most a third of each machine, so that others compute while it waits.
  Beside jobs that share, a new job takes no gap of under half a machine unless it fits there whole, as long as a machine can be added.
- A machine holds at most 16 workers a core, and fewer if their memory requires it.
- Machines are launched for the shortfall between the room that jobs want and what is up or on its way. The only spare capacity that is kept
  for future demand is what the operator sets in `spare_machines`, as far as the cap allows.
- Where the free cores are in fractions too small for a waiting job, a machine is added: without delay for a start, a recovery, a
  preemption or workers of several slots, and otherwise after 20 s. If none can be added, other jobs' workers are moved to join the fractions.
- Once a machine's worth of cores is idle, a machine whose paid minute is about to end is emptied, and released 3 s before the
  next. A job with little slack is moved to save money at most once in 20 of its pauses, or 100 on whole cores, unless it is far behind and a third of the pool is idle. One under `fixed` never is.
- A drained or preempted machine is emptied with no rollback, if the notice outlasts the move and any boot that it needs.
  Workers leave after about three iterations, and a coordinator after about seven. Workers that stay finish any save
  that is under way. A job that cannot leave saves 5 s into the notice and again near its end, even with no controller.
- A slow machine gets no new work, and is replaced after 30 s. A packed job leaves it only all at once. A job leaves a machine on which it has failed three times in
  5 minutes. It leaves at once one that cannot start it, or cannot reach its other machines or the store.
  After two stalls, or two declined moves, in a row it leaves the machines concerned in turn. It goes back there only
  if it could not otherwise run. At the quota, the emptied machine is released before it is replaced.
