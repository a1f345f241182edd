# Outside files in images

A rank may hold a file outside its folders: an input, or something in an `--unsaved` path. Inputs were hashed. Of the rest an image kept only the name, and [that gave wrong answers](bugs/moves-spoil-outside-files-and-locks.md) with no option and no fault,
since `~/.cache` is unsaved by default.

## The files

| option | verdict |
| --- | --- |
| Make a missing file anew only if it is appended to, or at offset 0 | A table that is written with `"ab"` gives the same wrong sum. |
| Refuse every save while such a file is open | A job with a log there would never be saved. |
| Always put the saved bytes back | It would undo what other jobs have written to a common file. |
| **Carry the bytes, add what a host lacks, and overwrite nothing** | Chosen. An image carries files of up to 16 MiB, and 64 MiB in all, the smallest first. |

A restore must tell the same file, whose later changes it accepts, from a namesake. An inode's number is not enough: ext4 gives a new file the number of one just removed, and machines made from one image share numbers and even times of birth.
So the identity has the time of birth, a `ctime` that may not go back, and for a local disk the computer's boot or name. A mistake towards "another file" costs only a comparison of bytes.

Three cases came up that the plain rule gets wrong.

- **An appender that comes back to its first host** finds the first part of its file there. Taking that for "any log" would lose the middle. A file that agrees with the saved bytes is completed first.
- **A reader whose file has been replaced since the checkpoint** would find no host fit. It gets its own bytes in a file with no name, which is just what a rename does to a reader under `mpiexec`.
- **A file that is too large** is found out when a move is planned, so that the move is refused and no rollback follows. Other bytes under a small file's name show only at the restore, which then costs a rollback.

An appended file that is too large and missing refuses the host too, since nothing shows whether it is a log or a table. The error says that any file of that name will do.
Older images have no bytes. They keep the old rule for files that are open only to write, or a suspended job whose host has gone could never resume.

## The locks

| option | verdict |
| --- | --- |
| Keep the old process until the new one has the lock | `flock` cannot be handed from host to host, and a suspension or a rollback has no old process. |
| Notice afterwards that another had it | The kernel keeps no such record, and a lock file need not change. |
| **Refuse the save while the lock is held** | Chosen, as CRIU does by default. A shared lock on a hashed input passes, since HDF5 takes one and the hash shows any change. |

The cost is that `flock L ./solver` inside a job is never saved. `status` and an attached `ebbtide run` say so at the first refused save. CP2K's libxsmm locks `/tmp/.libxsmm.*` for life, only to choose who prints statistics, so that one lock is left out of images.

## Cost

Freezing and copying a small Python rank that has one outside file open, in ms, as the median of nine in three runs each. The host had a load of 52 on 32 cores.

| the file | 0.6.0 | now |
| --- | --- | --- |
| Empty | 12.3, 12.5, 12.1 | 13.0, 11.8, 11.4 |
| 16 MiB, the most that is carried | 11.1, 11.0, 9.7 | 31.2, 28.4, 24.1 |

Each rank that holds a common log carries it, so a wide job's checkpoint can grow by up to 16 MiB a rank.
