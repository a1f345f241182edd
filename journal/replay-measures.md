# What a replay measures, and from whom

## Problem

A report judges the controller, so as little of it as possible should be the controller's word. And three of its fields
have no obvious source: leaks, pauses, and whether a fault really landed inside a handoff.

## Choices

**Leaks.** A machine leaks while it is billed, in no live controller's care, and serving no running job. Billed comes
from the cloud's books. Serving comes from the coordinators' histories: the machines of epochs whose iterations
finished, which leaves out warming and orphaned workers by construction. Care is sampled: the replay keeps asking for the
leader's machines, and counts only the time between two answers that both list one. The controllers' histories were no
use for that, since a frozen controller writes nothing to say that it is frozen. Sampling overstates: a replay of `desk`
at speed 10 with no fault reports 1.9 s, which is one polling period.

**Pauses** are worked out from each iteration's wall time and the workload's stated costs, not taken from the
coordinator's own estimate, which rests on measured block times and so cannot see a handoff that slows the blocks. The
definition leaves open whether an iteration that was quicker than usual offsets a slower one. It does not here, so noise
adds to a pause and never hides one. On an overloaded host that bias is large: `desk` at speed 10, with a load average of
110 on 32 cores, gave a p99 of 2.6 s. Pauses mean something only at speed 1 with cores to spare.

The first version took any 20 earlier iterations as usual. In `desk-faults` a growth from 8 to 20 workers after a
rollback then cost exactly 0 s. A term's first iteration includes its restore and can lift the mean above any pause,
so it is now left out of the mean. The same history then gives 0.34 s.

**Faults in a handoff.** Polling for a job's phase would miss most handoffs, so the injector holds a long poll that
returns when a resize names its epoch. It aims at that step rather than at preparation because nothing can be undone
from there. An epoch is named one iteration ahead, so the window is about two iterations wide. The leader is looked up
before the wait. Afterwards the times just before and after the blow are held against the coordinator's history, and
an entry that missed does not count as fired. Firing again after a miss was rejected: it would deal more blows than the
workload states.

The limit of this aim: the blow lands within milliseconds of the naming, so mostly before any block is on the wire.

## A wrong guess

A test assumed that a job under the `fixed` policy has no handoff, so that a fault aimed at one could not fire. It fired,
and inside a handoff: after a lost machine the job restarts on the survivors and then grows back to its size.
