# Choosing among spot offers

An *offer* is a type in one zone and market, which EC2 calls a capacity pool. Nothing here has run on a real cloud.

## The problem

[The fallback](ec2-fallback.md) went down a list of like types, and stayed with the first that gave machines. Reading it beside EC2's guide and Karpenter showed five faults.
The whole fleet filled one offer, so one wave could take it all, with both holders of every fast copy. Replacements were asked of the offer that was being reclaimed. Early warnings went unread.
An on-demand machine stayed for as long as it was used, at three times the price. And none of it could be tried, since the simulated cloud sold one kind of machine.

## Who chooses

| option | outcome |
| --- | --- |
| The cloud, through `CreateFleet` | It cannot know a job's arithmetic or slack, and the earlier objection about user data stands. |
| A planner of markets beside the fallback | Two parts would each decide what the next launch asks for. |
| **The fallback itself, with a ranking in place of its cursor** | The choice is still written into the token, so a lost answer still buys nothing twice. The test of that passes unchanged. |

The ranking is a tuple, and only its last entry is money: known to compute differently; refused in the last minute; on-demand; another processor than the pool's; reclaimed in the last five minutes; the price of a core.
We first thought of one score with a price for each risk. But no price is right for "this job cannot use it", and a tuple can be read in a log.

Four things are added to the price. They are judgements, and not measurements:

- **25% times the offer's share of the pool,** and no launch takes over a third of the pool. At equal prices, nine machines come as three of each of three types. An offer that is a quarter dearer than the cheapest is used only when that one fails.
- **15% outside the pool's main zone.** Placement knows nothing of zones, so the purchase is all that keeps a job in one. Another zone's spot now comes before this zone's on-demand, which reverses the earlier rule: 65% of the price outweighs the traffic.
- **3% for each halving of the machine.**
- **The slots that nobody needs, over the whole pool's.** Dividing by the need, as we first planned, would always choose the smallest machine, since a large pool grows by a few cores at a time.

The quota counts machines, and admission counts it at the largest size. So a smaller machine is bought only while the quota would still hold every admitted job. Otherwise a job that needs most of the quota would fill it with small machines, and then be too large for it.

Prices come from the settings. Asking the cloud would need a call, a permission and a price list for on-demand; EC2's spot prices move over days.

## Arithmetic

Jobs were already kept to one fingerprint, by buying and seeing. With several processors on offer that search would give up after three rounds of the cheapest. So each offer names its processor, and the ledger records a digest of what each type has delivered.
A job is then bought only machines of its own processor, even after a suspension and a change of leader. A type that has delivered another fingerprint is ranked last but not barred, since a new image changes what every type delivers.

## On-demand, and back

On-demand is bought when a waiting job is new, recovering, pinned, on a machine with notice, or within one and a half boots of being late. A job has a tenth of its time as slack, so that is every job in its first twenty minutes or so. A rejection of all spot offers never leads there.

| to return | outcome |
| --- | --- |
| Drain the on-demand machine, and let the shortfall buy spot | If spot is still out, the shortfall is pressing, and buys on-demand again. |
| Buy spot, and leave it to consolidation to empty the dearer machine | Consolidation does not move fixed or packed jobs, so it would release the new machine instead, over and over. |
| **Buy spot first, and drain the on-demand machine once the pool can do without it** | A drain is recorded, and moves every job that can move. Such a launch is optional: its refusal is no shortage, and it is tried once a minute. |

Our first rule moved only jobs with the slack for a pause. The first live run never returned: its job was late, and so would have paid three times the price for ever. It now follows the rule of every other move that saves money, which allows a late job one in a hundred pauses.

While spot stayed out, that rule drained on-demand machines whenever the pool could just do without them, which took away the gap between the two thresholds: a pool that should have kept 4 and then 2 machines kept 3 and 1.
A machine is now drained only if a spot one has been launched after it.

Two more faults came from the first tests. Rejections were forgotten at the end of each round, so the second round bought on-demand. And a refused spot offer rested for five minutes, so a returning pool piled onto whichever answered first.

## Warnings, and when to move

A warning drains the machine. That was one line, but at first a warning of five minutes gave exactly the same figures as none, and so did a notice of 30 s. Sharing workers were squeezed onto the other machines at the first word, and all their jobs ran slowly for a boot.
They now wait for the replacement until 45 s and three pauses are left.

Eight jobs for half an hour on about eight machines whose speeds differ by up to 30%, with spot at 35% of the price, and a wave every ten minutes. Each row is ten seeds of `python -m benchmarks.spot`. Money is over that of perfectly packed `mpiexec` on demand. No row had a rollback.

| | money, squeezed at once | late of 80 | money, waiting | late of 80 |
| --- | --- | --- | --- | --- |
| On demand alone | 0.931 | 0 | | |
| Four spot types, a tenth taken | 0.340 | 2 | 0.337 | 1 |
| The same, with a notice of 30 s | 0.340 | 2 | 0.340 | 2 |
| The same, and a warning 2 minutes earlier | 0.340 | 2 | 0.337 | 1 |
| Four spot types, a third taken | 0.362 | 3 | 0.355 | 2 |
| One spot type, so 8% of the minutes are on demand | 0.390 | 0 | 0.390 | 0 |

Waiting gains 1 to 2% of the money. Several types gain 0.05.

**The late jobs.** Over 40 seeds, 4 of 320 were late on spot and none on demand. The one that we read through was a tight job whose replacement was a slower machine than its first, against which the simulator holds it. The wave itself cost it nothing.
Remembering the speed of a machine that has gone changed little (3 late, and the worst worse), since no faster machine stands empty. It would have to buy one and try it.

At full size, with 400 jobs for an hour and one seed each:

| | money | machines reclaimed | rollbacks | late | worst |
| --- | --- | --- | --- | --- | --- |
| On demand alone | 0.755 | | 0 | 0 | 1.080 |
| Four spot types | 0.282 | 580 | 0 | 1 | 1.110 |
| One spot type, so 5% of the minutes are on demand | 0.311 | 573 | 0 | 3 | 1.249 |

## Real solvers

`python -m benchmarks.bill fewer-solvers --spot --seconds 150`, once, on a quiet VM with 32 AMD cores. Six jobs had about six machines of 4 cores, and the cloud's clock ran 8 times faster. Two waves took one machine each, which is a sixth.

Every answer was right, and the worst stretch was 1.074. **Money was 0.426 of packed `mpiexec` on demand, against a target of 0.40,** or 0.335 of whole machines for each job. No on-demand machine was bought, so the miss is all in the minutes, which were 1.217 of packed:
0.10 for boots, 0.05 empty, and 0.28 idle beside waiting ranks. The target needs 1.14. We have no on-demand run of this mix, so the waves' own part is not known; in simulation it is 0.04 to 0.05.

**One job rolled back once.** Later runs showed [moves that missed their notice](spot-notices.md#a-move-that-misses-its-notice). They also bought no on-demand machine. A wave's overlap was at most 15 s of one machine, or 2% of a run of 90 s,
and machines that were launched and given back while booting took up to 2%. The rest of the miss is cores idle beside waiting ranks, which the market does not change. [Three later runs](spot-notices.md#side-by-side) of 90 s cost 0.41 to 0.44.

## Copies

A whole copy's partner is now of another offer, where the job has any such keeper. If two thirds or more of its machines are of one offer, outsiders join, one for each two machines. Coded copies deal each offer evenly over their groups,
and outsiders are drawn by a hash in place of their names, since neighbouring names come from one launch. A coded copy on the job's own machines still falls if one offer has over three eighths of them.

Waves in the whole-system simulation then failed two seeds of 300, through an older fault that outsiders make likelier. A new leader restarted a job before an outside holder had dialled in, since nothing waits for a machine that has no task of the job.
The attempt had no address for it, and went back to the checkpoint. A job now waits for such a holder, but only if the copy is lost without it.

## The rows from EC2's guide

- **Metered machines.** We began with a second token bucket that mirrors EC2's. A new leader cannot know its level, so halving a throttled launch was needed anyway, and it does the job alone: at two machines a second, 300 are bought within 175 s.
- **Billing by the second.** After its first minute a machine has no paid time left, so it goes as soon as it is empty.

## Money for each job

A job does not choose its market, so it pays the period's average price of a core, and not that of its own machines. An average for a machine-minute was simpler, but charged a job of two cores as much as one of four.
