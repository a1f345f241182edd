# `run` syncs at every save, and keeps what it overwrites

## The problem

The files came back once, when the job stopped. A trial as a new user found no OpenFOAM time folder until the end, and that two LAMMPS runs in one folder failed a good job: both wrote
`log.lammps`, the second exited with 74, and Snakemake deleted its result. Four known losses lay in the same code. The return had to decide whether a file was safe to replace, and it guessed: by
looking for inputs in `TMPDIR`, by following pipes to the output file, and by putting the job's version beside yours. `result --files` was a second writer, with other rules.

## The rule

A sync writes each name that the job has made or changed, and follows no link. Whatever it would overwrite or remove is first moved to `.ebbtide-kept/JOB`, unless that is its own earlier copy.
It need not know why a file is there, so nothing can be lost by a wrong guess. The price is disk: a rerun keeps the whole earlier output until the user deletes it.

| option | why not |
| --- | --- |
| Run in the user's directory | A rollback must then tell the job's bytes from others', and a paused host still writes there. |
| Keep yours, and put the job's beside it | The next step of a script reads the old file, so it had to be a failure. |
| Replace what is still as shipped, and keep nothing | That lost an input which a failed script had moved to `TMPDIR`. |

## What the first trial lacked

A sync of 108 lines passed 1,000 drawn cases. The product has 990, which is twice the code that it replaces. These took the room.

**Two writers.** Taken literally, the rule makes two runs keep each other's whole log at every save: 3,600 copies in ten hours. So while the job runs, a sync replaces only its own copy, or the file as it was shipped. Any
other name waits for the job's stop. That also leaves a file alone while the user edits it.

**What the job has changed.** A listing has more than that. It has an input that Fortran opened to write, and each folder in which a name was made, with a made-up mode if it lies above the shipped files.
Each entry now carries the mode, size and time with which its name was shipped. So an edit stands against a file that was only opened, and a folder's mode is set only if the job changed it. The client needs no list of what it shipped, and so `attach` and `result --files` can do the same.

**Names that drop out.** A name leaves the listing when the job removes what it made, or goes back to before it changed a shipped file. The second is undone from the kept file. Fetching it from the bundle would need a
new route, and would not restore an ignored one. If the user has deleted the kept file, the sync says so and fails.

**Hard links and owners.** A replaced file takes its owner and access list from the shipped one, wherever that is kept. It is overwritten in place, after a copy, only if a new file could not get the owner, or if it has names that were not shipped.
A file with several names is kept as a copy, since it could still change through the others.

**Notes.** What is sync's own is noted in the user's state folder, as appended lines, before and after each step. In the directory the notes would litter every failed run and every fetch. A note has the file's
`stat` and its pieces' checksums. If the first differs, as after a kill, the file is still sync's own if each piece is the old or the new version's.

**A submission beside a sync.** A file that changes while it is shipped is refused, and a directory now changes at every save. So `run`'s submissions and syncs of one directory take turns, through a lock. Retrying would never succeed for a directory that
takes longer than a save to pack. Another run's `> log` can still grow at that moment, as before.

## Placeholders

A job could not remove what the ignore file lists, and read an empty copy of the command's output file. Both are now shipped as secrets were: as dangling links that the tracer shows as files. A removal or rename is then an
ordinary entry, and the sync applies it to the user's file. Such files are first all moved out and then put back, so that a swap or a rotation of logs needs no ordering.

Users reach large ignored inputs on a shared file system by absolute paths and links, which the manual promised. So those reads still get the machine's own file.
An ignored folder may hold a million files. One placeholder for it would stop `mkdir results/run42`, and an empty folder would silently hide the rest. So beyond 5,000 names it is treated as a folder above the directory, for which misses are already named.

## Tests

In the drawn test a job changes its copy and is rolled back, a user meddles, and syncs die before a drawn call or note. No bytes of the user's may go, no link is followed, and with no user the folder must equal a plain run's after every save. 3,600 seeds pass.

- It found that a mode which the job had set stayed after a rollback.
- One seed in 2,100 lost bytes, and we guessed that a file of the user's had passed for sync's own, by equal contents. That hole was real, and a copy must now have the same inode too. But the seed was the test's fault: the user had deleted the file, and a hard link of the job's had outlived it.
- Of four safety rules that we removed, it missed two. It never killed between a rename and its note, which it now does. A removal behind a link has a test of its own.

OpenFOAM's cavity ran 28,000 steps on two ranks, with `purgeWrite`, through a hangup, the loss of a worker and a SIGKILL of `attach`. The fields equalled `mpiexec`'s byte for byte, purged time folders were gone, and the log had each step once.
Two LAMMPS runs in one folder both exited with 0 and matched plain runs' dumps and restart files. One earlier `log.lammps` was kept. Each run took the other's `> out` for an edited input, so files that were shipped empty are no longer watched.

## Cost

Seconds, the worst of three runs, with the store on the same busy host.

| | before | now |
| --- | --- | --- |
| The return of 2,000 small files | 0.84 | 0.50 |
| `result --files` of the same | 6.3 | the same sync |
| The return of 256 MiB | 0.58 | 0.57 |
| One save of 10,000 files and a log of 512 MiB that has grown by 27 kB | | 0.20 |
| `run -n 1 true` | 0.85 | 0.88 |

The old fetch flushed each file. A sync flushes only a copy that it keeps, since the store has all the rest. Bytes cost only what has changed, but each sync reads the whole listing and notes, at about 15 µs a name. A large file that the job renames is fetched again.

## The folder keeps its notes, and both are on the disk

Testers of 0.6.0 found some twenty faults here, with three causes. The sync guessed what the job had done from how files looked. Its memory lay in one home, away from the folder. And nothing was flushed.
The listing now [says what the job did](runs-that-append-to-one-file.md), and a file comes back [as it was written](bugs/returned-file-is-torn-or-early.md). This section overrides the two after it.

| where the notes lie | |
| --- | --- |
| In the home | Another home, a container or a second computer repeats renames and appends, and leaves removed files. |
| In `.ebbtide-kept` | Users are told to delete that. |
| On the controller | A request for each step, and it cannot know which disk has had which. |
| **In `.ebbtide-notes`, from the submission on** | Chosen, as git keeps its index. It is trusted only if it is the user's own, and has locks. Otherwise the home serves. |

Notes that were begun before any sync tell of all that is the job's, so any other bytes are somebody else's. That is what lets a sync add to a file without comparing.
They also have the folder's inode, and its generation, since ext4 gives a new folder the inode of one that has just been removed. A completed job's notes move to the home, unless it has appended or has moved an ignored file.

| how files get to the disk | |
| --- | --- |
| Flush each file, and then its note | Two waits for the disk for each name, one after another. |
| One `syncfs` | It waits for all that other programs have written to that file system. |
| Believe a note only while the file's `stat` agrees | A file of the right size can hold zeros, and it does not help after `delete`. |
| **Flush the notes that begin all steps, take the steps, flush the files 32 at a time, and note the ends** | Chosen. After a kill, files are known by their checksums, as before. |

Seconds for `attach` to a job that has completed, three runs each, on four cores of a host whose load was near 60 on 32.

| | 0.6.0 | now |
| --- | --- | --- |
| No file | 0.28, 0.30, 0.29 | 0.41, 0.34, 0.34 |
| 2,000 new small files | 0.71, 0.93, 1.28 | 1.55, 1.70, 1.34 |
| The same, overwritten by a second run | 2.07, 1.91, 1.79 | **7.97, 8.53, 7.90** |
| 200 appended files | 0.44, 0.41, 0.45 | 1.35, 1.49, 2.03 |
| One file of 256 MiB | 1.83, 1.34, 1.36 | 0.72, 0.71, 0.75 |

The last row shows only how much the host's load varied. The third is the price of writing in place: each of the user's files is copied and flushed, one at a time, before it is overwritten. That is paid once for each file and job, and flushing those copies together is the next thing to try.
The jobs themselves took 2.7 to 5.3 s before and 5.3 to 8.0 s now for the new files, with other changes to the journal among the causes. A network file system was not timed.

## As built for 0.6.0: nothing of yours is lost

Whatever a sync would overwrite or remove is first moved to `.ebbtide-kept/JOB/`, unless it is that job's own earlier version, or has the
same contents. One line says so, and it is no failure. A name that is kept a second time goes to `JOB.2/`, and `../a` becomes `_parent/a`.
The folder is never shipped, and nothing empties it, so **delete it when you no longer need the old files**. A sync follows no link: it keeps the link, and puts the job's file or folder there.

| when | what happens |
| --- | --- |
| You or another run change a name that the job changes too | The name is left alone while the job runs. When it stops, the job's version takes the name, and the other is kept. |
| You or another run add to a file to which the job appends, as with `>>` | When the job stops, its lines are added to the end. That needs [the notes of its `run`](../docs/programs.md#input-output-and-signals); otherwise the row above applies. |
| You edit a file that the job has only read, opened or been `put` | Your version stays. |
| You remove some of the job's output while it runs | It comes again if the job changes it, and when the job stops. |
| The job removes a folder in which you have other files | The folder stays, and is named. |
| A job that has failed is resumed from an earlier save | The next sync takes back the later changes, and your kept files return. Meanwhile the job does not see the later files, thanks to a list in `.ebbtide-kept/JOB.later`. If it needs an ignored file that they have replaced, it stops and says how to get that back. |
| With `--folders each`, several ranks write one name | The other ranks' parts come beside it, as `log.rank-3.txt`. |
| A file cannot be written, or the directory has been moved, even if a new one has its name | That is named, nothing is removed, and `run` exits with 74. |

A sync may be interrupted at any point. A file changes only once all of its new contents are here. After SIGKILL it may be half patched, until the next sync.

## As built for 0.6.0: files that stay behind

What `.ebbtideignore` lists, a [secret](../docs/files.md#what-is-shipped), and the file that takes the command's own output, as with `> log` or `| tee log`, are
*placeholders* in the copy. The job sees their names, sizes, modes and times.

| the job | what happens |
| --- | --- |
| removes or renames one, changes its mode, or writes it anew | The same happens to your file, which is kept if it would be lost. Output follows its file. |
| opens one to read and closes it at once, as GROMACS does before a backup | It learns that the file exists. |
| reads one, appends to it, or opens it to update, as HDF5 and Fortran do before they overwrite | The job stops, names the file, and keeps its saved work. `ebbtide put JOB FILE` and `ebbtide resume JOB` go on. If it is old output, remove it before the run. |
| reads an ignored one by an absolute path, or through a link | It gets the machine's own file of that path, if there is one. Use that for large inputs on a shared file system. |

Ignored folders have placeholders for 5,000 names in all. One that has more is treated like a folder [above the directory](../docs/files.md#what-is-shipped): the job reads the machine's
own files there and may add names, but stops if it would change, remove or rename those.
