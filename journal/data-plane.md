# The data plane

## Problem

Against `mpiexec` with shared memory, 8 workers took 2.3 times as long on a bulk all-to-all, and 1.8 to 2.5 times on a
Krylov method. Every message was encoded, written to a socket and decoded into a new array, and the first three collectives
of an iteration went through the coordinator.

All figures are from a 32-core AMD EPYC virtual machine with Python 3.11.7, built without optimisation. The runs had 12 cores
to themselves, but unless a table says otherwise the other 20 were busy with tests, and shared the memory bus. MPI's own time
for one solver varied by a third between minutes, so only runs that alternated are compared.

## The roofline

| | copies of each byte | trips between workers | before | now |
| --- | --- | --- | --- | --- |
| large array, one machine | 1 | 2: offer, and release | 6 or more copies | 1 copy, 2 trips |
| large array, one worker | 1 | 0 | 2, one into new memory | 1 |
| small message, one machine | 2, in the cache | 1, with no system call | 2 system calls | 5 copies in the cache, no system call |
| `Alltoall`, W workers of B blocks | 1 | W - 1 messages a worker | (W - 1) B² messages | W - 1 and one small collective |
| reduction, one machine | | log W | 4 trips, or 3 from the fourth on | 2 |
| reduction, several machines | | 1 between machines | 2, or 1 from the fourth on | 1 up to four machines, else 2 |
| large array, between machines | 2 in the kernel, 2 to encrypt | 1 | | those, and about 8 in the cache |

For small messages the limit is not copies but Python. Here a method call costs 43 ns, a view of an array 210 ns, a switch
of greenlets and back 590 ns, and `sched_yield` 760 ns. A message passes through about 25 calls.

## Large messages within a machine

| size | `process_vm_readv`, us | `memcpy`, us |
| --- | --- | --- |
| 32 KiB | 4.8 | 0.5 |
| 64 KiB | 8.2 | 1.1 |
| 1 MiB | 91 | 24 |
| 32 MiB | 4,094 | 4,129 |

Once the data is out of the cache, the system call costs the same as a plain copy, and staging in shared memory would need two.
So from 64 KiB on the receiver reads the sender's array. It needs no memory of its own, and no help from the sender.

An iteration of `transpose` on 8 workers of one block, in seconds, in three alternating rounds:

| road | seconds | over MPI |
| --- | --- | --- |
| MPI | 0.61, 0.63, 0.73 | |
| sockets, in fragments | 1.16, 1.17, 1.19 | 1.87 |
| rings, in fragments | 0.88, 1.15, 1.01 | 1.43 |
| the sender's memory | 0.67, 0.64, 0.71 | 1.02 |

All three stay in the code, because each is what is left where the system forbids the next. With eight blocks a worker the last row was 1.47.
A profile put 12% of that time in the reads, against 7% with one block, and 64% in the solver's own code.

A lent array brings two dangers, and each has a rule.

- **A send that waits for its receive** would deadlock at one size and not at another. So a worker with nothing to run copies
  every loan that no receive has claimed.
- **A process id can be used again.** The reader holds a pidfd, and asks after each read whether the process still exists. If
  not, the receive never ends, and the term does.

## Small messages

An [earlier trial](collectives.md#sockets-or-shared-memory-for-small-messages) dropped rings for three reasons.

| objection | answer |
| --- | --- |
| Python has no memory fence. | Releasing a `threading.Lock` and taking it again is one, on x86 and on Armv8, for 0.13 us. Other processors keep sockets. Armv8 is argued from its memory model, and has not been run. |
| Order needs a second rule. | A direction changes road once, with a last message on the link. |
| The simulation would not test it. | `tests/sim/rings.py` gives simulated workers the real rings, and draws their sleeps from the seed. |

Microseconds a call on 8 workers, with nothing between the calls. A halo is four `Irecv`, four `Isend` and their waits, 3 KiB each.

| | `allreduce` of a float | `Allreduce` of one | halo | the same three, 8 blocks a worker |
| --- | --- | --- | --- | --- |
| rings, served by the engine's owner | 80 | 87 | 112 | 91, 123, 702 |
| MPI in that run | 32 | 13 | 25 | |
| rings, served on the block's own greenlet | 37 | 44 | 68 | 62, 86, 351 |
| MPI in that run | 25 | 10 | 18 | |

The first row's code sent every message through the engine, the worker's list of actions and the shell. It was never a commit
of its own; setting `Board.send_now` and `Board.attend` to their defaults gives it. Now a block writes its message straight to the
ring, and polls where it stands if no other block can run. The state machine is the same one: only the caller has changed.

A solver leaves the caches cold. With 8 MB written between calls, the time from the last worker's entry to the last one's exit was 87 to
158 us for a halo (MPI: 57 and 59), and 72 to 202 us for `allreduce` (MPI: 60 and 66), in four runs.

**No native module.** It could save most of that difference, which is 5 to 35% of a solver that makes one halo exchange and two reductions
every millisecond, and little to any slower one. `make demo` may not need a compiler, so the matching would exist twice. Compiling these
same modules with mypyc would avoid that, and has not been tried.

### A table for reductions

With messages, the leader decodes a contribution from each of the other W - 1 workers and writes a result to each, while they all wait.
So a job on one machine now reduces a single float through a table in shared memory (`worker/table_reductions.py`). Each worker writes
one row, polls one cache line, and adds up the rows itself. What grows with W is one addition for each subtree: 29 at 30 workers,
with 30 blocks or with 240 in aligned runs of eight. That is counted, and 30 workers were not timed.

Ten workers, in microseconds, on a busy host. The rows for `krylov` are medians of 40 iterations each way, alternating within one job,
because whole runs of the same code took from 1.3 to 2.5 times MPI's time within three minutes.

| | by messages | by the table |
| --- | --- | --- |
| `allreduce` back to back, 1 and 8 blocks a worker | 59, 92 | 23, 69 |
| a substep of `krylov`, 1 and 8 blocks a worker | 1,560, 2,959 | 1,530, 2,911 |
| the same with 1 block, on cores shared with tests | 10,682 | 8,957 |

So the solver gains only 2% at this size: most of a reduction's cost there is the wait for the slowest worker.

The table seemed to need its own ways to find mistakes and to wake sleepers, and needs neither. If the rows' labels differ, all
workers fall back on messages. A label includes the iteration, or a block that skipped a call would add in a value from its next
iteration. Wake-ups go through the leader, by the flags of the rings. Tuples, arrays, groups from `Split` and jobs on several machines
still use messages.

### What else was tried

A profile of `krylov` is flat. With one block a worker, 67% is the solver, 22% is polling, and no other function of ours has 1%.

| change, with 8 blocks a worker | before, us | after, us | |
| --- | --- | --- | --- |
| look at the rings every 5 ms, not 0.5, unless there are loans or groups: a substep | 2,922 and 2,910 | 2,772 (at 10 ms) and 2,745 | kept; `sweep` did not change |
| pack tiles of up to 2 KiB into one array (timed with the row above in place): an `Alltoall` of 128-byte tiles, 10 workers | 983, 1,005 | 428, 440 | kept; with 1 block, from 312 and 275 to 229 and 213 |
| the same at 30 workers and 240 blocks: one worker's CPU time, with no transport | 1,764 | 871 | it takes 29 + 8 steps, not 1,920 |
| the same with 2 KiB tiles, which make 4 MB a worker | 2,211 | 9,371 | so only up to 512 KiB are packed |
| after a reduction, first resume the block whose data is in the cache: a substep | 2,922 | 2,966 | dropped |
| a shorter `Irecv`, and an untimed `Wait` for a local message: a halo within one worker | 132, 135 | 121, 119 | dropped: it is 0.5% of a substep, for a second copy of the checks |

## Between machines

Both ends of one 256 KiB message, in microseconds:

| Python's TLS | AES-GCM from `cryptography` | TCP on loopback |
| --- | --- | --- |
| 276 | 49 | 42 |

At that rate TLS takes 90 ms of each 700 ms iteration of `spectral` on two hosts, which was its whole gap to MPI. Python 3.11 has no kernel TLS. So links
between workers keep TLS for the handshake, and go on with records of their own (`net/records.py`). [An earlier entry](links.md) counted a
home-made protocol as too high a price; this one is only TLS's record layer with a larger limit, and has no negotiation. Unlike TLS it does not authenticate the end of a link, which a job never takes for the end of its data. The controller's links keep TLS throughout.

On two hosts of four workers, at 10 Gbit/s, one run each:

| | with TLS (16a2686) | with large records (942102a) |
| --- | --- | --- |
| `spectral`, an iteration over MPI's, 1 and 8 blocks a worker | 1.15, 1.14 | 1.08, 0.99 |

A waiting block also reads its links itself now, with no turn of the event loop. In microseconds:

| | `allreduce` | `Allreduce` | halo |
| --- | --- | --- | --- |
| through the loop | 134 | 177 | 294 |
| read in place (942102a) | 118 | 124 | 223 |
| MPI | 120 | 37 | 67 |

On a host that was busier still, and before the rules for waiting were tuned, one later run gave 1.18 and 1.21 times MPI's iteration for `transpose`,
and 1.88 and 1.40 for `krylov`; earlier runs had 1.02, 1.06 and, with one block, 1.00. Nothing here was measured on a real network.

## Waiting

Waking a sleeper costs more than a reduction, so a worker polls, and yields its core between polls. A yield hands a whole time slice
even to a process at the lowest priority, whereas a sleeper that is woken gets the core back at once. So a worker that has lost its
core stops polling for twenty times as long. That rule is reasoned, not measured. Binding workers to cores did not help: `krylov` took
1.17 times MPI's time bound, and 1.05 unbound, in four alternating rounds.

## Wrong guesses

- My estimates of Python's costs were three times too low, and the first rings lost most of their gain in the layers above them.
- I first lent the arrays of `exchange` on every worker. But values are promised to be copied when sent, and blocks of one worker may
  share scratch space. Now a value is lent only by a block that is alone on its worker.
- A 4 GiB message broke its link in every term. The event loop refuses 2 GiB of unsent data, and a stream took a link for free while
  a message to it was still queued. No small test showed it.
- `Wait` on a message that had already come did not read the clock, so the ideal clock counted the computing before it twice.
- With the coordinator out of collectives, it could hear of two iterations almost at once, and take one for very short. That shortened
  the hold on rebalancing round a checkpoint. It now takes the longest of the last three.
