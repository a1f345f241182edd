# Telling a slow store from a bad machine

## The problem

A job leaves a machine that cannot reach the store, and that costs a rollback. The test was: a task's calls have failed for 45 s, while the controller's probe, an empty write, has not.

In a stress run of release b21e84fa, 24 jobs of 8 ranks with 16 MiB each began together on three Garage nodes that shared one core, which is like 83 cores at full size. There was no fault, and **20 of the 24 started again from nothing**.
Of 16 jobs, 11 did in one run and none in another. With five cores for Garage, none did. Uploads of 8 MiB timed out while the empty write got through, so every machine looked cut off. Each restart then uploaded its ranks again.

## Options

The test compared unlike things. These were weighed by reasoning.

| option | outcome |
| --- | --- |
| Blame a machine only while other machines' uploads succeed | The first idea. But a busy store finishes some uploads and lets others time out, so the unlucky would still be blamed. And a job on one machine has no others. |
| The controller probes with a large object | It adds load when there is too much, and a lucky probe still blames a sound machine. |
| Never count a timeout | A firewall that drops packets, and a hung NFS mount, show as nothing else. |
| **After a failed call, the task makes the controller's own probe, and reports a failure only if that fails too** | Chosen. Both sides now do the same thing. |

We expected that a slow store would then fail both probes or neither. It was not enough: **one job of the 24 still rolled back**. Our guess is that a task's probe needs new connections, which a starved node is slow to accept, while
the controller's are open. So there is a second rule. A job whose saves are delayed, though none of its tasks fails a probe, shows that the store itself is behind, and no machine is blamed while there is such a job.
Two machines that are cut off do not excuse each other, since both fail their probes.

**Cost.** One empty write and one deletion for each failed call. A machine that is really cut off is left up to one probe later: 30 s for each endpoint of a bucket, or 20 s on a folder.
A link that passes small writes and drops large ones is no longer left. `status` then says that saving is delayed, and for that long no other machine is blamed either.

## Result

One run each, for 170 s on eight cores.

| | jobs that rolled back |
| --- | --- |
| before | 20 of 24 |
| with the task's probe | 1 |
| with both rules | none |

The store is no quicker for that. In the last run only 4 jobs had saved by the end, while 22 had fast copies. Many uploads time out and are repeated, which only turns at the store would mend.

On four cores the same trial says little: 14 pretend machines starve each other's agents, and 10 to 16 jobs rolled back because a machine was silent for 5 s. With that limit raised to 30 s, none did, and 21 saved.
