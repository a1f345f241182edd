# Turns at the checkpoint store

## The problem

Each coordinator alone decided when to save. Jobs that began together therefore shared the store until they all ended together, and what they had stored was by then as old as the whole round.

| trial, one run each | what was seen |
| --- | --- |
| 24 jobs of eight ranks of 16 MiB, and three Garage nodes on one core | Four jobs had saved after 170 s. |
| Five jobs of 66 MiB a worker on 24 machines, and a store of 9 MiB/s, which is like 20 GiB/s at full size. A third of the machines get notice at 50 s and at 200 s, and a third vanish at 330 s. | One job lost its fast copy, and went back 337 s, to its first save. A *round*, one save of each job, takes about 215 s there. |

A job with fast copies also kept the store busy for a tenth of the time at most, measured by its last save. After a slow first round, nobody saved for the next half hour.

## The rule

The leader grants turns, to the job that has gone longest without a save. A job captures its ranks only once it has one. The hard part is how many.

A save *weighs* the rate that it needs in order to end promptly: within 5 s, or at 4 MiB/s a worker. Turns are granted while the saves under way weigh less than 1.25 times the best rate that the store has shown in two minutes.
That is TCP BBR's idea. If saves end sooner than they need to, the measured rate exceeds their weight, and the next round has more turns. If they end later, it has fewer. While all jobs could save at once, none has to ask.

| question | taken | rejected, by reasoning unless a figure is given |
| --- | --- | --- |
| How is the rate measured? | From whole saves: the most bytes over the time from the first start to the last end, of the last one, two or more. Each reading is a true lower bound, and a new leader gets all jobs' last saves with their first reports. | A save's own rate times the number under way, which a tiny save that passes the queue inflates without limit. Reports of progress from workers: more messages, and with 96 uploads on 9 MiB/s one chunk takes 85 s anyway. |
| What if the jobs' own links are the limit? | A sixth of a round may always be under way. That costs a saturated store a sixth of a round, and any other misjudgment a gap of six saves' time, against three without turns. | Weighing each save by its job's best time. A job that first saves in a crowd takes that for its best, so the crowd grows with each generation, as under LEDBAT. |
| How does a job lose its turn? | Its weight is its bytes over its age, once it is overdue, and nothing after 5 minutes. An unused turn weighs nothing after 10 s. The end of an attempt ends its turn. | Taking the turn back. The job may just have long steps, and a turn that is used late costs only one save too many. |
| Who goes first? | The longest unsaved, by the controller's record, so that a rollback does not send a job to the back. | Core-seconds at risk for each byte, which loses least on average, but lets a large job go many rounds unsaved. |
| Does a small save wait for large ones? | Not if the store takes it in a second. Those get up to half of the store. | One queue: output and syncing of small jobs would lag by a whole round. |
| With no controller? | After 17 s, a job takes its own turn, once it has waited as long as it last did. | Saving at once: all 12 jobs of a simulated fleet then stored together, against 8. |

A job's end, a suspension, a limit, and a drain that leaves no copy need no turn. Their weight counts, so no turn is granted beside them. Uploads that have begun are not stopped for them.
The tenth is deleted, since that was its purpose. A job whose interval and wait come to 25 s makes fast copies.

## Wrong guesses

- **That a notice should go first.** In the first spot run, two jobs with a sound copy went ahead for their notices, one of them 45 s after its last save. Another job stayed 319 s from its save, and was lucky to keep its copy.
  A notice now needs a save only if no copy covers the job, and that save needs no turn.
- **That a sixth of the jobs that are waiting would do.** The queue shrinks as jobs are served, so with slow links the last of 24 had not saved after 300 s.
- **That 1.5 times the rate is needed** to keep the store busy between saves. With five jobs, 1.2 made as many saves (26 against 25), and the most work at risk fell from 283 to 219 s.
- **That a prompt worker stores 8 MiB/s.** Sixteen on a gigabit link fall just short. In virtual time such a fleet sank to the sixth, and saved every 84 s, against 39 without turns. At 4 MiB/s it saved every 36 s.
- **That less overlap would lower the work at risk.** With one save at a time, five jobs had 226 s at risk against 221, since the store idled between saves.

## Results

In virtual time, with the real state machines (`tests/sim/test_turns.py`), seconds, one seed. "Without" already lacks the tenth.

| store | first saves, without: first, last | with | most work at risk, without | with |
| --- | --- | --- | --- | --- |
| 12 jobs, a round of 192 s | 167, 199 | 38, 199 | 592 | 250 |
| 5 jobs, a round of 164 s | 149, 172 | 41, 179 | 610 | 221 |
| 24 jobs, a quick store | 7, 14 | 8, 15 | 17 | 23 |
| 24 jobs, each held to 16 MiB/s a worker by its own links | 11, 18 | 12, 31 | 26 | 31 |
| The same at 7 MiB/s | 16, 23 | 17, 46 | 50 | 50 |
| The same at 1.6 MiB/s | 47, 54 | 48, 269 | 170 | **310** |

The last rows are the price. The store is taken to be slow until it has shown otherwise, and links under about 3 MiB/s a worker look like a slow store.

With real processes on a busy host, one run each, and still with 8 MiB/s:

| trial | before | after |
| --- | --- | --- |
| Spot waves (before on four cores, after on two): the last first save | 271 s | 257 s |
| Work lost as a third of the machines vanish | 0, 10, 10, 25 and 337 s | 9, 10, 12, 16 and **319 s**. With notices first it was 5, 10, 15, 17 and 160. |
| 24 jobs at one core of Garage, which took 17 MiB/s: saved after 170 s | 4 | 13, one every 10 s or so. All 24 had fast copies by 90 s. |
| Rollbacks in that run | none | **2**, both to a copy or a save. One agent was silent for 5 s, about when 22 jobs had made their first copies on four shared cores. It had been [waiting for a core](starved-agents.md). |

**The aim of losing one round at most is missed.** The first round of the spot waves took 255 s with its libraries. The job that lost 319 s had shared the store during its first save, and its second was under way.
A save is as old as its own upload when it is recorded, so the bound is about 1.3 rounds with five jobs. Whether a job meets that bound depends on whether a wave takes its fast copy, which [wider codes](coded-copies.md#machines-outside-the-job) now make rare.

## What it does not do

- The work at risk is a round **and** the save's own time, since two or three saves overlap so that the store never idles.
- Files, output, the first steps of fast copies and restores take no turns, and are not weighed.
- Jobs that have never had a turn all save together if the controllers stay away.
