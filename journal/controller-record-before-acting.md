# The controller records before it acts

## The problem

Orders, directives, cloud calls and API answers all reveal state. If one leaves before its write is durable, a successor
can contradict it: a seat runs that no record names, or a client sees an iteration as saved and then sees it unsaved.
A commit takes milliseconds, and seconds during an etcd election, while 1,400 reports a second keep arriving.

## What we chose

**Memory runs ahead, and one gate holds everything back.** Events change the core at once and mark what is stale.
`step` turns the marks into a batch: writes, and snapshots of every message and call. The shell commits the writes and
only then releases the rest. What arrives during a commit shares the next, so commits group themselves. A failed commit
is never undone: the whole core is dropped and rebuilt from the records, which is the same code as a takeover.

The alternative is a transaction for each event, applied to memory once it is durable. It needs every handler to be
split in two round an `await`, and to cope with what happened in between. We did not build it.

- **Heartbeats repeat the last released frame**, so they go on through a stalled commit and reveal nothing new.
- **Reads wait for the next commit**, having copied their answer first. After a pause of over 2 s the core queues a
  write, so a leader that was deposed in its sleep can answer nothing.
- **The store is atomic only up to 100 writes**, and a stampede writes thousands. So writes carry a group (a job's
  records and the idempotency key of the request that changed them), and a group is never cut in two.
- **Between groups, order matters.** Jobs land before agents and the ledger. Otherwise a crash between steps records a
  restarted agent while its dead seats still look alive, and the successor starts them a second time. With the order
  reversed, the seeded storm in `tests/control` fails at its fifth seed.
- **A job's id is a hash of its submission's key.** The code must be stored before the job is recorded, and under the
  job's id; a retry at another controller then finds the same job with no further record.
- **Checkpoint references come from the user's process.** One with a 2 MiB key would have made its record unwritable,
  and so stopped every commit for every job. They are now checked for size, and for lying under the job's own prefix.

## What a takeover loses

Ports, members and loads are not recorded: agents and coordinators restate them within a beat. Until a coordinator has
spoken, its job counts as busy and is left alone. At first the decisions and the log were saved only with the series,
once a minute. In the first live run a takeover then erased the explanation of two rollbacks from `explain`, which is
when one wants it most. They now have a record of their own, written with each such event.

## Checks

We took out 16 rules, one at a time, and ran the core's tests. 14 were caught. Two were not: refusing a late offer (the
next real offer repaired the damage before the test looked), and the excuse for the controller's own pause (the rule
for mass silence covered for it). Each now has a test that fails without it.

On three controllers over etcd, with one real job, single runs on a busy 32-core machine: a standby led 6.0 s after
SIGKILL, 6.2 s after SIGSTOP and 0.02 s after SIGTERM. The job kept its term through all three.
