# Hiding the move of large state

## Problem

Growing from 8 to 16 workers with 1 GiB cost 33 ms when it took one boundary, and the target is half of MPI's 60 ms.
`heavy.json`'s first job lost 100 ms to a growth, and now and then 0.5 s or several seconds, for no known reason.

Figures are from `python -m benchmarks.resize` on a quiet 32-core VM, on loopback, with sleep filling the compute.
"Longest" is the peers' measure, the worst iteration around the resize less the median.

## The outliers were the VM's memory

Touching 6 GiB took 16.0 s in a fresh VM, and 0.7 s the second and third time: the host backs a guest's pages on first
use. A first growth or a first checkpoint touches gigabytes that the guest has never had. In a fresh VM the first growth
cost 479 ms and the first checkpoint 1,120 ms; with memory touched beforehand they cost 101 ms and 240 ms. One resize
that took 3.65 s on a busy host was probably the same thing, but was not reproduced. The figures in the docs are taken
after touching memory once.

Pages are now requested by a thread one iteration ahead, for arriving blocks and for copies, since `Go` names both an
iteration early. Where the host is slow that is too little notice: the fresh VM still gave 449 ms once, and 62 ms
another time. A copy of 256 MiB on each of 8 workers fell from 136 ms (one copy) to 92-100 ms (three).

The first version handed a buffer over only once it was touched. When pages came slowly the copy took fresh memory
beside it, and the peak was 2.69 times the state (the process's own 40 MiB or so included). `MADV_POPULATE_WRITE`
changes no byte, so a buffer can be used at any moment, and the peak is 2.07 (not included).

## One boundary or several

Commit 55ba8b8 has both, behind `EBBTIDE_WAVES=one`.

| 1 GiB | 8 -> 16, longest, ms | 16 -> 8, longest, ms |
| --- | --- | --- |
| one boundary | 35, 35.5 (median and worst of 3) | 8, 12 (of 2) |
| waves sized by the roads alone | 33 in one wave, 7 in two | 3.5 |
| waves that also spare a worker with nothing in hand | 9, 10 (of 2) | as above |

A shrink hides itself, since the takers have blocks of their own to compute. A growth does not: a newcomer is idle until
three neighbouring blocks are in, and then it is as busy as anyone. So the first wave now gives it only what it can
finish in spite of the wait.

**That is not a pure gain.** For one more iteration the old workers keep 10 blocks where they would have had 8, which
takes 62 ms longer, and no measure of pause counts that. In wall time, one boundary wins this case by about 35 ms. Waves
stay for slow roads, where one boundary would stall every worker for as long as the whole move takes: by arithmetic,
4.3 s for 512 MiB into one host at 1 Gbit/s.

Two mistakes in sizing the waves:

- A block's cost included serial phases. Block 0's 0.4 s made its worker look three times as busy as the rest, so no
  limit on load ever bound, and a wave could take as long as the whole parallel phase. With serial phases left out,
  `heavy.json`'s growth from 16 to 24 fell from 101 ms to 35 ms (medians of 3).
- A road's speed was learnt from the time to the last acknowledgement, which waits for a block's compute at each end.
  Small waves then look slow and become smaller still: on a disturbed host a shrink took 8 boundaries. Two stretches of
  compute are now allowed for.

## Sockets or shared memory

The same commit has `EBBTIDE_FREIGHT=shm`: the giver writes a block to a file in `/dev/shm`, and the taker maps it. At
one boundary, so that the road's speed shows:

| road | 8 -> 16, longest, median and worst of 3, ms | 16 -> 8, of 2, ms |
| --- | --- | --- |
| sockets | 35, 36 | 8, 12 |
| shared memory | 29, 49 | 6, 9 |

That is within the noise, and waves hide what is left of either. Shared memory would add a second road, and files that
outlive a killed worker. Sockets stay. Small messages in shared memory are in [collectives](collectives.md).

## Checkpoints give way to a resize

A copy of 128 MiB a worker takes about 50 ms, and one that fell inside a resize was most of its pause. It also holds the
leavers until their parts are stored. A large checkpoint now waits up to one interval for the resize to end. That moves
its cost and does not remove it, and a crash in that window loses up to 10 s more.

## Measuring a pause

Summing only the positive excess over the usual overhead counts noise as pause, so the sum is signed. That went wrong
the other way: a checkpoint among the usual iterations raised their mean, and a shrink "cost" -1,547 ms. Usual iterations
over twice their median are now left out, which can only raise a pause.

## Open: a slow network

One run on four VMs at 1 Gbit/s missed the target by far (the figures are in `docs/performance.md`). Nothing was changed
for it, since no change could be measured there. The coordinators' histories show three things.

- **Uploads crowd out letters.** In the 1 GiB job the long iterations (up to 1.38 s for 0.5 s) came while a checkpoint
  uploaded. Waves with no upload under way added at most a few tens of milliseconds each. A checkpoint gives way to a
  resize that has begun, but a resize does not wait for an upload. Pacing uploads is the likely cure. Counting the
  slowdown in the interval is not: 30% of 60 s, held to 1%, would put checkpoints half an hour apart.
- **About one block moved at each boundary.** The first suspect was the learnt speed of the road, but the rule alone gives
  this: an 8 MiB block is reckoned at 84 ms, and half of a 0.25 s iteration has room for one. Moving 512 MiB took about
  20 s, where the link could do it in 4.3 s.
- **`heavy.json`'s job was slower after it grew**, 0.8 s against 0.63 s, with no upload or move under way. The likely cause
  is that every worker sheds a few blocks to the new machine, which cuts many edges of 175 KB each. The partitioner
  gives no price to an edge between machines.
