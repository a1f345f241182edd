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
that took 3.65 s on a busy host was probably the same thing, but was not reproduced.

Pages were next requested by a thread one iteration ahead, for arriving blocks and for copies, since `Go` names both an
iteration early. Where the host is slow that is too little notice: the fresh VM still gave 449 ms once, and 62 ms
another time. A copy of 256 MiB on each of 8 workers fell from 136 ms (one copy) to 92-100 ms (three).

The first version handed a buffer over only once it was touched. When pages came slowly the copy took fresh memory
beside it, and the peak was 2.69 times the state (the process's own 40 MiB or so included). `MADV_POPULATE_WRITE`
changes no byte, so a buffer can be used at any moment, and the peak is 2.07 (not included).

## Memory is part of preparing

One iteration's notice stayed the largest cost of a growth. In a profile of the workers, clearing fresh pages took more
than copying the blocks into them. So a taker now gets its pages while the handoff is prepared, and says that it is ready
only once it has them. Nothing waits for that but the resize.

| `heavy-0`, 16 -> 24, on 6 cores of a busy host | overhead of the first two waves, ms (ordinarily 15-20) |
| --- | --- |
| pages one iteration ahead (four growths) | 238 and 162; 18 and 66; 252 and 128; 194 and 108 |
| pages while preparing (two growths) | 44 and 33; 31 and 39 |

That took three corrections.

- **The cost moved into the preparing.** In a shrink of `heavy-1`, 32 takers asked for their pages in the same instant, and
  two iterations lost 151 and 87 ms. Pages now come 4 MiB at a time, spread over up to a second.
- **A worker that swaps its blocks** would have held both sets from the start. It reserves only what it grows by.
- **A checkpoint that had given way to the resize** came two iterations after it, and cost 1.3 s in fresh pages. Workers
  are now told 4 s ahead of a copy. Keeping the buffers for good was the other way, and [came later](checkpoint-copies.md).

A block's first state also lay in a `bytearray`, on small pages. It now lies in NumPy's memory. That was not timed apart.

## A host is one road

Each worker had a road of its own, so `heavy-1`'s 16 newcomers took 1.8 GB in one wave. The blocks arrived in time, and
the iteration still lost 20-50 ms. The same job at a quarter of the size lost at most 9 ms in a wave of a growth, on 6
cores. So the moves take cores and memory bandwidth from the letters of the whole host. Its waves now share 4 GB/s.

| `heavy-1`, 32 -> 48, quiet VM | blocks in a wave | overhead of a wave, ms (ordinarily about 19) |
| --- | --- | --- |
| a road for each worker (5dcffcd, two growths) | 138-246 | 40-73 |
| a shared road, first growths (4835962, three) | 83-109 | 20-34 |
| the same, later growths (four) | 134-250 | 39-88 |

The last row was my mistake. Waves that end early teach `Roads` that everything is faster, and that widened the shared
road again. It can now only narrow: at 709cfae two growths moved 52-91 blocks a wave, at 20-36 ms. The first still
lost 133 ms in all, most of it while its newcomers started and got their pages, on a fresh VM. On 6 cores I had seen no gain from smaller waves at all (totals of 204-243 ms without
the limit, 282-296 at 4 GB/s, 233-347 at 2): with no core to spare, a move costs its CPU time however it is cut up.

Not built: sending without a copy. `vmsplice` takes a call for each MiB, and each call would wait for a busy solver's GIL.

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
its cost and does not remove it, and a crash in that window loses up to one interval more.

## Measuring a pause

Summing only the positive excess over the usual overhead counts noise as pause, so the sum is signed. That went wrong
the other way: a checkpoint among the usual iterations raised their mean, and a shrink "cost" -1,547 ms. Usual iterations
over twice their median are now left out, which can only raise a pause.

A resize was also charged with every move up to the next request. One block rebalanced ten iterations later put a whole
checkpoint into a growth's total. Its iterations now end with its last wave.

## A slow network

None of this held at 1 Gbit/s. What did is in [slow links](slow-links.md).
