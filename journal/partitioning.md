# Dealing blocks to workers

**Problem.** Balance as well as dealing heaviest first, which is what the oracle does, but move few blocks and keep
neighbours together, in a few milliseconds.

Measured on a 36 x 40 grid through 100 random resizes between 24 and 120 workers. No method for equal blocks could move
fewer than about 12% of them. "Cut" is the part of the grid's edges that cross workers. "Busiest" is over the mean load.

| weights | method | moved | cut | busiest |
| --- | --- | --- | --- | --- |
| equal | cut the chain of blocks anew, and match runs to workers | 28% | 44% | 1.012 |
| equal | **shed and deal** | 12% | 38% | 1.012 |
| a smooth hill, 1 to 6 | cut anew | 26% | 42% | 1.051 |
| a smooth hill | shed and deal, by fine weight classes (5841767) | 8% | 71% | 1.009 |
| a smooth hill | **shed and deal, patches first** | 15% | 41% | 1.010 |
| log-normal, independent | cut anew | 27% | 44% | 1.086 |
| log-normal | by fine classes (5841767) | 9% | 82% | 1.005 |
| log-normal | **patches first** | 17% | 46% | 1.005 |

Cutting anew was a throwaway script of five lines. It cannot balance heavy blocks that lie together, and moves twice as
much. Dealing by fine classes moves least, because it picks the heaviest blocks, but scatters them. We took locality: it is
paid for in every iteration, and a move only once. The median time is 1-2 ms. For small state the cut later proved
[the wrong measure](frayed-maps.md).

**A worker with only heavy blocks got stuck.** Four blocks of weight 3 stayed together where the fair load was 9.4, since
no other worker had room for one: 20% over the oracle's deal. One round now lets heavy blocks push light ones aside. Over
70 resizes of seven kinds of hot spot, the busiest worker is now between 0.97 and 1.03 of the oracle's.

**Heavy blocks count extra.** One block of weight 4 swings twice as much as four of weight 1, and an iteration waits for
the unluckiest worker. Padding each weight by its share of that spread is why the partition often beats heaviest first.

**Not chasing noise.** A block within 3.5 standard errors of the typical one is taken to *be* typical, so a job with equal
blocks is dealt by count. `thrash`, with 30% noise on each block, makes 0.1 rebalances a job-hour in simulation.

**Predicting other sizes** by running the partitioner for each would take a tenth of a second or more. The curve deals
only the heavy blocks, fills up with light ones by arithmetic, and draws 64 fixed sets of noise. It was within 1.3% below
and 1.8% above the yardstick's figure in the same 70 cases.
