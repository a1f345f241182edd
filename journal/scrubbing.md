# Scrubbing the checkpoint store

Everything is stored twice or with parity, but a read stops at the first good copy. So a result that lay for a year could lose one copy
unnoticed, and then the other.

| option | outcome |
| --- | --- |
| Mend on reading | Done already for an archived job's first copy. A job that nobody reads is the one at risk. |
| Compare listings, and copy whatever lacks its twin | Needs no reads and no knowledge of formats. But it cannot see a flipped bit, cannot tell a stream's lost last chunk from its end, and would write unchecked bytes into a store that is still being copied back. |
| Leave it to the store | Garage scrubs its own blocks. A folder does not, and no store notices an object that somebody has deleted. |
| **Follow each job's manifests, and read both copies** | Chosen. Nothing is written unless it passes the checksums that the manifest holds. |

A pass over 1 GiB of state in a folder took 0.46 to 1.27 s from the page cache, and one over a tiny job 1 to 2 ms (three runs each). The leader rests 19 times as long as it works,
so it covers about 40 to 110 MiB/s from such a folder, and a twentieth of one connection's rate from a bucket. A round begins ten minutes into a leader's term, and then weekly.

It lives in the controller's shell and records nothing. A recorded position would spare repeated work after a takeover, but a random order covers every job
without one more record. The one hazard is a job that is deleted meanwhile, so the job is looked up again afterwards, and what was written is deleted if it is gone.

A stream may hold pages that no manifest needs any more, and whose checksums are therefore unknown. If such a stripe disagrees with its parity, nothing
shows which is wrong, so the parity is left alone unless it is missing.

The first test expected every deleted copy back. That was wrong: a job's folder also holds objects that no manifest names, such as the manifest from before its
result. The test now deletes every second copy, lets the scrub run, deletes every first copy, and reads the whole job. The first run also showed that an ended job keeps two
checkpoints, of which the scrub had read only the newer.

**Not covered.** What a failed job printed after its
last checkpoint.

**States that 0.4.0 stored once** were left out at first, since a copy doubles their size. But they were the only saved work that one damaged object could lose. They now come last, and only
while a tenth of the store stays free; otherwise the leader logs that, and tries again each hour. Parity would take an eighth, but needs a new manifest, and so a new checksum in the job's record.

## As built for 0.6.0: damage

Every read is checked against a checksum. Everything is stored twice,
or with parity (one more chunk for every eight), so the loss of any one object costs no data. Two can spoil both of a job's kept checkpoints, which share their unchanged pages.
Ten minutes after it takes over, and then weekly, the leader slowly reads every copy of what jobs store. It writes a
lost or damaged one again, and warns of each job that it cannot mend. That also gives the states of 0.4.0 and earlier their second copy, while a tenth of the store stays free.

Jobs share stored libraries. A job reads and mends them before it first relies on them.

| lost beyond repair | outcome |
| --- | --- |
| a checkpoint of an unfinished job | The job goes back one checkpoint, or else to its setup. If the checkpoint was only missing and comes back, the job goes on from it. Until the job has passed it, a fetch reads it or names the loss. Published output stays, unless both copies of the manifest are lost. |
| a completed job's result or final state | The fetch names the damage. To compute it again, submit `--from` that job. |
| part of the output | The command writes the rest, though never over an existing file, and exits with 1. The client raises `DamagedDataError`, with `losses` and `intact`. Lost bytes read as NaN or -1, and a lost part as zeros. |
| code, inputs, or the states that `--from` copied | A job that needs them fails, and names the loss. If its code or an input is only missing, it waits for that with no machines. |
| an archived job's record | The job can only be listed and deleted. |
