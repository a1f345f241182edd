# Restoring the promises that steering by load had eased

When [steering by load](steering-by-load.md) replaced claims, several tests were eased to pass. This entry has the changes to the product that let them be strict again.
All figures are simulated, from the scenarios of `python -m benchmarks.policies`, unless said.

## Each change by itself

Each row adds to the one above. Bills are means over 4 seeds of 60 jobs, 12 seeds of 8 mixed jobs, and 8 seeds of 8 jobs with one rank a core, all swinging for 20 minutes.
The stampede has 60 jobs and 4 seeds. Its targets are 300 handoffs and a pace of 0.5.

| change | bills | stampede: handoffs; slowest paces |
| --- | --- | --- |
| Before | 0.861, 0.966, 0.977 | 306; 0.27 to 0.45 |
| A leap is followed at once, and a crowded machine is relieved at once | 0.861, 0.966, 0.977 | 304; 0.40 to 0.45 |
| Any job leaves dear cores after 20 s, and with more slack in hand | 0.858, 0.963, 0.980 | 322; 0.40 to 0.45 |
| A job with one rank a core begins to share at 33 s of slack, in place of 15 s | 0.857, 0.970, 0.994 | 331; 0.42 to 0.49 |
| All the rest | 0.857, 0.973, 0.995 | about 320; 0.3 to 0.5 |

So the promise on dear cores costs a short job with one rank a core 0.014. With 27 s of slack such a job took 1.105, and with 30 s 1.102.
Of 24 stampedes of 12 jobs, six starved a job before, and one does now.

## A leap in load

The need was an average over 60 s, so a surge from 40 cores to 114 took 104 s to fill three quarters of a real controller's pool. An earlier trial had found that following leaps gains nothing,
but it looked only at stretches and handoffs. The gain is in the slowest pace.

When the average over 15 s exceeds the trend by 15%, the trend now becomes that average, for as long as it rises. Copying it only while the gap was 15% left the trend that far behind, and took 54 s.
With real controllers the surge now takes 32 s, and the test of the peak 212 s of its 300, of which 130 s are its own fixed waits.
Taking the larger of the two averages would drop the need when the gap closed. Noise never set the rule off among 60 jobs in 40 minutes, because work moves a job's use and its allowed time together.

## Crowded machines, and grants that change nothing

A machine that is planned for over 1.2 of its cores is relieved at once, whatever the pause. That does not apply while the whole pool is short, or every new machine would move every job.

Bursts of identical assignments had two causes. A job made room for one that spread, and levelling then moved it back in the same pass. The allocator now drops such a grant, and the tests' rig forbids one.
And a handoff that ended between two passes was never seen, so its job seemed rested and was moved every 3 s. A grant now starts the rest.

The storm excused a job whose machines were overfull by less than one of its workers. It no longer does: such a job is listed as waiting, and a machine is added if no worker fits elsewhere.
Other storms failed because a job that the quota had capped kept its workers, which crowded its neighbours with no cause shown. Those neighbours now wait for the quota.

## Dear shared cores

A job left when its slack would just last for its patience and a boot, by an average that lags. It now allows 20 s more. Jobs with spare ranks had waited 110 s however dear the cores were, and tried again while still behind:
they stood at 1.22 to 1.26 after 560 iterations, and now at 1.06.

**A wrong step:** with one rule for both kinds, a single stall of a minute counted as dear cores. Pauses are now left out of that test, since whole cores do not shorten them.
A job also takes no more workers if a quarter more could not bring it back to its pace. Such jobs used to grow by one worker, and then return to whole cores.

## A drought

Cores go by slack, so all jobs' slacks fall together, and one job's leap made eight neighbours take 1.10 to 1.11.

| option | the job that leapt; its neighbours |
| --- | --- |
| Every job keeps 2% or 4% of its time as slack | 1.10; 1.10 to 1.11 |
| A job yields if its need has leapt since the pool last had cores for all | 1.11; 1.11. The leap fitted in its reserve, so the shortage came minutes later. |
| It yields if its need is 15% over its average of 20 minutes | 1.10; 1.10. It asked for whole cores, and so escaped the rule. |
| **The same, by its recorded need** | **1.12; 1.09** |

A job that yields counts as having 35 s of slack, so it still goes before neighbours that have plenty. It pays for that even where they had some to give: beside four neighbours it took 1.12, against 1.10 without the rule.
The average is a hint in the leader's memory. After a change of leader in a drought, no job yields until its need leaps again.

The old bound of 1.06 for the neighbours is [not met](bugs/steering-misses-in-simulation.md). They take up to 1.08 with no drought at all, and a margin of 4% did not change that.

## What the changes uncovered

- A steady pool of 1,376 cores launched a machine for one more core, which counts as a reversal. Jobs' rooms drift up by 5% in half an hour as their slacks even out, and did so before. A shortfall under 1% of the shared cores now launches nothing while no job waits. That delays the drift's launch, and does not remove the drift.
- Emptying squeezed two jobs with one rank a core onto the only fast machine, and they took 1.18. Letting them flee to slower machines gave 1.14, since they then stayed there. Letting them displace other jobs gave 1.12.
  Such a job now squeezes only one worker onto each machine, and none of 24 stampedes has a late job.
