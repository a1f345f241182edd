# Who evens out a job's load

## The problem

The coordinator moved blocks between workers whenever that promised a shorter iteration. It took each worker for one core. In [the bill's benchmark](where-the-bill-goes.md), it moved the job with a
hot spot 25 to 28 times in four minutes, and the job stood still for 4 s. Now ranks float, and the controller levels machines by moving workers. So there would be two loops on one load: the coordinator
would empty the workers that the controller had just counted on.

## Options

| option | judgment |
| --- | --- |
| Ask more of each move | The rule was sound for pinned ranks: it asks for twice the pause, within the time for which maps have lately stayed good. What was wrong was the gain. |
| Count only the gain between machines | Right for whole cores, which are all that the job has. On shared cores a machine's capacity is not its workers' number, but what other jobs leave, and only the controller sees that. |
| **On whole cores, the gain between machines. On shared cores, no moves.** | The kernel evens out each machine, and the controller the machines. |

A sharing job's blocks are dealt by count, so a worker that the controller moves takes just its own. Before, each such handoff also dealt all blocks anew, by weight and by speed.

## Measured

The hot spot's job, as 12 blocks on four whole cores of one busy machine, in one run each. `mpiexec` takes 45 s.

| | time, s | moves | paused, s |
| --- | --- | --- | --- |
| never moved | 36.6 | 0 | 0 |
| moved as if each worker were one core | 37.1 | 2 | 0.7 |

So the kernel alone takes all that there is to gain, and such a job is no longer moved. We had expected that only of shared cores, but ranks float over a job's whole cores too.

**The price:** a sharing job's workers can differ in cost, and the controller moves them as if they were equal. A lasting hot spot therefore takes it more moves to level. That was not measured.
