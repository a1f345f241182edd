# Coded copies, and the memory that copies take

## The problem

[Fast copies](fast-copies.md) kept each rank whole on two machines. Three things were wrong, with 256 MiB a worker:

- **Waves.** If a third of all machines vanish, a copy on 8 machines survived 62% of the time, and one on 40 only 9%.
- **Memory.** A job took seven times its state. Keepers had a quarter of the machine, so 7 copies in 10 were refused at 4 GiB a core, and all at 2.
- **Time.** A tightly coupled job lost up to 3.5% of its time.

We wanted a Reed-Solomon code across machines, as in SCR, with no less safety, 3.5 times the state, and 1.5% of the time. We expected one code to give all three.
**It gives only the safety.** So a job on nine machines or more is coded, and a narrower one keeps whole ranks.

All figures are from two cores of a busy AMD EPYC VM.

## The library

GB/s of data on one core, the worst of three runs, in shards of 64 KiB:

| data + parity shards | 2 + 2 | 5 + 2 | 4 + 4 | 20 + 20 |
| --- | --- | --- | --- | --- |
| zfec 1.6 | 1.0 | 1.0 | 0.5 | |
| PyECLib 1.8, with its own code | | 1.0 | | |
| reed-solomon-leopard 0.2 | 7.6 | 8.8 | 7.1 | 3.3 |
| PyECLib, with ISA-L | 4.5 | 9.5 | 7.1 | |
| **The ISA-L in PyECLib's wheel, called directly** | 13.6 | 9.6 | 9.7 | 4.3 |

The direct calls also make one shard at a time, into memory of ours, and release the GIL. The others return new copies of all parity shards, which would need 0.6 times the state
until the last keeper had its shard. OpenStack keeps PyECLib, and one wheel serves every Python from 3.10. The `isal` package holds only the compressor.
The price is that we rely on a file inside the wheel, so the version is pinned.

## The schemes

For a job on eight machines. Memory is that of one copy, over the state. Time is the processor's, for one worker and its keepers, without the capture (`python -m benchmarks.copies.stages`).

| scheme | survives a third | memory | sent | ms | a recovery reads |
| --- | --- | --- | --- | --- | --- |
| **Whole ranks on two machines** | 62% | 2 | 1 | 205 to 315 | only the lost ranks |
| **Each worker cuts its own ranks: 5 + 3** | 74% | 1.6 | 1.4 | 370 to 500 | every rank |
| The same, 2 + 2 in two groups | 79% | 2 | 1.5 | 460 to 570 | every rank |
| Whole at home, and 5 + 2 on the others | 74% | 2.4 | 1.4 | not built | only the lost ranks |
| SCR's: ranks stay at home, and stripes run across them, 5 + 3 | 74% | 1.6 | 1.4 to 3 | not built | five times the lost ranks |
| SCR's XOR, 7 + 1 | 20% | 1.14 | 1 | not built | seven times the lost ranks |

- **A code that outlasts more than one loss sends more than a mirror does,** and sending is most of the cost: the cipher and the sockets take 140 of a whole copy's 200 ms. With the capture, 1.5% of 25 s allows 375 ms.
- SCR's stripes need ranks of equal size on equally full machines. A sharing job has neither, and each move would change its stripes. A worker that cuts its own ranks needs to know nothing of the others.
- On one or two machines, where most jobs lie, every code is a mirror.

So whole ranks stay as long as they outlast most such waves, which is up to eight machines. A coded copy of 9 machines takes 475 to 540 ms, and one of 20 takes 650 to 760. Coded copies may therefore use 3% of a core, so that they still come every 25 s or so.
One parity shard is computed at a time, which reads the state once for each: 85 ms on 9 machines, and 160 on 20. A single pass would save two thirds of that, but would keep all of a worker's streams open together, and one silent keeper would stall the rest.

## The odds

Percent of waves that a copy survives, where each machine is lost with the given chance. The keepers were chosen by the real code, old and new, for 400,000 drawn waves. In an uneven job a machine has 1 to 16 workers.

| machines | shards | a tenth: before | now | a third: before | now | a third, uneven: before | now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | whole | 99 | 99 | 89 | 89 | 89 | 89 |
| 3 | whole | 97 | 97 | 74 | 74 | 81 | 81 |
| 8 | whole | 96 | 96 | 62 | 62 | 53 | 62 |
| 9 | 5 + 4 | 92 | 99.9 | 43 | 86 | 45 | 86 |
| 16 | 10 + 6 | 92 | 99.9 | 39 | 74 | 30 | 74 |
| 40 | 12 + 8, twice | 82 | 99.9 | 9.5 | 66 | 3.9 | 66 |

Partners were once chosen for each worker, so an uneven job had about as many fatal pairs as machines. They are now chosen for each machine, which also keeps them through most moves.
Our first rule made only pairs, and fell from 81% to 74% on three uneven machines: the old rule had made the largest the partner of both others. That case is now kept.
Over 1,800 drawn uneven jobs on 3 to 8 machines, the mean rose by 0 to 9 points. About one in ten of those on 5 or 7 machines is worse off, by 7 points at most.

**Releases.** A coded copy can spare several machines, so their release waits for nothing, and causes no extra copy. A whole copy must still be replaced first, which takes up to two iterations and the copy's own time.
The first version counted every machine that was marked to go as lost. Three empty machines then all waited, though two could have gone.

## Machines outside the job

In spot waves on a slow store, a job that lost its copy went back 319 s, where the aim was one round of the store, 240 s. **No order of turns can meet that aim.** A save is as old as its own upload when it is recorded, and that job's took a third of the round.
So the copy must survive, and jobs of 3 to 8 machines lose theirs in 26 to 38% of such waves.

The controller can now lend a job other machines, up to 16 in all. A code costs about 1% more of every core, so it does that only where it pays: while the pool has waves, or once the job's keepers have twice lacked room.
Always coding would also hold more machines back from release, and have every recovery read all ranks over the network.

Five jobs on 24 machines; a third get notice at 50 s and at 200 s, and a third vanish at 330 s. One run each, with one seed, though the victims differ with the machines' order:

| copies | outlast such a wave | memory | seconds of work lost |
| --- | --- | --- | --- |
| Whole ranks | 62 to 74% | 2 | 0, 13, 15, **66, 121** |
| 5 + 4 shards | 86% | 1.8 | 12, 17, 18, **70, 87** |
| **8 + 8 shards** | 95% | 2 | 0, 10, 12, 18, 22 |

We began with nine shards, as the cheapest code. Two jobs had borrowed much the same machines, and lost their copies together. Even by the odds, one job in seven would have. Half parity takes no more room than whole ranks did.
With 24 machines no wave of eight can beat 8 + 8, so the last row flatters it: in a large pool one job in twenty still goes back by a round and its own upload. A job that is wide for lack of room keeps to 10 + 6.

## Only changed pages, with parity

Keepers know pages by name, and are sent only those that they lack. A parity page is named by the hashes of the pages that it is made of, so it is computed only if it is lacking. With 5% of pages changed, a coded copy takes 120 ms and a whole one 80.
A keeper cannot check such a name against the page. It can still tell that the kernel has taken a page, which then reads as zeros. Other damage shows when the rebuilt rank fails its checksum, and the reader then tries other choices of shards.

## Memory

**3.5 times the state cannot be had at all moments with the safety of pairs.** While a copy is replaced there are the rank, the old copy and the new one. Even if the capture were part of the new copy, 3.5 would leave each copy
a fifth for parity, which is the XOR row above. So the peak stays near 6, and what changed is the rest:

- Keepers may take 60% of a machine, since the kernel can take all of it back. They refuse a copy that the kernel would have to take at once, and `status` then says so.
- The controller tells keepers which copy is recorded. They then give the older one's memory back, and workers give back their buffers.

On two hosts of four slots with 2 GiB each, and 256 MiB a rank, all processes together took this much PSS, over the state:

| | between copies | mean | peak |
| --- | --- | --- | --- |
| Memory is given back | 3.4 | 3.6 | 5.8 |
| It is kept for the next copy | 6.5, of which the kernel may take 4 | 6.5 | 6.5 |

**Giving back is not always free.** Fresh huge pages take 9 ms for 256 MiB. But this VM lends free pages to its host after 2 s, and they then take 400 to 630 ms. A copy needs three such amounts. With memory always given back,
a copy took 0.6 s or more, and in one run the limit of 2% put copies over 50 s apart. So keepers time their fresh pages, and where those are slow they give back only in a real shortage. On this VM that is the second row; the first was measured with that test switched off.
One sample of 8 MiB was too few: it happened to be warm, the workers dropped their buffers, and one gap was 43 s.

The first rule took one slow sample as proof for good, so a hiccup on a quick machine did the same. It now takes the mean of the last 32. On a day when this VM's fresh pages took 35 ms, the same two hosts, on two shared cores, then had
3.66 between copies, a mean of 4.14 and a peak of 6.25 (`python -m benchmarks.copies --machines 2 --slots 4 --memory 2`). The mean is high because each copy took 6 s there.

**The 3.66 was every second copy.** The others left 3.50. A first copy holds each rank's libraries, and later ones build on a single set, so 160 MiB a machine came free in 6,400 runs of about six pages.
Runs under 1 MiB were kept, to spare huge pages. They now go back too where their huge page is three quarters free. With sleeping steps, and the test of fresh pages switched off, one run each:

| | between copies | mean | peak, sampled each second |
| --- | --- | --- | --- |
| Before | 3.50 and 3.66 in turn | 3.95 | 5.99 |
| Now | 3.49 to 3.50 | 3.85 | 5.86 |

The peaks differ only by chance. **The peak was not cut.** It is the ranks and services (1.45), the capture (1.17) and two copies on two machines (4.05), less what early workers have given back.
Only the capture can go, so the floor is 5.5. Two ways to it were rejected on paper:

- Free the capture page by page, as the last keeper takes it. A keeper that fails half way could then not be replaced, and a slip would send zeros under true hashes. Nor is it sure to help a machine, which may receive before its own workers send.
- Let a machine's workers take turns. A tight job stands still through every turn.

Three hosts with 2 GiB and one slot each now keep every copy, and had at most 27 s of work at risk.

Rejected on paper: a buffer that the worker shares with its keeper would save one state and 25 ms, but shared memory has no huge pages by default, and the kernel cannot take it back.

## Time

Two ranks of 256 MiB on two machines, which reduce every 50 µs and change every page. Seconds lost for a copy, as the median of four in each of three alternating runs, and the worst run as a share of 25 s:

| before | now |
| --- | --- |
| 0.39, 0.35, 0.39: 1.6% | 0.34, 0.30, 0.35: 1.4% |

The 3.5% had been measured with four ranks on a busier host, and two cores could not repeat that. The gain is in the hold and the capture, which fell from 115 ms to 40, probably since programs' heaps now have huge pages. The copy itself did not get quicker.
Of its 200 ms, sending takes 80, receiving 60, hashing 30, the own keeper 20 and the lookups 25. The floor is about 170.

On a real link the copy is spread over seconds, and a tight job waits whenever any one of its cores is sending. It may then lose up to the copy's whole duration. That was not measured.

**So a tight job now measures its loss.** With four ranks on four cores it was 0.4 to 0.7 s a copy, where a worker's processor time is about 0.3. The coordinator compares the rounds that meet a copy with the share of its time in which the job usually computes.
That works for a program's timed rounds too. Copies are then as far apart as keeps the least of the last three losses within 1.4% (3% if coded), up to 100 s.

| four ranks of 256 MiB that reduce every 0.2 ms, one run each | time lost | between copies |
| --- | --- | --- |
| By processor time | 2.07% | 26 s |
| By the median of three losses | 0.82% | 47 s |
| **By the least of three** | 1.40% | 49 s, once settled |

The median followed the first two copies, which are dear, and that run's later copies were cheap. In the last run the coordinator read 0.68 to 0.74 s, and the benchmark 0.69.
**The copy is no cheaper: the price is work at risk,** which for this job rose from 26 to 49 s. At one failure a day that costs 0.01% of its time, for 0.7% saved.
Keeping the ranks frozen until the copy is made was rejected on paper. It would gain only where the network is as quick as the cores.

## Survivors in place: designed, and not built

After a loss every rank is started again. 120 ranks of 32 MiB took 4.6 s, and we wanted 2.

The design: a surviving worker would outlive its attempt. It would freeze its ranks, write the copy's changed pages over their memory, and take the new attempt's identity and links. A rank whose threads, maps or files differ from
its image would be started afresh. Only lost ranks would be new processes.

| from the new attempt until every rank runs | seconds, in three losses | processor time a rank |
| --- | --- | --- |
| 2 ranks of 32 MiB on 2 cores | 0.27, 0.29, 0.69 | 0.3 s |
| 16 ranks on 2 cores | 1.6, 1.9, 2.5 | 0.2 to 0.4 s |
| The limit: writing 32 MiB into a live process, and checking it | | 0.009 s |

So the 4.6 s were 120 restarts queueing for eight cores. **Where each worker has a core, a restart takes about 0.3 s,** and the lost ranks need that in any design. The rest of a recovery is noticing the loss, and reading the lost machine's state over one link.
The design would gain only where a core holds eight ranks or more. It would also give up the rule that no process outlives its attempt, on which all fencing rests.

We looked again, for a cheaper start. A restart of 16 ranks takes 0.23 core-seconds for each. Half is the kernel's, in page faults, reads and the old processes' ends, and no function has a tenth of it.
Going back in place would also have to undo the job's directory under live processes, where each attempt now builds a new one. It is still not built. `python -m benchmarks.copies.restart` times a restart.
On four shared cores, four ranks ran again 1.0, 1.1, 1.6 and 3.0 s after the loss was noticed, and 16 after 1.3 and 2.1 s. The roll call takes 0.6 s of that, unless silence has told of the loss. We did not find the cause of the 3.0.

### 120 ranks, measured

On a quiet VM with 32 cores, 120 ranks of 32 MiB ran again 3.82, 3.47, 3.42 and 3.58 s after the loss was noticed. **That misses the 2 s.** With a core each (`--workers 28 --slots 4`), it took 1.34 and 1.41 s.
Ranks this small have no fast copy, so they come from the store, which was a folder. Seconds until the last rank has passed each step, in one run each:

| step | 120 ranks | 28 ranks | would going back in place save it? |
| --- | --- | --- | --- |
| The roll call | 0.70 | 0.61 | No |
| Old tasks end, and new ones start and connect | 0.76 | 0.14 | For survivors |
| The images are read, unpacked and checked | 1.56 | 0.43 | Only the pages that have not changed |
| The processes are rebuilt and thawed | 0.56 | 0.17 | For survivors |

So the miss is that of four ranks on a core, and 120 ranks on cores of their own were not run. Going back in place would save at most 1.3 s of the crowded 3.6 in this job, whose every page changes. It would still miss, unless survivors also kept their last capture,
which would bring it near 1.5 s. With a core each it would save nothing, since all wait for the lost ranks. It needs four things: workers that outlive an attempt, and so another rule of fencing; a restore into a live process, with a fresh start
where threads, maps or files differ; an undo of the job's directory under open descriptors; and a reset of the message library's links.

The roll call waits its whole half second for the dead machine. We left that, since a shorter one would also pass over busy machines that are well. If the coordinator dies with the machine, the loss is noticed only by silence, after 4.5 to 5 s, and no roll call follows.
