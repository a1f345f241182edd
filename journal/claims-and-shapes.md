# Claims and shapes: the policy for shared cores

Its design has been replaced by [steering by measured load](steering-by-load.md).

Figures are simulated unless they say otherwise. `desk`, `thrash` and the like are the sample workloads; `fleet:50` is every
eighth job of `fleet`. Small pools are chaotic: a change that should not matter moves `desk` by up to 1%, and one that sends a
job back to whole cores by 10%.

## The problem

With a core for each worker, 0.3.0 was within 5% of the oracle and still saved nothing on real solvers: at fixed size 59% of the
billed cores were busy, and no size removes a barrier or a serial phase. Its policy had 121 constants, most of them about *when*
to spend slack, since with whole cores a second is cheaper at some loads than at others.

## What changes once cores are shared

Three observations removed most of the old policy.

1. **A sharing job's cost does not depend on its pace.** It pays for its computing, whether that is done early or late. So there is no
   price on time, and nothing to gain from spending slack. Slack is only a buffer, and building it up is nearly free.
2. **The cores needed to keep pace are bounded.** They are `work / (1.1 x fixed-size time)`, which is the fixed size times the job's efficiency,
   over 1.1. However the load swings, that is at most 0.91 of the fixed size. So the reserve against the worst cliff is one line:
   `slack >= wait x (1 - claim / (0.95 x fixed size))`.
3. **Slack is already an integrator.** It is the integral of pace minus 1. A claim that is proportional to the missing slack therefore has
   no steady error: if machines are too full, slack falls, claims rise and machines come. That is the whole of "how full may a
   machine be". There is no fill factor to tune.

So load is `cores used at its pace / cores claimed`, and the two thresholds are 4% either side of the load that the slack calls for.
The width is a separate choice, by one cost function over (workers, shared or whole): `policy/shapes.py`. The first version
met the targets for `thrash` (0.80 of the oracle), `stampede:100` (0.973) and `swings:100` (0.886) at its first run. All later work was on young
jobs, small pools and reversals.

## The guarantee

The trial in the design notes ran by nearest deadline alone, and a hopeless job starved the rest. Three ways to guarantee a claim were weighed.

| way | why not, or why |
| --- | --- |
| At every instant: a job with fewer cores than it claims goes first | That is weighted fair share whenever all are busy. The notes' model needs 1.70 times the work under fair share, against 1.18 by deadline. Not built. |
| A token bucket for each worker | The worker with one block more than the others runs dry first, and it is the one that the job waits for. Not built, except as a bound within one iteration. |
| **One virtual clock for each job, in its coordinator** | Every machine prefers the same jobs, so a job's workers run together. Machines need not know the claims at all. |

A first version dropped all debt at each iteration's end. Priorities are sent an iteration ahead, so that let a job run at twice its claim
and stay eligible. It now keeps one iteration of debt. 

A job that is behind first got the deadline `|slack|`, so that a hopeless one would make way. That is unstable round zero, where every young job is: one that
slips a little moves back in the queue, and slips further. On four real cores three such jobs took 1.53, 1.01 and 0.93 of their time, and with signed slack
1.10, 1.11 and 1.10. The deadline now folds back only at 120 s behind.

## What was tried

Each row changes one thing from the row's "before".

| change | before | after | kept |
| --- | --- | --- | --- |
| The serial phase goes ahead of all other work | `thrash` 0.802, `stampede:100` 0.975 of the oracle | 0.800, 0.973; with the next row, no difference at all | no (447fcfb has it) |
| A job's own workers take turns, instead of each running to its end | `desk` 275, `thrash` 8,406, a small herd 227 | 268, 8,248, 210 | yes |
| No new shape may be slower than the pace | reversals a job-hour: `cliffs` 1.22, `capped` 0.55 | 0.15, 0.00, for 2.6% and 1.0% more bill | yes |
| The reserve covers a boot and 10 s, not 40 s | `desk` 288; a herd off a cliff 1,606, worst stretch 1.053 | 280; 1,583, 1.057 | yes |
| The same, less 20 s than a boot | | `desk` 299; 1,541, 1.083 | no: too near the edge |
| Wider jobs (`WORKER_WASTE` 0.026 to 0.01) | `desk` 288 | 265 | 0.015; real workers cost more than simulated ones |
| A young job is made wider still, to use the claim that it must hold | `cliffs` 2,454, `capped` 1,556 | 2,410, 1,660, with twice the workers started | no |
| At most 1/8 of a machine for one job, not 1/4 | `scalable:30` 4,927, on 17 machines a job | 4,900, on 24 | no: one death would roll back 40% more jobs |
| At most 1/2 | | 5,165 | no |
| Machines evened to within 1.5%, not 3% | `scalable:30` 4,927 | 4,881, with as many moves | yes |
| Less headroom (launch at 100%, release at 98%) | `scalable:30` 4,927, `desk` 268, a parallel set 2,088 | 4,923, 268, 2,117 | no |
| Feedback over 500 s, not 200 | `scalable:30` 4,927 | 4,973 | no |
| Thresholds 2% apart from the middle, not 4% | 4,927, 16 changes of claim a job-hour | 4,927, 30 | no |
| Keep 3% of the time so far in hand as well (4% was kept) | `desk` 261, `scalable:30` 4,911, `thrash` 8,191; worst stretches 1.04, 1.09, 1.08 | 257, 4,876, 8,473; 1.02, 1.06, 1.06 | yes |
| Never claim less than the use (it could be 0.6 of it, and then 0.9) | `desk` 257, `stampede:50` 2,847; in a drought, steady jobs fell to 1.085 beside a hungry one | 258, 2,847; they kept their slack | yes |
| A job may save 2 s of its claim, not 5 | `scalable:30` 4,876, `sudden:30` 2,088 | 4,885, 2,078 | yes: see real-fleet.md |
| Remember the overhead of each kind of shape | on rough hosts, `fleet:50` 1,319 with one job late, `desk` 351 | 1,235 with none, 322 | yes |
| Begin to share only with 2 s of slack | meant to stop early returns to whole cores | they came from workers running in rounds; see above | no |

## Wrong guesses

- **That a claim which covers a job's use keeps it on time.** It does not if the job has nobody to borrow from. On `desk`, most jobs had gone
  back to whole cores, and one that still shared sat in the holes between them. It had 19 cores on average for a use of 17, but never more than 19 at
  once, and it ended at **1.178**. The guard then looked only at jobs that claimed 1.25 times their use. Now a job counts the time that it loses while its
  claim covers its use, and takes whole cores when that would use up its slack within a minute.
- **That efficient jobs should keep whole cores.** Alone, they should. In a mix they are the best neighbours, since a wide job that scales can use
  any idle core. Without them the sharing part of `desk` was small, and its jobs were crowded out one after another (312, against 275). So sharing gets a credit,
  `FILLER_GAIN`, and only a job that keeps over about 97% of its cores busy stays whole.
- **That a job which is behind should catch up at any price.** In the first live run, on an overloaded host, jobs began 10 s behind, and one of 48 workers
  asked for 120 whole cores. The pool went from 23 machines to 35. No simulation had shown it, since simulated jobs start on time. Time is
  now priced, and whole cores stop at 1.25 times the fixed size.
- **That slack should be spent.** The first version let a job with spare slack take a shape slower than its pace, as 0.3.0 did. It saved little, and
  every such shrink was undone within three minutes. Later, spending it through the claim went too. If cost does not depend on pace, giving slack
  away buys nothing at all. I had written that down as the first observation, and still took an hour to act on it.

## What limits the bill now

On long runs 91-95% of the billed cores compute, and boots are another 1.3%. A target near the floor cannot be met: `scalable` has its floor at 0.88-0.89 of the oracle, so
0.92 would leave 3-5% for boots, overhead and idle cores together.

Short runs pay for the reserve. A job begins with no slack, so it must claim 0.95 of its fixed size. A job with a long serial phase can gain only about 0.1-0.25 s
a second, however wide it is, and needs several minutes before its claim falls to its use. Its unused claim is lent, but only wide jobs can take it. Dropping the
reserve would meet the target on `desk` and make a herd late whenever it ends soon after a cliff. We kept the reserve.
