# On a cluster file system, a move parts a removed file that ranks have agreed on through other files

Status: fixed

**Found by** its author (a model). A rank makes a file with `O_EXCL`, learns from another file that a rank on another host has opened it, and removes it.

**Cause.** Nothing shows whether another host holds a file. So one that was removed with no message received since its making was taken for the rank's own. That guessed how ranks talk.

**Fix.** On such a file system, a removed file is a rank's own only if no other rank can have reached it:

- it never had a name (`O_TMPFILE`), or no other rank sees the directory (`--folders each`); or
- the rank made it in its own `TMPDIR`, never linked or renamed it or a folder above it, and no other rank has opened, linked or renamed a file there.

A program's every path stops at the tracer. So before a rank reaches into another's `TMPDIR`, it makes a mark beside that folder, which is saved and rolled back with the job.
The owner looks for the mark at each capture. Any other removed file refuses the save by name, until it is closed.

| option | why it lost |
| --- | --- |
| Refuse every removed file | Fortran's scratch files are such, so those jobs would never be saved. |
| Stop a rank that opens a file in another's `TMPDIR` | It is as short, but the manual allows that, and it is common to broadcast the result of `mkdtemp`. |
| Refuse only the save of the guest | A move captures only the ranks that move, so the owner could still leave with a copy. |

**Cost.** On Lustre and the like, a job is not saved while it holds a named scratch file that it has removed from its directory; it should use `TMPDIR`. Nor while it holds one that it made before its last move and removed afterwards.
On a local disk or NFS nothing is refused, but the first capture after a removal now searches the job's processes for other holders. This was tested with a pretended type of file system, and not on Lustre.

**Since then** [the workers compare what their ranks hold](containers-part-a-deleted-file.md), which has ended those costs.

**Test.** `tests/snapshot/test_sharing.py`.
