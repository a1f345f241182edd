# A question about a common log's length is heard where the program asks it

Superseded by [A job changes only what it owns](a-job-changes-only-what-it-owns.md).

**The problem.** In private mode each rank appends to its own part of a common log. `fstat`, `lseek` and `ftell` gave that part's length, so "write the heading if the file
is empty" wrote one for each rank, and nothing said so. The system calls cannot all count as needs: `fopen` seeks to the end, the first `fputs` calls `fstat`, and
Python's `open` does both. A plain common log must work with no shared file system.

| option | for | against |
| --- | --- | --- |
| Give each part the true length, by a sparse prefix. | The heading would work with no shared file system. | The length is true only if every append is counted in one place before the rank's next message. That is a round trip for each line, even of a rank's own log, where a line takes 80-120 µs now. Offsets that the job keeps would fit none of the fetched parts. |
| Stop at `fstat` and `lseek` on such descriptors. | It sees static programs. | The opener's `open`, `lseek(END)` and `fstat` are the very calls of a program that wants the answer. To excuse the first of each is a guess. |
| Leave private mode when several ranks append to one name. | It is exact, and gives one whole log. | Nearly every job would pay a rollback. With no shared file system the answer stays wrong. |
| **Wrap the functions in a library that all a rank's processes preload.** | libc's own calls never pass through a wrapper, so what does pass is the program's. | 90 lines of C. A static program has no wrappers, and a system call in assembly goes round them. |

The first three were rejected by reasoning, and not built. A wrapper repeats the question as a lookup of the file's name, which the tracer already counts as a need. The job
then goes on in shared mode, or stops by name. Gaps are on the safe side: an append by a process that lacks the library counts as a need, and so does the question of any
runtime that we do not know, such as Perl's. Only these are excused: Python's `open`, which says when it runs; and, on standard output and error alone, whatever
starts before the library (Fortran's runtime), Python's own start, and seven tools such as `cat`.

## Listings

0.5.0 promised process pools and that a block finds its own files. Both stopped with no shared file system, since a spawned Python lists the job's folder at its
first import, and `glob` lists a whole folder.

- A child Python now gets a `sitecustomize`, which marks its listings as the rank's own are. A `.pth` file would have missed other installations, and slowed every Python on the host.
- `glob` announces its pattern just before it lists, and the rank needs only the matches. A flag on the descriptor, as for imports, would have changed the paths that `scandir` returns.
  Each announcement pays for one listing, so if another thread takes it, the glob's own listing counts in full.
- The check tried `fnmatch` on the names that begin as a pattern does. With 120 patterns that begin with `*`, and 12,000 files, it took 0.85-1.03 s of the coordinator's
  time. Ruling names out by the pattern's plain parts gives 0.08-0.10 s; with no patterns it takes 0.03 s.

0.5.0 also promised one memory map that all blocks fill. That stays given up. A load from a map makes no call, and blocks' columns share pages, so nothing tells whether a rank
has read another's bytes. Keeping such a job on one machine, in shared mode, would need a new kind of constraint in the allocator, and a way to move a shared tree between disks.

| processor time, three runs on a busy host | without | with |
| --- | --- | --- |
| `os.lseek` on a file that is open to read | 0.23-0.29 µs | 0.51-0.55 µs |
| starting a child Python in private mode | 16-20 ms | 23-29 ms |

## Other ways to learn of a file

`python -m tests.directory.ways_to_learn` compares 38 pieces of code with `mpiexec`. Eight forms of the length, a symbolic link as a lock, `truncate` of a missing
file and `mv -n` gave other answers in silence. From the code, a wait on a named pipe or on `inotify` would never have ended. All now count as needs. Making any link a need
would have stopped jobs whose ranks all link one input, so links have first makers, as folders do, one for each target. `O_EXCL`, `access`, `openat`, child programs,
Fortran's `inquire` and `position='append'` and MPI-IO are seen too. `io_uring` is absent for every rank. [Two questions about folders](bugs/private-mode-misses-two-dependencies.md) are not seen.

Five public programs were run with no shared file system (`python -m benchmarks.programs --private`). LAMMPS and Quantum ESPRESSO were right through all six disturbances. The others stop
and name a file: the parallel HDF5 program `frames.h5`, CloverLeaf `clover.in.tmp`, and MrBayes `tree.nex.mcmc`.
