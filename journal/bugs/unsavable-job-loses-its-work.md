# A job that cannot be saved loses its work at a limit or a cancellation

Status: open

**Found by** an independent tester (a model), from what [the manual](../../docs/managing.md#a-job-that-cannot-be-saved) admits. It has been reproduced in the simulation.

**How it shows.** A job whose rank holds a socket or a GPU, or runs on a host without `ptrace`, is not saved, and `status` says so. It runs up to 5 minutes past its limit, and then goes back to its last save, if it has one.

**Cause.** The other end of a connection, and a device's state, are beyond any image.

**Its memory cannot be kept** within the limit, and `mpiexec` does not keep it either: such ranks exist only while their machines are paid for. Refusing these jobs would refuse many that complete today.

Two ways to save a connection as a last resort were tried outside Ebbtide. `TCP_REPAIR` is refused to an ordinary user. A connection could come back as reset, but a shell's `read` loop and `cat | wc`
both took a reset for the end of their input, and exited with 0. That would trade lost work for a wrong answer.

**Its files can.** A trial showed the real loss: `cancel` dropped a solver's restart file, which `mpiexec` kept. Now the ranks are killed, as at an `MPI_Abort`, and the tree and the output are stored as an
ending beside the last checkpoint. Files and logs are read from that ending, while states, `--from` and `resume` use the checkpoint. A Python job's blocks are killed in mid-step.

| choice | taken | rejected |
| --- | --- | --- |
| When the files are read | After every rank is dead. | While the ranks are frozen, which would spare a job whose stop is called off. But that is a second way to read a tree, with no final flush. |
| Who decides | The controller, 5 s into a cancellation, since most refusals pass sooner. With no controller, the coordinator does at the limit. | The coordinator alone cannot tell a suspension, which is to be called off, from a stop. |
| What `resume` begins from | The checkpoint, with its own files. | The newer files with the older memory would be a state that the job never had. |

**Cost.** Such a cancellation lasts for as long as the files take to upload, which may be over 15 s. A `resume` in those seconds costs a rollback. `down --now` still saves nothing, as it says.

**Tests.** `tests/sim/test_unsavable.py` and `tests/programs/test_unsavable.py`.

**Open again.** An independent tester (a model) noted that the work in the ranks' memory is still lost, and we reproduced it in the simulation. No further fix was tried. The expected failure is in `tests/known_issues/test_rollbacks.py`.
