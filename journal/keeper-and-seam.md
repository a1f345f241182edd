# The keeper, and the seam between a rank and its worker

The message library can detach a rank from its links, and the tracer can save an ordinary process. The launcher joins the two.
Whatever else ties a rank to its worker must be either saved or made again.

## Who drains a rank

| option | verdict |
| --- | --- |
| A signal handler in the rank | The first prototype. It cut sleeps short, hung on the threads of non-blocking MPI-IO, which block every signal, and needed a patch to MPICH's locks. |
| A call that the tracer injects | Not built. It would stop a thread of every rank at each move, and other threads would still need a gate. |
| The worker, from outside | Not built. It would have to mirror the state of every link. |
| **A keeper thread in the library** | Chosen. It blocks all signals, and disturbs no thread of the program. In the prototype a drain of 4 ranks took 1.4 ms (0.5-4.6). |

A detached rank is an ordinary process whose keeper waits on a socket. So the tracer knows nothing of MPI.

## What crosses the seam

A rank has three pipes, a control socket, PMI's socket and, in a Python job, a socket for its hooks. None is in the image. A small
record holds what new ones need: the place in the input, unread orders and replies, PMI's table, and any exit status. So a rank can
be saved before `MPI_Init`, between two programs of a script, or after its end.

- Standard input is a pipe that the worker feeds. The file itself would have been simpler, but `/dev/stdin` then opens it again from its start.
- The prototype kept half a line of output with the rank. A job that is saved without images has no record, and would have lost it.
  The log keeps offsets, so the worker now passes half lines on at each capture.
- Each rank's operations form one queue. Attaching comes after copying because it is behind it, with no state to say so.

## Faults found by joining

| fault | how it showed | cure |
| --- | --- | --- |
| While a mover was in flight, another rank could replace a file that it had open, or take its lock. The prototype froze the others only for locks. | By reading. | Where ranks share files, all stay frozen until every mover is restored. |
| **A rank was captured, with a file open by name, while another still ran and renamed a new file over it.** | The habit `renamed` of `tests/launcher/seams.c` read one wrong value in a run of 30 steps. Nothing failed. | No rank is captured until all are frozen. That costs a second round trip. Three runs with 60 moves, 78 checkpoints and 31 rollbacks were then right. |
| A capture that came just after a placement withdrew it before a frozen rank had joined. | A Python job hung at its end, on a host with no ptrace. | A rank joins the placement that was ordered, not the one in force when its turn comes. |
| The library read its thread's processor clock at each wait, and the tracer stops a restored rank at that call. | Freezing a restored rank took from 2 s to over 10 s. | The library uses the clock's other id, and the tracer steps a thread out of the vdso. |
| A small program's checkpoints came tens of seconds apart. A save may take 0.5% of a core, and the first one, which stores the libraries, set the gap. | Two of 15 programs that run for a minute ended before they could be killed. | The first images do not count. Beyond 30 times the interval that was asked for, saving may take 2%. The two changes were not measured apart; with both, all 15 were right. |

We had taken the cure of the first row to cover the second. It closed only the window after the capture.

## One-rank programs

An MPI that finds no launcher makes a world of one rank, and says nothing. Failing every job that never joins would refuse
`hostname`, and farms of tasks that read `PMI_RANK`. Polling would miss a short program. So the tracer calls back as each process
exits. If the rank has never joined, and that process has an MPI library mapped and lacks our `PMI_FD`, the job fails by name.
A statically linked MPI escaped this at first. So the file of a process that lacks the variable is searched too, as at submission.

## Measured

`python -m tests.launcher.measure`, on four cores of a busy host, with two pretend hosts. Milliseconds, as median and range of five to
seven acts, from the coordinator's order until the last rank runs again.

| job | checkpoint | move |
| --- | --- | --- |
| program, 4 small ranks | 35 (18-43) | 77 (64-138) |
| program, 4 ranks of 64 MiB | 35 (30-55) | 158 (97-319) |
| program, 24 small ranks on 1 to 3 workers | 199 (106-320) | 550 (372-726) |
| Python, 3 small blocks | 50 (33-66) | 133 (75-169) |
| Python, 3 blocks of 64 MiB | 123 (58-443) | 278 (161-373) |

The prototype, with 4 ranks of 30 MB under one tracer, took 102 for a checkpoint and 45 to move one rank, with no link between its hosts.

Workers were at first warned only of periodic checkpoints. One that was asked for, as at a suspension, found cold buffers: 329
(41-471) for the second row. A worker now prepares them whenever a placement is opened that moves no rank. The other rows changed by
up to twice either way between the two series, which is the host's noise.

From the first task to the end of the first iteration took 520 (415-585) for a program of 4 ranks and 884 (695-929) for 32, and 750
(691-1,109) and 1,511 (1,463-1,899) for as many Python blocks. No part of this has been tuned.
