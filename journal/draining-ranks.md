# Draining ranks

## The problem

Before a rank is saved, every byte in flight must be in some rank's private memory. The prototype did that in two rounds over all
ranks, with the program shut out of MPI meanwhile. It took 1 to 30 ms with 4 to 12 ranks, and had three faults. It could not be called
off, so one stopped rank ended the job. Neighbours wrote to a mover's new inbox before it arrived, so a failed restore lost
messages. And with a worker for each core, each round would be a trip through the coordinator.

## Options

| | for | against |
| --- | --- | --- |
| Two global rounds, and a third order to undo them | closest to the prototype | Each stage needs its own undoing. |
| Keep all bytes until they are acknowledged, and send them again | No drain at all, and a reset link heals. | A copy and an acknowledgement for every message. Not built. |
| **End each path by itself** | one order and one answer | A link needs a handshake before its first byte. |

The second round existed only because a rank could not know who was about to write to it. Two rules give it that knowledge.

- **An inbox is closed until its owner opens it.** The open bit is in the word on which writers reserve room. One atomic operation therefore closes the inbox and
  tells the reader where the last record ends. Bytes for a closed inbox stay with their sender, so a rank may skip a placement, or fail to arrive.
- **No byte goes on a link until the callee has answered.** So a call that nobody accepted holds nothing. A link ends with two empty records each way: "I have sent all"
  and "I have read all". Without the second, a sender that had become a neighbour could overtake its own last bytes through shared memory.

Calling off then needs no code of its own. It is an attach. A link that is still ending lingers, and holds up only its own pair. Nor is the program shut out:
a detached rank is one whose paths are all closed. Since bytes pass only within a placement, images that are taken between two placements form a consistent cut.

## The segment

A machine's workers have no common parent that could hand them shared memory. A file in `/dev/shm` outlives a kill. A socket that passes the descriptor needs its owner
to be running. So the first worker binds an abstract socket and never accepts on it. The others connect, learn its process from the kernel, and open the memfd through `/proc`.

## Measured

On four cores of a busy virtual machine, with one Python process as every worker.

| | a drain, ms |
| --- | --- |
| 4 ranks in allreduces, two machines | 0.3 to 0.8 |
| 32 ranks | 2.1 to 3.6 |
| 32 ranks that all talk to each other (384 links) | 8 to 10 |
| 120 such ranks (6,720 links) | 163 to 183 |

Making those 6,720 links again took another 390 to 410 ms. That is 0.3 ms of processor time a link in all. By multiplication, 960 ranks that all talk to each other
would lose 1.3 s on 120 cores at each checkpoint. Keeping idle connections in the worker would spare most of it, and was not tried.

A sweep of 12,000 random drains, call-offs, skipped placements and stopped ranks, on 2 to 9 ranks under load, delivered every byte in order.

## What failed, and what is left

- The first version hung within a few dozen drains. The program's thread had read the last link's end, and the keeper thread slept on. Now it is woken.
- A connect that does not block has a cost: the program may leave MPI before its message can go. So the keeper makes the handshakes, and sends what is left behind.
- A writer that is stopped within a record holds up that ring, with or without a drain. A ring for each pair would avoid that, at memory that grows with the square of the ranks.
- Idle links notice a dead host by keepalive, in 30 s. `TCP_USER_TIMEOUT` would cover busy ones, but would also end a link whose reader merely computes for long. Those rest on the workers' own links.
- Not tried: a network with delay or loss.
