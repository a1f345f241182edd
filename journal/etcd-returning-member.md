# An etcd member that returns with an empty or old disk

**Problem.** Raft assumes that a member remembers what it acknowledged. Reproduced on etcd 3.4.16, for an empty disk and
for a rolled-back one (`test_without_the_rule_a_confirmed_write_is_lost`): members 0 and 1 confirm a write while 2 is
down; both crash; 1 comes back without the write, and 2 comes back. They elect a leader and serve, and the write is gone,
with no error anywhere.

An old disk is a perfectly good disk of an earlier moment. Any proof of freshness kept on it rolls back with it, so the
proof has to come from the other members, at every start.

## Options

**Rejoin as a learner** (remove the member, add it as a learner, promote it). Tried with a throwaway script against the
same cluster, emptying each member in turn: 1.6, 11.8 and 6.2 s from start to serving. Most of that was etcd refusing
the removal or the addition, presumably under its rule that peers must have been connected for a while. Worse than the
time were the states in between, which we reasoned about and did not build:

- It needs a live quorum, so it says nothing about a power loss of the whole cluster. A second protocol is needed anyway.
- That protocol would have to cope with power failing in mid-rejoin: two voters, a promotion that one log has applied and
  another has not, and old disks bearing member ids that no longer exist.

**Start the best disk with `--force-new-cluster`.** Rejected on paper: it drops entries beyond the disk's own commit
index, and a follower's commit index trails what the leader has confirmed.

**Keep the membership fixed, and gate the start** (chosen): 1.5, 1.3 and 1.3 s in the same run, Python's start included,
and 2.6 s for all three from cold. The aim is turned round. Rather than catch the member up before it votes, catch *the
other two* up, so that whatever it has forgotten is held by anyone it could vote with. It is then an ordinary lagging
follower. It answers only linearizable requests, which wait until it has caught up.

- With the other two running, one hands the lead to the other, and both serve a linearizable read in the new term. The
  handover matters twice. The new term's first entry can only commit on both. And the new leader has forgotten what the
  returning member once acknowledged; the old one would count those acknowledgements still.
- With no quorum, the launchers read their own write-ahead logs and compare. All three must answer: with two, the
  reproduction above looks just like a healthy pair.

Nothing is recorded, so there is no step at which a crash leaves something half done. The handover cost the controller
a longest commit of about 25 ms (medians of two sets of 4 returns), and once 1.0 s, which is one request timing out.

A new cluster and three emptied disks look alike, so each launcher leaves a `has-served` file beside its settings.

## What it costs

If one member is down and a second restarts, plain etcd resumes and we wait. That is exactly the case that loses data,
and no local evidence separates it from the harmless one. The member says what it is waiting for; starting the third on
an empty disk, or `--accept-loss`, ends the wait. Two ideas to narrow it were not built: a member that stops cleanly
could leave its log position with its peers, and two members could vote a long-dead third out.

## Evidence

`tests/store/test_admission.py` explores every order of writes, crashes, starts and one spoilt disk in a model of log
lengths. It finds no loss and no deadlock, and finds a loss under each of four weakened rules. The model takes the three
reports at one instant and has no terms; the real servers' tests and `benchmarks/store_soak.py` cover those.

Two soaks of 200 s, with the machine's load average up to 200, spoilt 51 disks and crashed returning members 46 times;
all 10,095 confirmed writes were there. Separately, the log reader agreed with etcd's own term and index on all three
members after 22,400 entries, a second segment and a snapshot from the leader, taking 0.2 s.

Wrong guess: that the most advanced member must be the *first* to start. The model found no loss when anybody may start
first, provided that the second is then the most advanced. What matters is the pair.
