# Saves that outlive their workers

Jobs now [take turns at the store](turns-at-the-store.md).

## The problem

Stress runs of release b21e84fa gave no wrong answer, but showed that saving is the first thing to break at full size. Each figure is one run with sleeping jobs, on a shared host.

| trial | what was seen |
| --- | --- |
| Three workers of 128 MiB and a store of 5 MiB/s. The coordinator's machine is preempted. | Fast copies stopped, with no warning: 80 s of work at risk and rising, against 26 s when another machine was preempted. |
| Three workers of 100 MiB and a store of 4 MiB/s. Two machines get about a minute's notice, 4 s apart. | A rollback, with four spare machines idle throughout. |
| Five jobs on 24 machines, 66 MiB a worker, and a store of 9 MiB/s, which is like 20 GiB/s at full size. A third of the machines get notice at 50 s and at 200 s, and a third vanish at 330 s. | Four of the five jobs never saved, and two lost all 330 s. |

These looked like three bugs, with three small fixes. They have one cause: a save was a single step that belonged to the processes which began it.

- `Succeed` listed the coordinator's fields by hand, and lacked the one that says that a job has large state. The successor therefore began a plain save, and no copy could overtake one of those, since the copy has to build on its output.
- A succession waited for the save. The save was not given up while a member was on a noticed machine. That member's move waited for the succession.
- A save whose worker had to go was given up whole, with the finished parts of all the other workers.

## The rule

A running job always saves in two steps, as only jobs with fast copies did. The first stores what cannot be made again and what the next save builds on: output and files. The second stores the ranks.
It holds nothing that is irreplaceable, so nothing needs to wait for it, and losing it costs no rollback.

| question | taken | rejected |
| --- | --- | --- |
| How can copies overtake any save? | Every save has a first step with a manifest of its own. That costs a small job two more requests and one more round trip a save. | Moving the one field fixed the first trial (25 s), but not a small job whose first save meets a busy store. Giving a slow plain save up, to begin again as a copy, wastes the store just when it is short. Splitting a save only once it proves slow needs both paths, and a third between them. |
| When is the store slow? | As soon as the save under way has taken 8 s. | After the save, as before. In a stampede that is minutes later. |
| Who finishes a departing worker's upload? | The new owner of its ranks, which is sent them over the bulk channel. It needs the memory that the first worker did. | The keepers, which was the plan. They would have to hold a third copy, when two already fail to fit 4 GiB a core. With a third of the machines noticed, both holders of one rank in nine are going too. A pool of one machine has no keepers, and parity in place of whole copies would change it all again. |
| When? | As soon as the worker has given its ranks away, unless the save is under 3 s old. | Late in the notice. That pays for the machine meanwhile, does nothing for a drain, and a successor would have to take over workers that are no longer members. |
| How does the heir avoid starting again? | It is sent the keys of the streams by their checksums, and the chunks that are stored. | Keys made from the contents need no list. But a worker that meets a full store deletes what it has written, and would then delete its heir's chunks. With the list, a worker that has passed it on deletes nothing, and one that has deleted passes on nothing. |
| What does a successor get? | The whole `Checkpointer`, with its copies, notices and limit, encoded as dataclasses. A new field crosses without anyone's thinking of it. | One more field in `Succeed`. |
| How do times cross? | By name: a field that ends in `_at` is moved to the new clock. | The successor could adopt its predecessor's clock, but then every entry point must convert, and some of them call each other. |

A test compares every attribute of the two coordinators at a succession, on clocks 1,000 s apart, and lists the few that may begin afresh. So a part that someone adds later fails it until it crosses too.

## What went wrong on the way

- Once a successor is named, the old coordinator must not store a manifest, so it ignored parts, which workers repeat to the successor. Seed 51045 of the simulation then hung: the job ended in the very iteration before the successor would have taken over. The old coordinator now keeps those parts.
- While the field-by-field list was being replaced, the line for a job's edits was dropped by mistake. That is the same bug again, and the reason for the comparing test.
- The first run of the spot waves with all this still had four jobs unsaved. Three saves were given up, because boots had put the move into the last quarter of the notice, and the old rule then fired before any heir could be sent anything. A departing worker now has 3 s.
- In that run the first save ended only at 319 s. By our reading, workers gave up waiting for the first worker's base image, which came after its 66 MiB of state, and then each stored its own libraries. The base now comes before the states. With both changes, the first save ended at 245 s.
- Copies could also stop for good on a machine whose keeper was dismissed and at once wanted again. The new orders crossed the agent's report, so they lacked the job's identity, and nothing rebuilt them. That race was old, and an unrelated change of timing brought it into a test. Orders are now rebuilt whenever a keeper goes.

## Results

One run each, on four cores of a busy host.

| trial | before | after |
| --- | --- | --- |
| The coordinator's machine is preempted: the most work at risk | 80 s and rising | 31 s |
| Notice on two machines | a rollback | none |
| Spot waves: jobs that never saved | four of five | none; all had saved by 271 s, and no save was given up |
| Spot waves: work lost when a third of the machines vanish | all 330 s, in two jobs | 0, 10, 10, 25 and 337 s |

The aim was to lose at most one round of the store, about 260 s here, and **that is missed**. One job lost both holders of a rank, and went back to its first save. That save was of second 11, since all five began together and
shared the store until they ended together. To meet the aim, jobs must take turns, each capturing its ranks only when its turn comes, and the store must be kept busy. Today a job with copies takes a tenth of its time at most.

## What it does not do

- A machine that vanishes still ends the attempt, and the save with it. Fast copies cover that, unless both holders of a rank vanish together.
- The first step cannot be passed on, since the files are read from the worker's own tree. If it is still being stored with a quarter of the notice left, the save is given up, as before.
- An heir that lacks a file which the ranks map, and which the store lacks too, cannot finish the upload. That save is given up, and the next is made by the members.
- Jobs do not take turns at the store, so saves that begin together all end late. A fixed number of turns would starve a fleet on S3, where each job is limited by its own links, so the number must follow the measured rate.
