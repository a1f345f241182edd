# Folders that a job owns beside its directory

## The problem

A job may change only what it owns. Many jobs write their results to a scratch folder that is not their working directory: of 157 jobs in the
corpus, 50 stopped at an outside write when that rule was first tried. `--unsaved` lets them go on, but a rollback then doubles their appends.

## Options

| Option | Outcome |
| --- | --- |
| Undo the job's changes in the real folder | This is what was deleted. It must guess whose bytes a file holds, and a paused host can still write there. |
| A tree, a journal and a mount for each folder | Every part that handles one tree would handle several, and a rename between them would fail. Hosts without namespaces have no mounts. |
| A link in the job's directory | It worked in a trial with no new code, since what a link leads to is shipped. But the user must change the case, and the link comes back. |
| **Ship the folder under its real path** | Chosen. |

A bundle already has the user's files by their real paths, and the tracer already leads such a path into the copy. So `--own` only adds a root to the walk that
chooses what is shipped, with the links on the way to it. The journal, the checkpoints, moves, the fence and the sync know nothing of it.

## What had to be decided

- **A missing folder is refused, not made.** A typo would otherwise ship an empty folder, and the job would stop at the real one after its machines had booted.
- **Overlap needs no rule,** since each file is in the bundle once. The one catch was a folder that holds the job's directory: its walk would have shipped what the directory's
  own ignore file lists. So other walks leave that directory to its own.
- **System folders are refused.** The tracer never diverts `/usr` or `/etc`, since a machine's programs need its own libraries. The job would have been told to use the flag that it had used.
- **An untraced host stops the job.** Nothing there leads the path into the copy, so the job would change the real folder, and a restart would repeat its changes.
- **`--from` needs the same folders.** A saved tree is placed relative to the new job's directory, and an entry whose folder the new bundle lacks is dropped. The new
  job would silently have read the real folder.

## The price

The folder's present contents are shipped, even if the job only adds to it. A scratch folder with a year of results is over the limit, and the answer is a subfolder for
this job, or an ignore file. The walk stops at the limit, so that answer comes at once.

## As built for 0.6.0: further folders

A job that changes a folder outside its directory needs `--own FOLDER` on `run` or `submit`, or `own` in its job file. That folder is shipped,
saved, rolled back and synced like the directory. The job finds its copy at the usual path, whether absolute, relative or through the links in `FOLDER`.

```console
$ ebbtide run -n 8 --own /scratch/me/results -- ./solver /scratch/me/results
```

- It must exist, and its present files go with the job. They count towards the [limits on what is shipped](../docs/files.md#what-is-shipped), less what its own `.ebbtideignore` lists.
- It may hold the job's directory, as with `--own ..`, or overlap other such folders.
- A cluster's folders are refused, and so are the system's, such as `/usr`, `/etc` and `/dev`.
- Others see the job's changes only once they are synced. Two jobs that own one folder each have a copy.
- `--from` needs the same `--own`, and the new job's code in the same folder.
