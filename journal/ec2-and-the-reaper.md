# EC2, and knowing that a machine never came up

Nothing here has run on AWS. The times below come from driving the reaper's rules with a made-up clock, in
`tests/cloud/test_reaper.py`.

## The problem

With no controller, somebody must end a machine whose boot failed, within two minutes of its launch, when a healthy boot
may take 90 s. The reaper can ask only the cloud, whose listing lags. Ending a healthy machine rolls jobs back.

## The mark

A machine tags itself once it is up. Having the controller tag it would spare machines an IAM permission and batch the
calls, but a healthy machine that joined just before the controller died would then be reaped in mid-job.

The obvious order is to start the agent and tag in the background. But tagging is throttled, a large launch comes up all
at once, and a machine could then be serving jobs while it still looks dead. So the tag comes first. A throttled machine
may still be reaped, but it has had no work.

## The reaper's rules

- Age is taken from before the listing was asked for. A slow answer, or a paused reaper, ages nobody.
- A mark once seen is remembered, since one listing may be staler than the last.
- The reaper's clock need not agree with the cloud's. A launch lies between the last listing that lacked the machine,
  less the lag, and the first that showed it. With the clock an hour off either way, a machine that takes 85 s to boot
  survives and a dead one ends by 112 s. For machines in its very first listing, it can only trust the clock.

With the defaults, a dead machine ends 105 to 108 s after its launch. That leaves 15 s for lag, while AWS promises no
bound at all. The two-minute promise and complete safety cannot both be had there; we keep the promise, because a
wrongly reaped machine costs a rollback and never an answer.

## moto is not enough

We expected moto to cover tokens and partial grants. Its source (5.2.7) stores the client token and never looks it up,
and always launches `MinCount` machines. With our `MinCount` of 1, every test of a larger launch would have seen a
"partial grant" for the wrong reason. So the tests put a small front before it, which adds tokens, capacity and errors.
Those tests show that the provider agrees with our reading of the API, and no more.

boto3's own retries are off. "Throttled" tells the ledger that nothing was launched, which is false if a hidden first try
succeeded and only the second was refused.

## Errors that do not pass

Every error but a throttle or a shortage counted as "may have been carried out". So a launch that lacked a permission stayed
open and was repeated for ever, its machines counted as on their way, and waiting jobs said `booting`. When the permission
came, the old launch bought its machines, whether or not its job still existed.

A list of permanent error codes would never be complete. AWS documents a status of 400 to 499 as the caller's fault, so
any such answer that is not a known throttle or shortage is a rejection, and its launch is forgotten. That alone was not enough:
a long run of server errors, or a launch inherited by a controller that was restarted with a mended image, leaves the same stale
request. So a launch in doubt is repeated only while the allocator wants all the machines on their way. Dropping one is safe,
because whatever it did start is listed and ended as an orphan.

We kept retrying while a job wants machines, since nothing else shows that a permission has been granted. Failing the jobs
would be quicker to notice, but loses their places for an error that is not theirs.
