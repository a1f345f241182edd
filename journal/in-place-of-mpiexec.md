# `ebbtide run` in place of `mpiexec`

What comes back, and what a hangup does, are superseded by [syncing](syncing.md) and [attaching](attaching.md).

The first `ebbtide run` submitted a program and showed a progress bar. A script that had called `mpiexec` then found no output on its
pipe, no files in its directory, and a status of 0 or 1.

## Absolute paths into the directory

Ranks run in a copy. Scripts say `$PWD/in.dat`, decks name their own folder, and CMake writes the build folder into a run path. On a
machine that sees the user's directory, a program that wrote `restart` and read `/home/me/case/restart` would get the old file, and no error.

| option | verdict |
| --- | --- |
| Refuse such arguments, as at first | It misses decks, scripts and variables, and refuses the commonest habit. |
| Search the shipped files for the path | Every log and every binary with debugging data has it, and a path that is put together at run time does not. |
| Mount the copy at that path | Not tried. It hides what was left out, such as a virtual environment with Ebbtide's own library. It needs namespaces, and a mount point. |
| **The tracer redirects the path** | One rule for both modes, with the rewriting that plain mode had already. A name that the job neither shipped nor made, and that the machine has, stays the machine's. |

The price is a stop at every call that names a path, which plain mode paid already. In three runs with namespaces on a busy host, a `stat` went from 2.3-3.0 µs
to 46-49 µs, and importing NumPy and `scipy.sparse` from 0.21-0.28 s to 0.53-0.58 s. Python jobs do not pay it. A mount could take it away where nothing was left out.

`$PWD` and `getcwd` still give the copy's path. With the user's, `abspath("out.h5")` and `out.h5` would be two files whenever an ignored one of that name was there.

## A pipe that nobody closes

Reading standard input to its end before submitting hangs under `ssh`, or under a parent that keeps its pipe open. Taking silence for the end is a guess, which
gives a slow generator's solver an empty deck. Starting without input and starting again at the first read repeats side effects, and misses a `poll`.

So the client sends the input as it comes. The controller stores each piece under its offset, and rank 0's worker looks for the next once a second. A
rollback or a move reads from the saved offset. The first 0.25 s decides only the route: a pipe that is closed by then is shipped with the files.
Two such submissions cannot be known to be the same, so a repeated `--submission-id` is refused.

## What comes back

The client notes each file's mode, inode, size and time before it ships them. It downloads to a draft, and looks at the local file only just before the rename.
Comparing times with the job's would have trusted two clocks, and would have replaced an ignored result of an earlier run. A link out of the directory is shipped as
what it leads to, so the listing cannot tell a write through it from its replacement, and both versions are kept. For the same reason, `rm -r` of such a link removes only the link.

A clash leaves the exit status as the program's, since two runs in one directory often share a log's name. A file that cannot be written gives 74.
Bringing back 2,000 small files took 0.66-0.85 s, and one of 256 MiB 0.24-0.34 s, from a store on the same host, with checksums compared.

## Signals

Leaving the job to run, as `submit --wait` does, bills on after a script has been killed. `mpiexec` ends the ranks and leaves their files. So the job is cancelled,
which saves it first, and its files come back. The client chooses the job's id itself, so that it can cancel one whose submission was interrupted.
The test of this found that a cancellation before a program's first reported round saved nothing.

## Named at submission

`ldd` lists the libraries. A static MPI is told by the names of its start-up functions, which its error messages keep even in a stripped binary. The symbol `MPI_Init`
would not do, since serial stubs define it. Spawning cannot be told for sure, since a library may import `MPI_Comm_spawn` and never call it, as mpi4py does.
So spawning and GPUs are named, and not refused, and only by what the program itself imports. A script hides its program, so each word of the command and of its
scripts that names a program is looked at too. A static MPI that is found in that way is only named, since the script may never run it.

The client cannot see the machines' libraries. Agents could report theirs, but that is over a thousand names from each machine at each takeover. Shipping them all would
send most of a distribution with Debian's LAMMPS. So the submission lists those that the program names itself, which bring the rest.

A Python program is not run at submission, so its imports are read from the text. Taking every shipped file would warn of a plotting script's packages, so only files
that an import may mean are followed. Agents report the packages of Ebbtide's own Python, which say nothing of a conda environment. That one is compared by the workers.

## Scripts that change the environment

`export LD_LIBRARY_PATH=$PWD/lib` and `LD_PRELOAD=libjemalloc.so ./solver` are harmless under `mpiexec`, and would take our library away. Wrapping `exec` in that library means a
dozen calls in C, and misses a static shell. The tracer already stops at each `exec`, so it writes a longer table of variables below the new stack, in 35 lines.

`env -i ./solver` could be mended in the same way, but that would be a guess: solvers clear the environment on purpose, to run an MPI tool on one rank. At first only a rank that
had never joined was checked, so a script's second program ran as separate copies. Now ancestry decides. Under the running MPI program such a tool is meant to be alone, and anywhere
else it fails the job by name. The price is that a script's `env -i h5dump` fails too, if that is linked to MPI.

## A dozen more habits

They are in `tests/programs/habits`. Four faults came of them.

| habit | fault | cure |
| --- | --- | --- |
| MPI calls in a static destructor | A crash, since libcrypto's exit handler had been registered later, and ran first. | `OPENSSL_INIT_NO_ATEXIT` |
| Threads that talk, under Open MPI 4 | It looks an address up at first use, and two threads took each other's answers. Two of three runs failed. | It looks all up at its start. |
| One file opened 1,200 times | A capture compared each descriptor with every other, and had not ended after 10 s. | In the snapshot code. |
| Named pipes to a child | Refused. | In the snapshot code. |

## Public programs

The figures are in [their own entry](public-programs-across-hosts.md). A first round, on one host, also had Debian's HPC Challenge, and PETSc's GAMG, whose last bits differ
between two runs of `mpiexec`. It showed two faults.

- **Conda's h5py could not be imported.** The message library had loaded the system's `libcrypto.so.3`, and the loader handed that to conda's newer `libssl`. `dlmopen` would
  bring a second libc into every image, and a renamed copy needs a place on every machine. The library now shortens the loaded copy's SONAME in memory, so the loader searches as usual.
- **A script that calls `mpirun` ran as separate copies, and completed.** Debian's `mb-mpi` is such a script. An Open MPI program under MPICH's launcher printed a size of 1 in
  each rank. It had joined the messages through inherited descriptors, and only ranks that never joined were checked. A process that joins with another launcher's `PMI_FD` now fails the job by name.
  A first fix looked for `PMIX_RANK`, on the wrong guess that the launcher had been Open MPI's. That one crashes in a rank, which gave status 139 and no hint of the cause.
  It is now noted at its `exec`, and its crash fails the job by name. Failing at the `exec` would refuse a script that only logs `mpirun --version`.
