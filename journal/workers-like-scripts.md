# Workers that behave like `python job.py`

## The problem

The template imported the job and ran its constructor, and workers were forked from it. They shared file offsets (a wrong
sum in 9 runs of 9) and random streams, and inherited thread pools and OpenMP teams without their threads. `sys.argv` was
the agent's. No list of repairs after the fork can be complete, since a constructor may do anything. So each worker must
run the import and the constructor itself.

## Fresh interpreter, or a fork that has run no user code

Both were built, and measured beside the release with `python -m benchmarks.agent [MODULE]`, on 12 reserved cores of a
32-core virtual machine whose load was 12 to 18. Medians of 20, but the first seat is a single run.

| | release (21ceeee) | fork before the job loads | fresh interpreter (24b9d89) |
| --- | --- | --- | --- |
| a job's first seat | 56 ms | 64 ms | 437 ms |
| one more seat | 14 ms | 17 ms | 382 ms |
| 16 workers replace 16, as in a recovery | 58 ms | 78 ms | 730 ms |
| SIGKILL to report | 5.1 ms | 5.6 ms | 8.1 ms |
| an idle worker's own memory, with its keeper | 3.5 MiB | 8.6 MiB | 28.3 MiB |
| *with `import scipy.sparse.linalg`:* first seat | 277 ms | 288 ms | 675 ms |
| one more seat | 18 ms | 217 ms | 543 ms |
| 16 replace 16 | 99 ms | 440 ms | 1,052 ms |
| memory | 3.8 MiB | 25.5 MiB | 41.3 MiB |

We kept the fork. A job's first start costs about what it did, because the import was always on that path, and now runs
on every worker's core at once. A recovery pays for the job's import again: 0.34 s more with SciPy.

The fork differs from a fresh interpreter only in what Ebbtide imported beforehand:

- NumPy's global generator would repeat in every worker, so each reseeds it.
- Variables that NumPy reads on import cannot be set from the job's file. We want that: they choose kernels and threads.
- A user's `signal.py` or `queue.py` would lose to the module that is already imported. Such modules are taken out of
  `sys.modules` first. Ebbtide keeps its own references, and imports beforehand what it would otherwise import late.

Importing SciPy in the template would win the 0.34 s back. It was not built: SciPy reads variables on import too, and a
job that sets one would silently get another behaviour than on its author's machine.

## The job's file is `__main__`

Process pools send a function by the name of its module, and the old name, `ebbtide_job_<stem>`, could not be imported.
Using the file's own name fails for `my-job.py` and `random.py`. It also changes answers: joblib sends a function of
`__main__` together with its globals, but any other by reference, so a global that the constructor set would be lost.
So the file does run as `__main__`, and its own reads of `__name__` are compiled to `"__mp_main__"`, which skips its main
block just as multiprocessing does. A job in a package is imported by its name instead, since its siblings may import it.

## Each worker has its own folder

A constructor that compiles a library or opens `scratch.bin` used to run once on a machine. Now it runs in sixteen
processes at once. So each worker copies the shipped files, and links those over 1 MiB.

## A keeper for each worker

A control group or a pid namespace would end a worker's descendants, but needs privileges that a simulated machine
lacks. A process group is left by any daemon, and the simulated cloud needs workers in the machine's group to pause them.
A subreaper catches daemons, but the agent as the only subreaper cannot tell whose they are, and cannot clean up after
its own death. So each seat has a parent that is a subreaper, in a session of its own. It costs 2 MiB, and replaces the
go-between that used to fork seats. If a keeper is killed, its seat dies too and the agent kills what it adopts.

The keeper sends SIGTERM a second before SIGKILL. The resource tracker of multiprocessing ignores SIGTERM, and uses that
second to remove shared memory. A cut of the machine's power kills the tracker as well, which on a real machine loses
`/dev/shm` anyway.

## Placing a crash

The engine writes the block and iteration to memory that the agent shares, and `faulthandler` appends stacks to the same
file. C's `exit` leaves no stack by itself, so `raise` is registered with `__cxa_atexit` to trigger one. A stuck worker
cannot answer a probe, so its agent times it from the shared record, and ends it with a signal that records the stack.
The coordinator's own limit comes 4 s later, to let that happen first.

## What we got wrong

- We first gave `submit` a plain subprocess. A daemon started by the constructor would have outlived it, so `submit` and
  `check` now use the same keeper and crash record as a worker.
- `check` hung on a job with a SIGALRM handler, since its copies of the job shared one process's handlers. They are now
  swapped with the modules. State that the copies set in installed packages is still shared.
- A step that forks, and whose child calls `sys.exit`, failed the job: the child unwound into the engine and spoke on
  its parent's links. A forked child now ends as soon as it leaves the job's code.
