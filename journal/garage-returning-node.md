# Garage: absences, repair, and what "synced" means

Figures are from 32 shared cores, with three nodes of Garage 2.2.0 on loopback and one disk. The load average is given,
since other work was running.

## A saved object can look missing

Garage writes to two nodes of three and reads from two. Nodes 0 and 1 take an object while 2 is down; 0 goes down; 1
returns empty or old, and 2 returns. They answer 404 (`test_without_the_rule_a_saved_object_looks_missing`, both disks).
Ebbtide would take the checkpoint for damaged, and roll the job back past its last saved iteration.

Objects never change, so anything that is found is right. Only a 404 or a listing can lie. Options:

- *Read from all three.* Garage has no such mode, and one node down would stop every restore.
- *Keep a returning node out until it is repaired*, as with etcd. It can only be repaired over the connections that also
  make it part of quorums.
- *Hold back only the absences* (built). The S3 port needs a TLS front anyway, so the front speaks HTTP, and turns an
  absence into a 503 unless every node was either repaired or disconnected, both before and after the request.

"Repaired" needed care. Garage's sync only pushes, and calls itself complete when a write quorum has the data, even if
the one node that needed it got nothing (`src/table/sync.rs`). Its API does not show the difference, so the launcher
follows the sync in Garage's log. That ties us to its wording, so the version is pinned, and the real servers' tests
depend on it. An emptied node was whole again, with 1 GiB, in 20 s (load 25).

## `metadata_fsync` does not sync before confirming

Garage's manual says that the option means `synchronous = NORMAL` for SQLite and `MDB_NOMETASYNC` for LMDB. Neither makes
the last commit durable. strace on one node during ten PUTs, with both fsync options on, agreed for SQLite: 1,369 writes
to the WAL and 2 syncs of it. The data blocks were synced (20 calls). So a power loss of all three nodes could drop
objects that had been confirmed.

The front now has the launchers fsync the database file before it confirms an object. That is safe with either engine,
so speed decides (load 24, single runs):

| engine | one small PUT, median | 64 KiB PUTs a second, 24 at once |
| --- | --- | --- |
| LMDB as Garage syncs it (284 syncs for ten PUTs) | 22 ms | 76 |
| LMDB and our sync | 28 ms | 79 |
| SQLite as Garage syncs it (not durable) | 5 ms | 250 |
| **SQLite and our sync** | 9 ms | 245 |

The losers differ by one line each (`db_engine`, and the call to `flush_all`), and were not committed. The front cannot
tell which two nodes took a write, so it waits for all three syncs, or for two once the third has been a second late. At
worst one copy is on disk at confirmation: enough for a power loss, and not for a lost disk in that same moment.

## A silent node

A killed node cost nothing: absences were confirmed again after 0.5 s. A paused one stays "connected" for about 70 s,
and a request that picks it waits out the RPC timeout, sometimes twice. With a timeout of 10 s, a PUT took up to 11 s and
a GET 20 s. We set 5 s. Less would risk failing healthy, overloaded nodes; at 5 s, 96 uploads of 32 MiB at once all
succeeded (223 MiB/s, load 54). The real cure is to carry Garage's connections through the launchers, which could cut them
after a few seconds of silence, at the price of copying all replication through Python. Not built.

For those 70 s no absence or listing was passed on at all, since the paused node was connected and could not vouch for
itself. `test_the_store_works_without_one_node` failed on that, and 35afb34 cut the test down to one small write and read,
without saying so. That was wrong. The test is back as it was, and the system is fixed.

A connection cannot outlast the process at its far end, and a node that has caught up stays so for that life. So a launcher
now remembers a node's report for as long as its own Garage has opened no new connection to that node, and asks no more.
Garage's API cannot tell one connection from the next, and polling could miss a quick restart, so this too follows the
log, where each connection is told of before it is used. With no such line, nothing is remembered. A node has all three
take a look before it calls itself ready.

With one node paused, a listing took 0.2 s through one survivor and 5.2 s through the other, and an absence 0.2 s and
10.2 s (load about 60, single runs). The restored test passed its five runs with a paused node, in 7 to 49 s (load 74). Writes
are no quicker: one of 9 MiB took 21 s. `test_a_node_that_forgot_is_not_vouched_for_by_its_earlier_life` fails if the memory
outlives its connection. Two more soaks spoilt 16 disks, and none of 681 objects was lost or reported missing. A node
that falls silent before it has caught up still holds back absences until Garage drops it, as it must.

## A block that nobody has

After one blackout in the short fault campaign, no node ever called itself ready, so `ebbtide up` timed out on a store
that had lost nothing. All three logged the same missing block for five minutes. Their databases showed why: it belonged
to an object still marked as uploading, and existed only as one temporary file. Garage lists a block while it writes it,
and the crash fell between the two. The launcher waited for every listed block, and the sweep of abandoned uploads runs
only once a node serves.

The launcher now waits only for blocks that a whole object lists. Aborting all uploads at start would have cured it too,
but would fail the healthy uploads that go through the other two nodes. `test_garage_uploads.py` repeats the crash, which
kept all three nodes waiting under the old rule. A block of a whole object that is lost from all three disks still does.

## Wrong guesses

- That the layout is a function of its inputs, so an emptied first node could simply make it again. Garage logged
  "inconsistent layout histories ... your cluster will be broken". It is now made only when all three report having none.
- That `repair tables` syncs every table. It leaves out global bucket names, so an emptied node could have made a second
  bucket of the same name. The bucket is now named through its access key, whose table is covered.
- That reading a large object range by range would do: 53 MiB/s (load 25). Four ranges at once gave 263 (load 54).

## Evidence

Three runs of `benchmarks/store_soak.py` spoilt 26 disks and crashed returning nodes 22 times, under a writer that also
read back. None of 1,911 confirmed objects was lost or ever reported missing.

## A listing can lag a deletion

The contract test once listed a key that it had just deleted. In 4,692 rounds of put, delete and list on 24 threads it
happened twice. Both times the object was already unreadable, and the key left the listing within 0.2 s. The likely
cause is a replica that had yet to hear of the deletion. We list only to find what to delete, so this costs a repeated
deletion at most. The contract now says so, and its test demands that a deleted object is unreadable at once, that no
live key is ever left out, and that the listing settles.
