# A job's files are part of its checkpoints

Workers used to store their working directories as they ended. Every way of ending that skipped this lost files from iterations
that were shown as saved and would never run again. Now the manifest lists the files, so "saved" covers them.

- **The list is in the manifest itself.** An index for each worker would keep manifests small, but it can be lost alone, and the
  coordinator would have to read it at each checkpoint. A manifest grows by about 200 bytes a file.
- **Changed segments are staged on the worker's disk.** Holding the blocks until the upload ended made a job stand still in an
  outage. If the disk has no room, the segment is read from the file itself at the upload, and the attempt ends if it has changed.
- **Old contents are deleted by the coordinator,** from the oldest kept manifest. A worker stores a stream again once less than half
  of it is live, or one small file would pin each copy of a large restart file. What the last two or three checkpoints replaced stays
  until the job is deleted.
- **The time for new bytes does not space checkpoints.** It grows with the gap, so the gap would grow without end.
- **A file goes with the block that opened it,** which an audit hook sees. Copying all files to every new owner would double the lines
  of a shared log. inotify sees compiled code and child programs too, and is read at each switch between blocks. A user gets only 128
  instances, so it is used only once a job loads its own library or starts a program. Fetching a file when it is opened would
  hide it from `os.path.exists` and from C.
- **All of a block's files travel,** though each move of a long run is then slower than the last. Leaving old output behind was tried:
  only Python's calls could show that a block wanted it, so compiled code and programs got wrong answers. Empty stand-ins, filled
  when they are opened, would need a lease on each, which the kernel breaks after 45 s.
- **A shared file is copied, unless blocks append to it.** Each version notes its checksum at the copying, so one that nothing has changed
  since is not fetched beside its successor. A block that cannot have its version [misses it](bugs/shared-hdf5-reads-zeros-after-move.md).
- **Files are put in place after the rebuild.** Before it, a constructor's `os.mkdir` or `open(..., "x")` would fail. h5py, SQLite and
  `zipfile` are [made to notice](bugs/hdf5-from-once-loses-datasets.md). A block with an unknown writer that keeps state is built once more.

## As built for 0.6.0: files

Submitting ships the job's whole folder. Each attempt builds the job's directory from those files and a checkpoint: one directory in the cluster's shared
folder, or one for each rank with `--folders each`. The tracer stops a rank before each change to a file, and three rules follow from that:

| rule | enforced in |
| --- | --- |
| What a change in the directory would destroy goes first into an undo journal, so a save reads the files as of its boundary while the ranks run on. | `directory/rank_files.py`, `directory/journal.py` |
| A job changes only [what it owns](../docs/files.md#where-a-job-may-write). Any other change stops it beforehand. | `snapshot/fence.py` |
| The user's own paths lead to the job's copy, and a file that was not shipped stops the job that needs it. | `snapshot/stand_in.py`, `snapshot/withheld.py` |

Files enter a running job only as [edits](../docs/files.md#steering-a-running-job), which are stored, applied at a boundary and applied again after a rollback (`directory/edits.py`).
They leave it only through checkpoints, which the client [syncs](../docs/files.md#what-comes-back) to the user's folder (`client/sync`).
