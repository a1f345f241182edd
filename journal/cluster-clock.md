# One clock from leader to leader

## The problem

A leader's clock could not jump, but each new leader set its own from the wall clock, and subtracted its predecessor's
recorded times from it. We stepped the wall clock of a cluster's processes with a preloaded shim, and restarted the
controller under a job of 4 workers, at speed 20:

| step | before | now |
| --- | --- | --- |
| +1 h | suspended at its time limit, with 2,402 machine-minutes | completed, with 12.0 |
| -1 h | a time of -59m43s, and 0.0 machine-minutes | completed, with 11.6 |

A standby on a host with another time is the same fault. By the code, two more subtractions mixed clocks. The ledger set the
cloud's launch times against the leader's clock, for boot deadlines and paid minutes. An agent set them against its own,
so a clock an hour behind kept an unclaimed machine on for an hour more.

## Options

Only the last was built. A new leader has to learn how long the gap was: jobs run on, and are billed, with no controller.

1. **Stop the clock between leaders.** It needs no other clock, but an outage is then free, and every machine's paid minute
   ends at another moment than the ledger thinks.
2. **Record the host's boot id and steady clock.** Exact on one host, and says nothing to a standby on another.
3. **Bound the gap by what the standby saw of the leader's heartbeats.** It needs changes in both record stores, and a
   controller that has just started has seen nothing.
4. **Shift every recorded time by the step.** Over a dozen fields in records that cannot be committed together, and the
   step must still be told from an outage.
5. **Measure the gap on the cloud's clock.** All controllers share it, and it is the clock of the bill. EC2 dates each reply,
   and the simulated cloud runs on a steady clock. Each commit carries one reading of the cluster's, the host's and the
   cloud's clocks, in the step that it makes anyway. The core did not change.

Every controller reads the cloud's clock each 10 s, standbys too, so a takeover waits for no call and works while the cloud is
down. A wall clock within 2 s of the answer is used in its place. Otherwise EC2's whole seconds would add an error at each takeover.

Simply using the cloud's time was our first idea. But a simulated cloud takes its origin from the wall clock when it starts, so
its clock can step too. Hence the leader adds only the difference, and never begins before the last recorded time. It catches up
with the cloud only when no machine is on record. Since the two clocks may then differ, the ledger holds each launch time between
the moment at which it asked and the present.

A gap that was measured is not yet a gap that is charged: see [outages charged as use](bugs/f1-outages-charged-as-use.md).

## Expiry

A wall clock that was set forward while everything was off expired request ids, and deleted ended jobs under `retain_s`. We first called that inherent, since nothing tells such a step from
time that has passed. But the two need not be told apart: keeping a job too long costs some space, and deleting it too soon cannot be undone. So the cluster's record lists each gap of over a minute
between leaders, and ages leave those out. Trusting a gap that the cloud's clock confirms was rejected, because the simulated cloud takes its time from the same host.

## What is left

- A controller that has never reached the cloud measures the gap on its wall clock. That is right for a step that the last
  leader recorded on the same host, and wrong for a step within the gap.
- An orphan has no launch on record, so a cloud that is behind the cluster's clock overstates its share of the spare minutes.
- Dates are the cluster's, and commands work out ages by their own host's clock. So those are off by a step.
