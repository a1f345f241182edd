# Keeping all that a job prints

A job printed 4,000 lines, and about 2,900 were kept, with no remark. Output went only through the agents into the controller's records, which
hold 256 KiB a job, and it repeated after a rollback. For most solvers it is the answer.

These options were weighed on paper; only the last was built.

| option | why not |
| --- | --- |
| Raise the limits | All output of 400 jobs would pass through one controller and its record store. Rollbacks would still repeat it. |
| Send it to the coordinator as it comes | That gives one order, but the coordinator moves too, and lines on their way to it would need a handover of their own. |
| Workers upload it every second | Two objects a second for each worker that prints, and readers would have to list them. |
| Add it to the chain of emitted output | A chain is read from its end, one request after another: 8,640 for a day's saves. |
| **A piece of each checkpoint, listed in a tree** | Chosen. After 1,064 saves the manifest has 10 entries. |

Each record has its offset in its rank's stream, and the offset is rolled back with the rank. So the live path may stay lossy: the client joins it with the
saved output, drops repeats, and sees every gap. A number for each worker would need nothing restored, but would misorder a rank's lines across a move.

A leader recorded a log once a minute, while agents repeated only their last 6 heartbeats, so a crash lost lines. Recording each chunk would cost 400 writes a
second. Agents now repeat 90 heartbeats, and a task's last chunk is recorded at once, since its machine may go.

Greenlet blocks share their worker's pipe, so no boundary is known in their output. They only gained a remark at each gap.

## As built for 0.6.0: the log

What ranks print is stored with the checkpoints, byte for byte, with its rank and stream. A job that fails also stores what it printed since its last save.

| Command | Prints |
| --- | --- |
| `ebbtide logs JOB` | All output so far, each line once. Ebbtide's own lines begin with `ebbtide: `. |
| `ebbtide logs JOB --follow` | The same, live. It marks a rollback, after which the lines that were undone come again. |
| `ebbtide logs JOB --follow --saved` | Each line once, when it is saved or the job has ended. |

Of output that is not saved yet, the controller has the newest 224 KiB or so, and none from a machine that it cannot hear. `logs` marks what is missing until the next save.
A machine sends up to 64 KiB a second live. With `--follow`, a rank's lines wait behind a gap until a save or a fast copy fills it, and after 30 s the log says so. Only for a job that [cannot be saved](../docs/limits.md) does it then mark the gap and go on.
Long output goes to the store without waiting for a save. Ranks that print faster than the store takes it are held up.
