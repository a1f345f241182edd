# Choosing a job's size

**Problem.** The lowest bill with no job later than 1.10 times its fixed-size time, for jobs that may end at any moment
and wait up to 90 s for a machine.

All figures here are simulated. Unless one says "fleet", jobs ran one at a time through the real gauge and policy, growth
came after a boot, and no slot was ever idle. Cost is worker-seconds over the oracle's. `swings` means its first 160
jobs, `stampede` its first 80, and `mixed` 100 generated ones.

## Designs

| design | `swings` | `stampede` | `thrash` (resizes, reversals a job-hour) | `mixed` |
| --- | --- | --- | --- | --- |
| fixed size | 1.435 | | | |
| fixed size, rebalanced | 1.156 | | | |
| even pace: the smallest size that keeps it (87b4c93) | 1.039 | | | |
| even pace: the cheapest size that keeps it (9987188) | 1.032 | 1.045 | 1.015 (5.7, 0.71) | 1.017 |
| a price on time, with a prior that expects a lull (9987188) | 1.033 | 1.043 | 1.027 (1.6, 0.07) | 1.022 |
| **a price on time, from the job's past alone** (182e60b) | 1.029 | 1.037 | 1.018 (1.9, 0.04) | 1.017 |

No job was late in any. With the fixes below, the last is at 1.030 on `swings` and 1.017 (2.0, 0.00) on `thrash`.

- **The cheapest size is not the smallest.** With 720 blocks, 103 workers are as fast as 119. Choosing by cost was worth
  twice as much as anything that came after.
- **The price gains little on the bill:** 0.3% on `swings`, 0.7% on `stampede`, nothing on `mixed`. By hand, a job that
  alternates between heavy and light work should gain 8%. But a job sees one or two swings in its life, and one that
  starts light cannot borrow from the heavy part. We keep the price for a reason that we had not expected: it says what
  a resize is *worth*, so the job sits still when little is at stake. That took `thrash` from 5.7 resizes to 1.9.
  `even_pace=1` still selects the other design.
- **Wrong guess: bank slack against a lull that has not been seen yet.** Most jobs never spent it. Their mean stretch
  fell from 1.032 to 1.016, and the bill rose.
- **The constants hardly matter.** Nine variations of the horizons and hurdles gave 1.028 to 1.030 on `swings`, and 1.015
  to 1.018 on `mixed`. Only the hurdle for a move showed: halving it saved 0.15% on `thrash`, but took its reversals from 0 to 0.14.
  So the samples were looked at in choosing them, but there was little there to fit.

## The reserve

A size is taken only if the slack covers a whole boot at the worst load that the size could have. The worst case needs no
guess about how high a cliff is: as parallel work grows, load tends to the ratio of this size's busiest share to the fixed
size's. At or above the fixed size over 1.10 the reserve is zero, which is why the job needs no warm spare.

Two cautious choices were nearly free on `swings`. Assuming that the imbalance which slows the fixed-size run may vanish
cost 0.11%. Allowing four long iterations for a decision to take effect cost 0.01%.

## Which average

One moving average cannot serve both a cliff and a wave as long as a boot. The policy keeps four, from a fifth of a boot
to twelve, and uses whichever has best foretold the next two boots. When the slack is down to the reserve and the last
two iterations are far above the average, it goes by those.

## What the tests found

- **Asking for too few, a boot at a time.** A job at 9 workers met a cliff and asked for 12, 16, 24 and 32, reaching a
  stretch of 1.107. Its fixed-size share was averaged over 32 iterations, and the slack lost while waiting was not
  counted. Now two surprises running restart that average, and a larger size must have its reserve on arrival. It asks
  for 48 at once, and its stretch never passes 1.03.
- **A price that depended on the present size.** We priced the slack *above the reserve*. A small size has a large
  reserve, so time looked dear there and cheap one size up. A steady job went 21, 24, 21, 24, every 400 s.
- **A steady job still did not settle.** It alternated between a size that just loses slack and one that just gains it,
  about twice an hour. That is the cheapest way to use all of the 10%, but it is also the swinging that people report of
  other autoscalers. Hurdles of 2% and 4% did not stop it, nor did spending slack eight times more slowly: noise in the
  predicted load let the smaller size back in. Now a size that had to be given up needs 120 s of spare slack, or a
  change in the work. Fifteen steady jobs, most of them mainly serial, pay 1.8% more for it; `swings` pays nothing.
- **A job 90 s behind did not grow.** At the marginal price, the net gain of a move is of second order, and fell under
  the hurdle. Being behind now puts a floor under the price.
- **A wish is not a resize.** The hurdle for turning round fell with the time since the last *wish*, but the pool may
  grant one minutes later. With live overheads charged, `thrash` had 0.04, 0.04, 0.07 and 0.11 reversals a job-hour (at
  0.5, 0.8, 1 and 1.2 times those overheads), and four of the five that we read followed a late grant of growth.
  Counting from the change of size gives 0.04 in all four, at the same bill. One reversal is 0.04, so the evidence is thin.

## Young jobs in small pools

Twelve fleets of ten jobs, each job about ten minutes long, showed what long jobs hide.

| variant | worker time | bill |
| --- | --- | --- |
| as tuned on long jobs (e4cf5ac) | 1.072 | 1.292 |
| even pace | 1.065 | 1.284 |
| a lower hurdle for a move in the same direction as the last, and none for the size of a shrink | 1.063 | 1.276 |
| **and growth charged a boot, spread over the job's age** | 1.062 | 1.274 |
| and no reserve against the imbalance ending | 1.048 | 1.265 |

The last line is tempting, and no workload file could make it late, since their hot spots never fade. A real solver's active
region can spread, so we keep the reserve, and short unbalanced jobs pay for it.

**Young jobs no longer outgrow their fixed size.** In a live `desk` (commit 7819a5a), a job seven minutes old bought a machine
to go to 120 workers from a fixed size of 96, and ended with 71 s of slack unspent. The price on time assumes a future
like the past, and spare slack is spent over ten minutes at least. Now only a job twice that old, or one that is behind, may do it.
We tried that one age. Small pools went from 1.2768 to 1.2743 and two-job pools from 1.3319 to 1.3280; `stampede` from
1.100 to 1.097, with its reversals down from 0.27 to 0.12 (both with the change above); `swings` stayed at 1.046. The table's
"even pace" line had hinted at this, and the hurdle for a boot had not been enough.

On `heavy`, a fleet of two jobs, the policy at first billed 117 against `fixed`'s 108: it paid for resizes that freed no
machine. A wish now says whether a shrink only saves money, and the pool puts those off. That gives 109.

## The rivals

The grid search (64 jobs of `swings`, alone) shows one trade and no way round it. `static` with `upper` 0.95 costs 1.200
with `lower` 0.2 and no late job, 1.156 with 0.3 and 3 late, 1.087 with 0.4 and 15 late, and 1.014 with 0.5 and 25 late.
`hpa` at its defaults costs 1.006, with 26 of the 64 late. Settings that had no late job among 64 did not always keep that
among 800: both finalists of `live-thresholds` and one of `hpa` had 3 to 11.

## What it cannot do

A miss that nothing foretold costs a boot. In a test where communication leaps as soon as the job is below its fixed size,
the job was at a stretch of 1.19 early in its life before it had its workers back. It caught up, but had it ended then it
would have been late.
