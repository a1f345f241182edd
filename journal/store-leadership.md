# Who leads, in SQLite and in etcd

**Problem.** A standby must lead within 10 s of a controller being killed or paused, and a paused controller that wakes
must change nothing. Figures are from `benchmarks/stores.py` on 32 shared cores (load average about 25), on loopback.

## SQLite: a database for each spell

The obvious design is a leader row, checked in each transaction. It cannot work for a leader paused *inside* a
transaction: it holds SQLite's write lock until it wakes. Options,
of which only the last was built:

- Kill the lock's holder. That turns a pause into a crash, and needs the right to signal it.
- Run transactions in a child process. A frozen cgroup or process group takes the child with it.
- Never need the lock. The successor claims the next number with `link(2)`, then copies the database with the backup
  API, which in WAL mode does not wait for writers. The old leader checks *after* each commit that its claim is still
  the highest. Claim-then-copy against commit-then-check means that every confirmed write is in the copy.

The price is a copy at each takeover: 0.16 s with 21,000 records, loading included. A `flock` on the claim tells a dead
leader from a silent one: takeover took 0.03 s after SIGKILL and 5.06 s after SIGSTOP (worst of 3, the leader committing
in a tight loop). A commit takes 0.7 ms.

Left open: a leader paused during the moments when SQLite holds an exclusive lock (closing, or recovering its WAL) makes
the copy wait. That costs time and no data.

## etcd: our own heartbeat, no lease

etcd renews every lease when it elects a leader of its own, so a controller that dies along with etcd's leader (they may
share a host) would last an election plus a whole fresh lease. We did not build that. The leader instead rewrites its
key twice a second, and a standby swaps it once the revision has stood still for 6 s *during which etcd answered the
standby*. So an outage of etcd accuses nobody, and does not restart the count either.

| fault | result |
| --- | --- |
| controller killed / paused | takeover in 5.8 s / 6.2 s, worst of 3 |
| controller killed, etcd's leader paused at that moment | 7.6 s, worst of 5 |
| etcd's leader killed / paused | longest commit 2.3 s / 3.2 s, worst of 4; the controller kept the lead |

The 6 s lies between the last row, which it must outlast, and the 10 s allowed.

A guard on the leader key is not enough. A request that timed out on one member can still arrive after its retry and a
later commit, and undo that commit. Each step therefore also raises a `fence` key, and applies only if the fence is
behind it. A test replays an old request to show it.

## Wrong guesses

- That a page of 500 records would do. etcd 3.4.16's gateway refuses replies above 4 MiB, and the client retried for
  ever. Pages now shrink when refused.
- That "defragment when half the file is free" would keep a store alive. With an 8 MiB quota, each member defragmented
  once, and the store then stayed full until the controller stepped down. It appears that a store that refuses writes
  does not update its count of free pages. A full store is now defragmented whatever the count says, and its alarm lifted.
