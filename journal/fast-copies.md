# Fast copies: a second level of checkpoints

Wide jobs now have [coded copies](coded-copies.md), and keepers have more room, which they [give back themselves](copies-in-a-shortage.md). Every save now [takes the two steps of a copy](saves-outlive-workers.md), and outlives its workers.

## The problem

16,000 workers of 256 MiB are 4 TiB, and each of Garage's three nodes takes every byte. A prototype measured 107 to 150 MiB/s on five shared cores,
which would be about 1 GiB/s on three hosts of their own. From that it modelled a fleet of jobs of an hour:

| design | interval | a crash loses | a job's time, with no fault |
| --- | --- | --- | --- |
| Garage | 66 min | 55 min | 1.37 |
| a store of 10 GiB/s | 407 s | 339 s | 1.04 |
| unlimited S3, at 225 GiB/s and 29,000 requests a second | 20 s | 14 s | 1.00 |
| copies on other machines, at 10 Gbit/s | 20 s | 13 s | 1.00 |

## The design

As in LLNL's SCR, every periodic checkpoint of a large job is first a copy, and a save is one of those sent on to the store.
The rejected options were weighed on paper, unless they have a figure.

| choice | taken | rejected |
| --- | --- | --- |
| Redundancy | A whole copy on a partner. | XOR among eight machines takes 1.14 times the state where this takes 2, but as many bytes cross the network. A rebuild reads seven machines, ranks differ in size, and every move changes the groups. |
| Where | Memory, marked `MADV_FREE`. Two copies on two machines take 1 GiB of a slot's 4. | A disk would have to take 330 MiB/s on a machine of 16 slots. It would outlast a restart of the agent, which the partner covers, and would bring old disks back. |
| Who holds it | Threads of the agent, with a port for each job. The cipher and the sockets release the GIL: another thread waited 5 ms at most while 1,000 MiB were encrypted. | Workers end with their attempt. A process for each job and machine would be up to twenty more a machine. |
| Which copy counts | The one that the controller has recorded. | Asking the keepers after a crash adds a round of timeouts to every recovery, and leaves the audit nothing exact to check. |
| Output, files and the manifest | In the store, as for any checkpoint, but read by nobody until a save follows. The undo journal needed no change. | With the ranks. Each copy would have to carry all output and files since the last save, including those of a save in flight and of workers that have left. |
| A copy that cannot be read | The attempt ends, and the next begins from the store. | Falling back within the attempt, where some workers have restored already. |
| Only one machine has taken a rank | The copy does not count. | Counting it would drop an older copy that can outlast a machine. |
| A holder is drained or released | The next copy comes at once, and [the release waits for it](#a-copy-must-outlive-its-holder). | Sending its old pages on costs as much as a new copy. |

## Intervals

Both are Young's, the root of twice the cost times the time between failures. For a copy of 0.4 s and a failure a day that is 263 s, so it is
the limit on lost work, 25 s, that decides, until a job has been rolled back about nine times in its first hour. For a save of 0.6 s and a lost copy a day it is 322 s.

## What a copy costs

Processor milliseconds for 256 MiB, of the worker and its keepers together, without the capture. Each is the range of five copies on two cores of a busy host.
The partner's stream is encrypted. Each row adds to the one above.

| change | all has changed: own keeper | partner | both | 1% has changed: both |
| --- | --- | --- | --- | --- |
| whole ranks, with Python's TLS | | 444-549 | 564-664 | 100-137 |
| records of 256 KiB, encrypted in place | 128-188 | 188-264 | 273-324 | 116-164 |
| pages known by their hashes | 195-228 | 152-212 | 325-384 | 80-87 |
| small socket buffers within a host | 132-164 | 184-287 | 359-441 | 100-118 |

The last change does not touch the partner, whose figures rose with the host's load. By itself it took a loopback transfer from 132-149 ms to 87-112.
The first two copies take up to 0.7 s more, for fresh pages, so they do not count towards the interval.

**The target of 1% is missed when every core is busy and all state changes.** One run lost 2.0%. At 25 s, 1% is 250 ms. The capture takes 40, hashing 35, a plain
copy 35, and the partner about 150 at best, so even a perfect local copy would only just reach it. Copies every 50 s would, and would double the work lost.

A second look measured the floor, in processor milliseconds for 256 MiB on a very busy host (four to seven times each):

| part | now | the least that it could be |
| --- | --- | --- |
| the capture | 64-66 | the same; a plain copy takes 33-36 |
| hashing | 64-73 | 31-33, in one call |
| the own keeper | 169-177 | 0, if it took over the capture's memory |
| the partner | 272-300 | about 240: a socket takes 131-138, and the cipher 53-55 at each end |

So the capture and the partner alone take 300 ms of the 250 that are allowed. A Unix socket in place of loopback gained nothing (134-140). Sorting the hashes before a keeper looks them up gains 9 ms in each keeper,
or 3% of a copy, and was left out. Only a job whose state does not all change in 25 s, or that leaves its cores some idle time, can stay under 1%.
[A third look](costs-of-copies.md) sorted them after all, and took the socket from the own keeper.

## The rate

Each machine receives what it sends, so links limit a machine and not the fleet. With 66 MiB a worker and links of 200 Mbit/s, 2 machines copied 44 MiB/s and 8 copied 144,
which is 3.3 times. That is one run each, with all eight busy ranks on two cores. Three runs of 6 and 24 machines on one rented VM were cut off at 280 s, before they had printed
anything, so 8 against 32 has not been measured.

## What failed

- **Keepers first held each rank whole,** and were sent the pages that differed from the last copy at the same offset. On two real machines, two jobs with 400 MB of state
  filled 7.7 GiB in each agent, and the machines sent 8 and 15 GB in under four minutes. One job had 72 ranks, each with its own interpreter. Knowing pages by their
  hashes stores those once. It costs about 50 ms more when everything changes.
- **`vmsplice`** was to save a copy on the way to the own keeper. It took 116-216 ms, where a plain socket took 132-149.
- **A save first duplicated its ranks' memory,** so that the next capture could not overwrite it. Now the capture takes new memory, and only if the save is still under way.
- **Slack for the end** was first the time of the last save. With ten jobs storing their first images at once that was 43 s, so young jobs seemed far behind. It is now
  the states over the best rate seen, and at most half of what the job may lose.
- **A new leader dismissed keepers** that held a copy which it had not yet heard of. The simulation found that in its first 300 seeds.

## A copy must outlive its holder

At first a copy whose holder went was only replaced at half the usual gap, and no machine waited, to save money. A fault run then killed a machine just after the other holder had been released,
and the job went back to its save. In the simulation that is iteration 5, where the copy had 25. Three things were missing:

- The job heard of a release only when it was made. The allocator picks its machines up to 30 s earlier, so now the job hears then, and the new copy is normally there before the paid minute ends.
- A rank's own machine counted as a holder though it was draining. It is now the last choice.
- Nothing waited. Now a release does, for 45 s. For an idle machine that means the end of the next minute.

The first version counted those 45 s from when the allocator had picked the machine. It drops its pick after each missed minute, so the count began again, and a job whose store hung held the machine for ever.
The test of the limit found that. Replacing at once whenever a holder is merely silent was rejected: a new leader hears its agents one by one, so every large job would copy at each takeover.

## Saving the copy of a job that stops

A job that failed in a step went back minutes, though its newest copy was still in memory when the controller heard of the failure.

| option | outcome |
| --- | --- |
| The controller stores the copy | It would carry every byte of a job, while it leads the fleet. |
| One more attempt, which restores the copy and saves at once | It covers every case, but may wait for a boot, needs new states for a job that has failed and yet runs, and deletes the failed attempt's last lines. |
| Workers save their own last capture | A dead machine's ranks are missing, and a move or the next capture has replaced others. |
| **The workers that are left read the ranks from the keepers, and save them** | Chosen. The controller is unchanged, and a dead worker only means another round among the rest. |

The first three were weighed on paper. The price is that a failure is reported one save later, or 3 minutes later while the store is down. Keepers now also hold where a block's state lies in its image, which only a save needs.
The first version wrote the index that workers build on under the key of an ordinary save, which a second round wrote again. The simulation's store, which takes each key once, found that.

That left a job whose coordinator was gone: one that lost it during a suspension, or was suspended while it recovered. For those the second option is now used too.
The job stays `suspending` without tasks, so `suspend --wait` and `down` need no change. Calling it `recovering`, with a stop still owed, would have needed a new field and made both report a
suspension that was called off. It asks for workers only while a holder lives. A give-up needs no attempt: the directive says when the next crash may be the last.

## How it was checked

700 further seeds of `python -m tests.sim --copying`, with 4,586 faults, found nothing in the product. One showed that the judge's new rule had overlooked a cut between
a reader and the last holder. With the thresholds lowered by hand, the corpus's 73 jobs that write files each went back to an unsaved copy, and ended as plain processes do.

## What it does not do

- A copy needs the store for its manifest, and a controller to record it. A job that rewrites large files is only as quick as the store.
- Copies are not paced, so on a slow link a job's messages share it with them for up to a third of the time.
- A job's end still goes to the store. 400 ends an hour at full size need all that three Garage nodes can take.
- `simulate` knows nothing of copies.

## As built for 0.6.0: fast copies

The store takes every byte of every checkpoint, so it cannot take a large fleet's often. A job therefore makes *fast copies* if it has 64 MiB of state
for each worker of its fixed size, or once a save or the wait for a turn shows that the store would take its checkpoints less often than every 25 s. Other jobs pay nothing for them.

A fast copy is a checkpoint whose ranks go to **keepers**, in agents' memory. A keeper knows pages by their hashes, so only new ones
are sent or take room. The copy's output, changed files and manifest go to the store, and the controller then records it. `status` shows it as `copied`.
Only the log shows anything of it until a checkpoint follows.

| the job's machines | each rank goes | a copy outlasts | and a wave that takes a third of all machines |
| --- | --- | --- | --- |
| 1 | whole to its own machine, and to any other of the pool. A pool of one machine has no copies. | any one machine | 89% of the time |
| 2 to 8 | whole to its own machine, and to that machine's partner | any one machine | 89% on 2, 74% on 3, 62% on 8 |
| 9 or more | in Reed-Solomon shards to a group of up to 20 (`copies/code.py`) | any three eighths of each group | 86% on 9, 74% on 16, 66% on 40 |

Such a job saves by making a copy the first step of a save. If a job needs copies and gets none, `status` says why: no second machine, or a keeper's refusal.

| interval | rule | with 256 MiB a worker |
| --- | --- | --- |
| between copies | Young's interval, from a copy's processor time and the job's rollbacks so far, but no more than 25 s with the copy's own time. It is longer if copies would take over 2% of a core (3% if coded), or a third of the time. | about 25 s |
| between saves | Young's interval, from a save's processor time and how often the job has lost its copy, taken as once a day until it has. The bounds [above](../docs/architecture.md#checkpoints) hold too. | 3 minutes or more |
| between saves, once no copy has been recorded for 2.5 intervals | As for a job without copies. That happens with no controller, or no room. | 100 s or more |

A new attempt gives whole ranks to workers on machines that hold them, so only those of a lost machine cross the network. Coded ranks all do. A keeper that lacks its part,
spoils the rank's checksum or is silent for 4 s is passed over. If too few are left, the next attempt begins from the saved checkpoint.

One copy takes twice the state, or about 1.7 times if coded, and there are two until the newer is recorded. A machine's keepers take at most 60% of its memory, which the kernel may take back
if it runs short. Beyond an eighth, keepers and workers give back what they do not need between copies. Where fresh pages are slow, as in a VM that lends them to its host, they do so only in a shortage (`copies/room.py`).

A holder is released at once if the copy could then still lose a machine. Otherwise the copy is replaced as soon as the holder is drained or marked for release, or else saved if no two machines are left. The release waits for that, for
45 s or one more billed minute at most.

Copies go when their job stops. So when a job fails, may be given up, or crashes while it is being suspended, the workers that are left first save the newest copy, for 3 minutes at most (`runtime/coordinator/rescue.py`). An attempt that is made only to save a copy has an hour.
A job that is to be suspended and has no coordinator takes one more attempt, which restores the copy and saves it.
If a job waits for machines while a holder is about to go, or is itself to be cancelled or stopped, an attempt on that holder only saves the copy. It runs no rank, and so needs no free slot. A job that is not stopping gives it up once its machines come.
**After any other stop without a save, a job resumes from its saved iteration.**
