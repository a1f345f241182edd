# Files that were given back to their blocks went wrong in new ways

Status: fixed

**Found by** an independent tester (a model), who tried the change that [put files in checkpoints](../files-in-checkpoints.md).

| what showed | cause | fix |
| --- | --- | --- |
| A logger's or C's stream wrote over the restored lines. | Only streams in variables get their positions back. | The build's other streams go to the end. Where compiled code could rewind, the saved version is kept too. |
| A file that C had mapped was stored as at an early checkpoint. | Stores through a map change no time stamp. | Time stamps are trusted only once no process can write the file. |
| A renamed folder, a symbolic link, an appended large file or any HDF5 file stayed behind. | Their use was not seen. For HDF5, one import hook had replaced another. | Each is seen. A file that is appended to counts as in use. |
| A file that every constructor empties stayed behind, though one block wrote it. | It counted as shared. | Use after the build decides. |
| SQLite lost rows. | They were in the write-ahead log, or in an open transaction. | The log is folded in first. An open transaction sends the job back to setup, at a fixed size. |
| A map that several blocks write lost rows at a shrink. | Two versions cannot be merged. | A block must find its mapped files as they were, or the job goes back to setup. |
| Removing a file that had stayed behind restarted the job. | It counted as reading. | It succeeds. |
| A block with an open `.gz` was built twice, and the second build met the first's folder. | Compressors were taken to need their files at opening. | Only HDF5 and SQLite's log do. If that second build fails or replaces the file, the job goes back to setup. |
| `--from` brought no files. | Only states were copied. | All are copied, except those that only a build wrote, which the new code and parameters decide. |
| A checkpoint whose files were missing or damaged was restored without them. | They counted as left behind. | It is given up, like one with a damaged state. |
| `os.setsid()` failed in a job. | Its worker led its process group. | A process that exits at once leads it. |

**Cost.** `--from` copies the files. A job with an open SQLite transaction, or with one map for blocks on several workers, loses its elasticity.

**Test.** `tests/data/test_files_in_checkpoints.py`, with the jobs in `tests/data/file_habits.py`.
