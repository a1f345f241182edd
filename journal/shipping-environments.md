# Shipping software that the hosts lack

A new user's solver lay in a conda environment on her own computer, and every host needed the same files at the same path. `--include` could ship it, but then each job
stores its own copy, each attempt copies it into the job's tree, and a script whose first line names it does not start.

## Where ranks find it

An environment holds its own absolute path: in scripts' first lines, in libraries' search paths, and in every program that was built against it.

| Option | Why not |
| --- | --- |
| Relocate it to a fixed folder, as conda-pack does | The user's own solver and scripts still name the old path. A host that has something else there would silently supply that. |
| Mount it at its own path | It needs namespaces, and a copy of each missing folder above it, which then hides what the host adds there. |
| Put its files in the job's tree | A copy for each job and attempt, and on a shared folder 16,000 more files for each. |
| **A link at its path in the job's tree, to one more mount of the rank's** | Chosen. The tracer already leads the user's paths into that tree, with namespaces or without. |

Files behind that mount are saved by name, as the job's own are, since their hash fixes them. So no image holds a library of the environment. The price is that
`realpath` gives `/ebbtide-rank/environment/...`, and that `find` needs a slash after the folder's name.

The kernel finds two things by itself, and we had to do both for it. One is a script's interpreter. We missed the other at first: the tracer does not stop its own calls, so the rank's
first program was the host's. Our first tests ran `sh`, and the trial by hand passed because the host had the original. A Python job whose environment had been removed showed it. A test now leaves
other files at the original path.

## Storing it once

The archive is a pack of the library store, with that store's rules for joining and deleting. It differs in three ways.

- A job stays a user until it is deleted. Libraries are released when a job completes, so each job of a series would have uploaded it again.
- Packs are by owner. Anyone who can see a job sees the hash, and must not get the software by naming it. The controller checks the hash as it copies the upload, and each host checks it again.
- A job joins without reading the pack through, or an array of 50 would make the controller read 50 copies. A host that finds it damaged closes it, so the next submission uploads it anew, and the older job can then resume too.

After a store has been moved, older jobs' entries may be on their way, so [such a job inherits the pack](bugs/half-copied-store-loses-an-environment.md) that it names.

## Keeping it on a host

A cleaner of scratch space or a power cut could leave a part of the tree, and Python would then import another module, or none, in silence. So each job's first use on a machine
compares the change times of all files, and the boot's id, with a mark. That costs a walk, where a hash would cost a reading. While a job runs, the mark is as old as the oldest file, like that of the job's own files.
A host keeps what is in use, and the four others that were used last.

## Figures

Two shared CPUs, a folder for a store, and one run each. The original was renamed as soon as the job was submitted.

| Environment | Submitting | Result |
| --- | --- | --- |
| conda-forge's petsc4py, SciPy and MPICH: 16,468 names, 651 MB | 5.2 s | The bits of `mpiexec` on 2 ranks, through a shrink, a suspension, a resume on a host that had lost it, and a growth. A trivial run takes 6.1 s on a host that has it, of which about 4 s is packing. |
| conda-forge's LAMMPS: 1.7 GB | 12.5 s | The same `write_data` file as a plain run. |
| A virtual environment of the system's Python | 1.8 s for a whole run | |
| One of a pyenv Python, which goes too: 964 MB | 17 s for a whole run | |

Each submission packs the environment to learn its hash, though an array does so once. A note of files' change times on the client would save that, at the risk of shipping a stale one. It is not built.
