# Steering a running job by edits

## The problem

A job runs in a copy of its directory. People steer solvers through files: OpenFOAM's `stopAt writeNow`, a LAMMPS halt file, a `STOP` file.
With OpenFOAM 2412 on release b21e84fa, such an edit was silently ignored. Finding the hidden copy and editing it worked, until a rollback
built a new tree without the edit. Placeholders for files that were not shipped need the same channel, for a job that has already failed.

## Options

| Option | Outcome |
| --- | --- |
| Run in the user's own folder | A rollback must then tell the job's bytes from other people's, which is the guessing that was just deleted. |
| Watch the folder from `run`, and send what changes | It sends half-saved files, and whatever a post-processor writes. A detached job has no watcher. |
| Take edits at the next save | Tried first, since a save already stops every rank. With saves every 2 s an edit took 4 s. But saves are 10 s to minutes apart, and a job that cannot be saved would never get it. |
| Let each worker replace the file when it hears of it | With `--folders each`, a rank could see the new file, tell another, and that one still see the old. The rename could also race with a rank's own call on the name. |
| **A hold of its own** | Chosen. It is the stop that moves and saves use, without the capture. |

## What is recorded, and why

The edit is stored first, and the job's record then lists its name together with the request's key. The name is a hash of the key and the
contents, so a repeat is recognised even after the key has been forgotten. The number is its place in that list.

**The tree says which edits it has,** in links under `put/`. The first plan was a count in the manifest. But that must then be carried through
fast copies, rescues, successions and `--from`, and can disagree with the files. A note in the tree is saved, moved and rolled back by the
journal with the files that it describes. An attempt sends every edit that is due, and each tree skips those that it has.
The note also holds the edit's iteration. At first it did not, and a job that saved with no controller and then lost its coordinator reported the save's iteration: 11, for an edit that it had taken at 4.

**Edits come before the capture,** between `Still` and `AllStill`. Putting them after a save's capture looked simpler. But a capture may be refused, and
then the edit would slip. And giving edits a boundary to themselves would delay a suspension by a whole step. Now any hold takes the edits that are due.

**A restored rank takes them after it has reopened its files.** Building the new tree with the edits in it would have been the least code.
But an image has its open files by name, so the rank would read the new file from the old one's offset, silently. Only new processes get the edits first.

**A Python job takes an edit again at the same iteration.** Otherwise an edit that was sent at iteration 100 would, after a rollback to 90, change
iterations that had run before it existed, and a crash would change the answer. The controller records the boundary when the coordinator reports it. It also
records the iteration at which the edit came, in case the crash is first. A program's rounds are wall time, so its recorded round means nothing in the next
attempt. A faster repeat would read a placeholder before the round that supplies it, and fail for ever. So programs take all edits at the restore.

That leaves an oddity, which the manual states. After a rollback a program gets the edit earlier in its run, by as much work as was lost, so a `stopAt writeNow`
stops it that much sooner. We considered waiting until the ranks have again sent as many messages as they had. That is a guess: a serial program sends none, a
program that races may never reach the count, and a boundary that comes a second late is too late for a placeholder.

That oddity proved to be [a bug](bugs/rollback-loses-a-taken-edit.md), since a program can overwrite an edit that comes too soon. So a program is now saved as it takes an edit.

## Replacing a file

A rename, not a write in place. The file may be a script that `sh` is reading, a mapped library, a hard link that ranks have borrowed, or a placeholder.

OpenFOAM's `fileMonitor` counts a file as modified only if its time has risen by over `fileModificationSkew`, which is 5 or 10 s by default. So the user's own
time, or even the present time, can be ignored: by a second edit soon after the first, or on a host whose clock is behind. The new time is at least 11 s
after the old one. The price is a time that may lie some seconds ahead.

The worker follows links itself, and never out of the tree, since the job has made them and the worker may have more rights than the job. At first it then used plain
paths, since no rank runs. But a save of states alone freezes no rank, so one of its threads could swap a folder for a link. Each file and folder is
therefore finished outside the tree, and renamed into a folder that was opened without following links.

## An edit that cannot be taken

The controller cannot know that a name is a folder in the job's tree. Skipping such an edit with a line in the log would let the job compute
without it, and under `--folders each` some trees might have half of it. Failing at each try would strand the job. So the job fails once, by name, and the
record marks the edit as dropped. The failure also undoes the part that was applied, so there is no code for all-or-nothing.

## Measured

Two ranks on three cores of a very busy host, with a folder store. Each figure is the worst of three runs, and the job's checksum of the files was right. A program's
round lasts a second, and the next is announced already, so an edit waits for up to two.

| Edit | `put` returns | Then taken, `one` / `each` | Ranks stand still, `one` / `each` |
| --- | --- | --- | --- |
| One file of 4 KiB | 0.06 s | 2.0 / 2.0 s | 0.01 / 0.05 s |
| 1,000 files of 4 KiB | 0.29 s | 3.5 / 4.4 s | 2.1 / 2.5 s |
| One file of 256 MiB | 0.59 s | 2.1 / 2.5 s | 0.6 / 0.6 s |

The contents are fetched during the hold. Fetching them ahead would shorten it for large files, but needs a second step in the protocol and room for drafts on each worker.

OpenFOAM 2412's `icoFoam` on two ranks took a new `deltaT` 2.2 s after the command was typed, lost a worker before its next save, took the edit again, and then
ended on `stopAt writeNow`. Its log showed both re-readings, and the sync kept no file aside.

**Not measured: a network file system.** The test host's kernel has neither NFS nor loadable modules. So the undo journal's cost there is still unknown, and so is
whether opening each edited folder is enough to make other hosts see the new file at once. [It was not](files-on-a-network-file-system.md), through FUSE.

## As built for 0.6.0: naming files

| FILE is | its name in the job |
| --- | --- |
| in the folder that the job was submitted from | its place there, wherever you run the command |
| in a [folder that the job owns](../docs/files.md#what-comes-back), or the [file that it has stopped for](../docs/files.md#what-is-shipped) | its own path |
| any other relative path, as on another computer | the path as you typed it, from the job's directory |
| anything else | what you give with `--as NAME` |

A folder stands for all the files in it. Missing folders are made. `put` removes nothing, and refuses a cluster's own files.

## As built for 0.6.0: when the job gets them

| the job is | it takes the edit |
| --- | --- |
| a running program | within about two seconds. No save is needed. |
| a running Python job | between two steps: after the next one at the latest. |
| queued, suspended, failed or cancelled | when it starts or is resumed, before any rank runs. |
| completed | never, and `put` refuses. An edit that the job's end overtakes shows as too late. |

All ranks stand still while the files are replaced, so they all get the whole edit at once, also with `--folders each`. They wait for as long as
the files take to come from the checkpoint store.

Each file is replaced by a rename, as by an editor: a rank that has the old one open or mapped keeps that. The new file has your permissions, and
the present time or one 11 s after the old file's, whichever is later. OpenFOAM ignores a smaller step (`fileModificationSkew`).
