# One list says what a job needs in the store, and one test says that it is there

**The problem.** Four functions each listed a job's objects by hand, and they disagreed. One knew the code, one the checkpoint, and none the environment, the edits
or inherited files. One accepted a second copy but no parity. The coordinator deleted by the manifests that it happened to remember. Testers found
[full stores](bugs/the-store-filled-with-what-no-job-needed.md), [lost edits](bugs/a-confirmed-put-was-lost.md) and [stranded jobs](bugs/one-lost-object-stranded-a-job.md).

**The rule.** `Needs` (`store/needs.py`) is made from the job's records. Something is there if it can be read, by its second copy or its parity too. Waits and
warnings use that list. Deletion follows from the recorded checkpoints alone, and any write of a job's record counts as a change.

## Decisions

| question | chosen | what lost |
| --- | --- | --- |
| Does the wait for code include the checkpoint? | No: an older checkpoint may do, so that has its own wait. Nor does it include inherited files or edits that the checkpoint already holds. | One list for both would wait for ever for something that no attempt reads. |
| What ends the wait for an edit that is lost for good? | `resume`, as for a checkpoint. The edit goes only if the store still lacks it at the next look. | Dropping it at once. People also type `resume` just after a copy has ended, when the last look is out of date. |
| Which errors drop an edit? | A closed list of those that say that it does not suit the job's files, and damage. | A list of passing faults. An unforeseen error would then lose data. |
| May a new checkpoint depend on parity? | Only for what it inherits, or shares with other jobs. | "Readable" for everything would record a checkpoint with no redundancy left, where saving again gives a whole one. |
| Who sweeps after the last save? | The controller, 5 s after a suspension or with the archiving, and the next attempt when it begins. | The coordinator alone: it is gone before the save that stops the job is recorded. |
| How do shared packs count? | One listing of all packs, when a job has taken up or left one. `storage` names each environment's jobs. | Adding a pack to each user's size: an array of 100 would count it 100 times. Listing at every leader's start and every sweep: most of those listings find nothing new. |
| When does a copy for `--files-from` ask for room? | When it is made. It waits, and `status` says for how much. | At submission, when the size is not known yet. |

The scrub keeps its own walk, since it needs every page's checksum and also covers what no attempt reads, such as old output.

## The cost

Each save now reads the oldest manifest and lists the job's streams, in the background. Before, it did so only when it knew that one had been replaced.
The time of a small job's stop [did not change](saves-that-advance.md#the-cost). That of the extra requests on S3 was not measured.
Libraries and environments now count against `store_capacity_gib`, so a store with a stated capacity is full sooner, and truly so.
