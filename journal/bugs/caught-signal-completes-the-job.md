# A signal from outside that a solver caught completed its job early

Status: closed; what is left is no bug

**Found by** an independent tester (a model). A solver stopped in good order at SIGTERM, as many do. One rank got that signal from outside, as from a watcher of memory.
The job was `completed` after 151 of 300 steps, nothing was said, and the job that waited for it ran. Without the handler it rolled back and did all 300.

**Cause.** The tracer noted a stranger's signal, but counted it as a kill only if a process then died of a signal.

**Fix.** A stranger's signal is a kill as it arrives, and the tracer kills the process before it can act. That holds for every signal whose default is to end a process, unless the process ignores it.
A program can learn of a signal in five ways, and each has its stop:

| way | where the tracer judges it |
| --- | --- |
| a handler, or the default | at its delivery |
| `sigwait` and its kin | at the call's return; if the caller wants no `siginfo`, the tracer asks for one |
| a read of a `signalfd` | at the call's return |
| `sigpending` | at the call's return |
| a `poll` of a `signalfd`, with no read | at the rank's next stop, at its exit, or at a save, which is then given up |

The sender decides. In a namespace a stranger has the id 0. In plain mode a signal is the rank's own only if that very sender has aimed it at that process.
Before, any earlier signal of that number from the rank excused a stranger's, which did not matter while only deaths counted.

| option | why it lost |
| --- | --- |
| Judge at the program's end | A save between the signal and the exit holds the solver's flag, so every rollback would stop early again. |
| Drop the signal | The cheapest, with no rollback. But whoever sent it means the process to go, and sends SIGKILL next; and nothing would show in `status`. |
| Only SIGTERM, SIGINT, SIGHUP and SIGQUIT | Batch systems warn by SIGUSR1, SIGUSR2 and SIGXCPU, and solvers stop at those too. |
| Leave it, as `mpiexec` does | `run` passes no signal on, and a move drops a pending one, so nobody could count on sending one. |

**A wrong guess.** The first version took each signal with no sender for a stranger's. But a signal to a group that arrives amid a `fork` is given to the child with no `siginfo`.
So a new process that the rank's own signal reaches may show the sender 0.

**The rest of the rank** is killed too, or a pipeline would go on with half its input. SIGKILL makes no stop, so the tracer hears of it only after the kernel has closed the victim's pipes.
A reader can write in that moment. The rollback undoes this everywhere but in an `--unsaved` file, and [the manual](../../docs/files.md#where-a-job-may-write) says so.
`PTRACE_O_TRACEEXIT` might close the gap, but it adds a stop to every thread's end, and `ptrace(2)` does not promise it for SIGKILL. It was not tried.

**Cost.** Each signal that a rank sends now stops twice, at the call and at the delivery, and so does `sigpending`. Nobody can steer a solver by a signal from outside.
Once the worker has sent a rank in a namespace SIGXCPU for its limit, a stranger's SIGXCPU looks the same. An untraced rank shows no signals, so [no job runs without a tracer](untraced-rank-hides-a-caught-signal.md).

**Tests.** `tests/snapshot/test_own_kills.py`, and `test_a_solver_that_catches_a_signal_from_outside_does_not_complete_early` in `tests/programs/test_own_kills.py`.

**Opened again, and closed.** An independent tester (a model) noted that a sentence in the manual is no fix for the `--unsaved` file. We reproduced it by delaying the tracer, with a reader that stores into a map of the file.
Two engineers (models) then ran it under MPICH 5.0.2, and killed the writer from outside. `wc -l` wrote its count of half the input, with status 0. Our own reader left `half` in the file, with status 0, three times in three.
So the file holds what it would hold under `mpiexec`. That the rollback then leaves it alone is what `--unsaved` asks for.
