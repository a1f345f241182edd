# Simulating shared cores

The simulator that this describes was replaced by [a model of measured load](simulating-measured-load.md).

## The problem

In 0.3.0 simulated jobs never touched each other, so each could run alone in its own process. With shared cores, a job's iteration depends on every neighbour
on every machine that it uses. Eight hours of 400 jobs are about ten million iterations, 700 million workers' stretches, and 14 billion blocks.

## Options

| option | cost | verdict |
| --- | --- | --- |
| An event for each block | 14 billion events | Too slow even in C. Not built. |
| NumPy, in fixed steps of 20 ms | Each phase ends up to a step late, which is 4% of a short iteration, and the promise is 10% | Too coarse. Not built. |
| The real controller in virtual time, as `tests/sim` runs it | It needs a third of a core in real time at this size: over two hours | Not built. See below. |
| Numba | Installing it changes every machine's arithmetic fingerprint | Not built. |
| **An event for each worker's stretch, in C; a block's end is an event only if a better worker waits** | 220 lines, compiled on first use | Chosen. |

Gauges and policies stay in Python, dealt over processes. They name iterations 2 s ahead, so the C loop runs one second while they digest the last. A
change of map therefore takes effect about as late as a live one does.

## What is shared with the live system, and what is not

The gauge, the policy, the whole allocator, the ledger, the cloud's books and the step from a wish to a demand are the live code. The controller's
loop, the coordinator's protocol and the claim clock's one formula are not: the first two for speed, and the last because it runs inside the C loop.
`tests/sim` covers those with the real code, at small sizes.

An iteration is one parallel phase and one serial phase. A live worker also needs a core for each short step after an exchange, and suspends a neighbour
in mid-block after 50 ms. Neither is modelled.

## What it found

- Workers of one job that run to their ends take two rounds when twelve share eight cores. Taking turns cut `thrash` by 1.9%, and was then added to the
  live scheduler.
- Putting serial phases first gains nothing, so the live scheduler does not.

## Against its targets

**Speed.** `swings`, with about 400 jobs at once, took 953 s on a VM of 8 cores. A workload of eight hours of 400 jobs took 192 s for its first hour there,
which would be about 25 minutes against a target of 15. It was never run to its end, nor on more cores.

**The bill within 3% of a live run: at first missed.** A sleeping replay of nine small jobs billed 89 against 86. But `desk` billed 352 against 261, on 16 cores of a host with a load average of 30 to 77.
Its 600 workers held their cores 12 to 24% longer than their blocks slept, and a change of size cost up to 10 s, where the simulator charges about 1% and 8 ms. The pool never fell below the fixed sizes' 23 machines
until jobs ended. The release before billed 300 on 14 quiet cores, and 316 on an overloaded host. Widening doubles the processes, so a replay that sleeps needs far more real CPU than it did.

That was the host. On four quiet VMs of 8 cores, `desk` billed 265 against the simulator's 259 (both at cafb5b1), with a worst stretch of 1.001 and a clean audit. Its changes of size
still cost up to 7 s, part of it waits for cores. The simulator has no model of a host's CPU, so it is far out [where that runs short](one-core-hosts.md).
