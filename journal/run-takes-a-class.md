# `ebbtide.run` takes a class, and carries nothing

`ebbtide.run(job)` took an object, and [tried to bring the caller's changes](running-a-job-object.md) to the processes that run its blocks. That took 1,719 lines, which surveyed
variables, read C memory and kept a table of packages' settings. Each round of testing found another change that it dropped in silence, and each repair refused another right script.
Four bugs were open at once, two of each kind. The caller's changes have no closed list, so the repairs could not converge.

It also hid a trap. A script whose main block set a seed was right under `ebbtide.run`, and computed something else on a cluster, which runs no main block.

## The options

Thirty small scripts each pass the number 5 to their blocks in another way: an argument, an attribute, a global, a seed, a library's setting, a cache. We wrote them knowing the weak points,
so the counts show kinds of fault, not rates. The first three rows come from 29 of them.

| option | 5 arrives | stopped | 5 is dropped | why it lost |
| --- | --- | --- | --- | --- |
| Carry what has changed | 27 | 1 | 1 | It cannot be finished, and its right answers are not the cluster's. |
| Take an object, repeat its recorded call, and refuse if a fresh build differs | 9 | 12 | 8 | Seven scripts that worked would change their answer at the upgrade without a word. It also refused right jobs that store the time, and 6 of 120 jobs of the corpus. |
| Have the user start `mpiexec python job.py`, so that every rank runs the main block | 29 | 0 | 0 | `python job.py`, notebooks and tests would end. The main block's effects repeat in each rank, and a cluster still runs none. |
| **Take a class and parameters, as `submit` does** | 8 | 8 | 14 | Chosen. |

The last row is after the edit. It looks worst, but has nothing to guess. We also submitted all 30 to a cluster, which stopped the same 8 and computed the same for the others
(one draws unseeded numbers on both). What it drops is what a cluster drops, so a job that is right here is right there.
No old script changes its answer unasked, since every one passes an object. It stops, with the edit and with the warning about main blocks.

The ranks now load the job through the same code as on a cluster. The caller learns the number of blocks from one build in a fresh process.
Three iterations of the heat example took 0.84 s with 8 blocks and 2.9 s with 64, against 0.85 and 3.4 s before, with the same digests (the worst of three runs, on three cores of a busy host).
The deleted code could also [crash its caller](bugs/run-crashes-its-caller.md).

## Which parameters

Pickling the arguments would accept arrays, functions and objects. But pickles were the cause of three of the old bugs: a class's own pickling dropped an attribute, a memory map became a copy, and a cache lost its entries.
A job that needs them could not be submitted either. So the parameters are exactly those that `submit` takes, and any other is refused by name. Positional arguments get their names from the constructor's signature.

## Telling the run's options from the job's

| option | outcome |
| --- | --- |
| Reserve the keyword `max_iterations` | It is a common name for a solver's own parameter. The same call would mean one thing here and another under `submit`. |
| Reserve it unless the class takes it | A guess for a class with `**options`, and adding a parameter would change what old calls mean. |
| `run(Class, {params}, max_iterations=...)`, as `Client.submit` has it | Clear, but the edit to an old script is then more than moving a bracket. |
| **`run_for(iterations, Class, ...)`** | Chosen. Both functions take their own arguments by position only, so every keyword is the job's, even `kind` or `iterations`. |

## What still differs from a cluster

The blocks work in the caller's folder, as the manual has always promised, and as under `mpiexec`. On a cluster they work in a copy of the job's folder. The two are the same for `python job.py`.
Moving them to the job's folder would put a script's output where its own main block does not look, and an installed job's output among the installed packages.
