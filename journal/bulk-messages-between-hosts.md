# Large messages between hosts

## Problem

On four hosts of three workers, with links of 10 Gbit/s, one run of `spectral` took 1.1 s an iteration against MPI's 0.53.

The hosts here are network namespaces of one 32-core virtual machine. The runs had 12 cores, and the other 20 were overloaded
with tests (a load average of 45 to 75). MPI's own iteration of `spectral` ranged from 0.46 to 0.57 s. So options were compared
inside one job, which changed option from one iteration to the next. Nothing was measured on a real network.

**The factor of two did not come from the data plane, as far as we can tell.** The same code gave 0.60 to 0.64 s in the next
runs, with no packet dropped and no retransmission timeout. One later run took 0.97 s, and `perf` showed another cluster's
processes on 8 of its 12 cores. The first run was not profiled, so the same cause is only likely.

## The roofline

A host sends three quarters of its three workers' arrays in each all-to-all.

| solver | a worker sends, MB an iteration | on the wire, s | MPI's iteration, s |
| --- | --- | --- | --- |
| `spectral` | 86 | 0.21 | 0.46 to 0.57 |
| `transpose` | 404 | 0.97 | 1.51 to 1.70 |

A `spectral` worker computed for 0.17 to 0.27 s an iteration. It spent about 0.09 s on sending and as much on receiving, or
1 ms for each MB. So the processor is nearly as busy as the link during an exchange. Little of that is our copies:

| alone, ms for each MB | |
| --- | --- |
| encrypting straight from an array that is not in the cache | 0.25 |
| all that we do to send: encoding, framing and encrypting | 0.29 |
| decrypting | 0.12 |
| copying into the receiver's array | 0.04 |

We take the rest to be the kernel's TCP and the rig's traffic shaping, which MPI pays too. No copy was removed.

## Options

Median seconds an iteration, with one block a worker. Each of the last three rows is one change to the second.

| | `spectral`, 6 or 7 iterations each | `transpose`, 3 or 4 each |
| --- | --- | --- |
| a collective, and then the tiles (before 11b073f) | 0.535 | 1.59 |
| **the tiles at once, and the collective beside them** | 0.484 | 1.51 |
| one stream at a time, not a fragment of each in turn | 0.496 | 1.56 |
| fragments and reads of 1 MB, not 256 KiB | 0.500 | 1.53 |
| filling every socket before reading any | 0.487 | 1.45 |
| MPI, in the run before | 0.460 | 1.70 |

**Chosen: the tiles leave at once.** The collective told each worker who held which blocks, so it was also a barrier, and the links stood
idle until the slowest worker came. The partition map gives the same knowledge. The collective still finds calls that do not match.
In the `result` hook it still comes first: a worker whose hooks have returned may be let go, and then nobody reports stray tiles.

**Filling the sockets first looked like a gain, and was dropped.** A longer trial gave 1.57 s against 1.61, which is within the noise. Runs
with it alone overflowed the links' queues: 560 to 820 drops and 2 or 3 timeouts in seven iterations of `transpose`, in the worse of two rounds.
The three losers were patches of a few lines to `Driver._stream` and two constants, and were never on main.

## Where it stands

Whole runs of 2 to 21 iterations, first iteration included, over MPI's iteration. The "after" runs also filled the sockets first.

| solver | before, 1 block | before, 8 blocks | after, 1 block | after, 8 blocks |
| --- | --- | --- | --- | --- |
| `spectral` | 1.09, 1.34 | 1.06, 1.40 | 1.13, 1.02, 1.19 | 1.07, 1.13, 1.25 |
| `transpose` | 1.10 (2 iterations) | 1.15 | 1.05, 1.11 | 1.09, 1.20 |
| `stencil`, which has no all-to-all | 1.01 (2 iterations) | 1.05 | 1.05 | 1.01 |

The noise is larger than the gain, so these runs do not show that the target of 1.05 is met. That needs a quiet machine.

## The baseline estimate

It was never above MPI's time. The benchmark's column read -6% to -38%, of which up to about 20 points are the start and the end of `mpiexec`
in such short runs. For an iteration alone, before these changes, it was 5 to 12% low on the all-to-all solvers with one block, and 4% low on `stencil`.

Two mistakes could make it too high, in which case only the wall time caps it, and that includes our overhead. Both are fixed.

- Every worker was charged as if all of its machine sent at the same time. One that came a second after three others was charged 25.6 ms for 6.4 ms
  of bytes. Now the collective carries each worker's start, and the clock works out when each link would have drained.
- Tiles were taken in the order of sending, which is the reverse of their arrival. So copies that overlap with the wire were added after it.

The price is a lower estimate where workers are uneven, since a real MPI does not keep a link perfectly full. On this busy machine an iteration
is now 12 to 29% low for `spectral`, and 14 to 24% for `transpose`. That errs on the safe side, and is far from the target of 3%.

**One way to be too high remains.** The clock takes every link to carry 10 Gbit/s. On a faster network it charges too much for large messages.
The cure is to learn the link's rate.

## Wrong guesses

Losses at the switch, sleeping workers and extra copies were the first suspects. TCP's counters showed about as many retransmissions under MPI as under Ebbtide, with no
drops, so they come from reordering in the rig. A probe showed that workers almost never slept.
