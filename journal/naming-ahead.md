# Naming each iteration one ahead

**Problem.** No worker may start iteration k before it knows k's epoch. Asking at each boundary costs a gather and a
broadcast on the critical path, about 3 ms at 120 workers, which is as much again as the job's own reduction.

**Options.**

1. *A barrier at each boundary.* Simple, but it doubles the overhead of a job with one reduction. Not built.
2. *Ride on the iteration's last reduction.* This was the plan that we started from. But nothing says that a reduction
   is the last, and a job need not have one.
3. *Name k+1 when everyone has finished k-1.* One more small message to each worker, sent while it computes. A change
   takes effect one iteration later than it could have.

**Choice.** The third. It also lets a newcomer know its blocks an iteration before they come.

**Stopping needed no barrier either.** The job ends after the iteration in which every block returns true. A worker with
one block that returned false knows that the job goes on, and does not wait. Only a worker whose blocks all voted to stop
asks. The price is that an epoch or a checkpoint may be named for an iteration that never happens, and the coordinator
has to withdraw both when the job ends. That is safe because no member can have entered it.

**Moving the coordinator** falls out of the same rule. The old one names a last epoch, with the successor in it, and
sends its state once the iteration before is done. The workers' messages for the new epoch wait at the successor. The
successor keeps the old process alive for one more iteration, since its last `Go` may still be in a socket.

**Deadlock** is found by probes, and only in an iteration that has gone quiet. Each blocked worker gives its counts of
messages sent and received. Two full waves with the same counts, and equal totals, prove that nothing is in flight: the
job's calls do not match. Unequal totals for 30 s mean that the network has failed, and the term ends.

**A wrong guess.** The first version started counting those 30 s afresh whenever a wave had a late answer. Under the
simulator's occasional long delays, a one-way cut between two workers was still not noticed after 45 s. An incomplete
wave now proves nothing either way.
