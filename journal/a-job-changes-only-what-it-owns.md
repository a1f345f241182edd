# A job changes only what it owns

**The problem.** Two parts of `directory/` inferred what a job meant. [Private mode](private-directories.md) gave each rank a directory, and studied every lookup,
listing, lock and length to notice when one rank needed another's file. [The undo of outside files](writes-elsewhere.md) tried to tell the job's bytes from a
stranger's, on hosts that may pause or vanish. Between them they had 15 of the 33 known ways to a wrong answer or a loss. Patching did not converge: over four
releases of fixes that count went 24, 29, 27 and 33, while the source grew by 11,600 lines. Each new bug was a pair of programs that make the same calls and mean opposite things.

## The rules

1. **Nothing guesses whether ranks share files.** They have one directory, in the shared folder. With `--folders each` they have one each. With neither, several
   ranks get read-only copies, since ranks that can change nothing cannot miss each other's changes. A lone rank needs no option.
2. **Writes are confined** to the directory, `--own` folders, `TMPDIR`, `/dev/shm` and unsaved paths. Any other change stops the job beforehand, and the error gives
   the command that continues it. The tracer decides, and Landlock backs it up.

The job's own tree keeps its undo journal, and each attempt still gets a new tree. So a paused host can write only into a tree that nobody reads any longer.

## Options that lost

The figures are from one busy host, and from a trial of these rules on the previous release.

| option | why it lost |
| --- | --- |
| Supply a shared file system: SeaweedFS | Two mounts with default options corrupted interleaved writes, ignored `flock`, and gave 168 winners for 100 `mkdir`s. |
| Supply JuiceFS | It passed those, but lost 200 of 400 concurrent appends. A new file took 71 ms under our journal, against 5 ms bare. |
| Write our own file server | It would have to move and recover too. This was only reasoned. |
| Compare the tree at each boundary, with no journal | Ranks stand still meanwhile: 0.5 to 1.7 s for a growing 5 GB file, and 0.05 s for 10,000 files, or 8.6 s on JuiceFS. The journal's pause is 1 to 4 ms. Comparing also missed a store into a map. |
| Run in the user's own folder | A rollback must again tell the job's bytes from others', and paused hosts still write there. That is the old list of bugs. Reasoned. |
| Read-only mounts | A later mount, as by an automounter, was writable. They also need namespaces. |
| Landlock alone | It let `chmod`, `touch` and the tracer's own renames through. It only makes a call fail, and `echo x >> log \|\| true` then completes with a line missing. Before Linux 5.19 it forbids every rename between folders. |
| Leave writes untraced | It cut the slowdown of OpenFOAM, writing every second step, from 23-55% to 5-21%. But it would hide a full disk. |

In that trial OpenFOAM, LAMMPS with MPI-IO, GROMACS and CP2K each lost a worker and matched plain runs, apart from files that record times. Of 157 jobs of the corpus, 102
were right, 54 stopped by name, one lacked a package and none differed. Fifty of the stops were outside writes, and the other four passed with `--folders one`.

## What the trial got wrong

| first guess | what happened | the rule now |
| --- | --- | --- |
| Refuse any open for writing. | Fortran and SQLite open their inputs so. | They get the file read-only, and the first write stops the job. |
| That is enough. | SQLite takes a write lock before it writes. The lock failed on the read-only descriptor, and a job that catches the error goes on without its row. | A write lock stops the job too. |
| Nothing else can tell. | C's `fdopen` checks the descriptor's mode, and fails. | An open only to write stops the job at once. Any other descriptor is marked, and reports the mode that was asked for. |
| Only the code for outside files used their journal. | It also noticed when records from a backup give out an attempt's number again, and an old fault test then ran in the stale tree. | Each worker holds a lock on its attempt's folder, and a founder trusts a tree that it has not built only while another does. |
| The lease's marks in the store can go with it. | After a loss of the records they keep attempts' numbers from recurring. | Workers still write them. |
| The questions about clashes can go with no trace. | They also showed which workers were silent, so a stall's report now waited 10 s more for the stuck worker's output. | Probes count as those questions did. |
| Equal files of several ranks are copies. | Equal parts of a tally are not. | A file that was appended to is always fetched. |
| A Python job stops whenever two blocks write one name. | That stops every job with a common log, and one that only opens an input with `r+`. An append means the same in both kinds of directory, so long as nothing empties the file. | It stops when a block overwrites, replaces or removes a file that several have written. |
| Landlock can be given each unsaved path. | It knows no name that does not exist yet, so the tracer allowed what the kernel then refused. | It gets the nearest folder above. So it backs the tracer up only outside those folders, which by default include `/tmp`. |
| Every outside change should stop the job. | A child Python that ignores `PYTHONDONTWRITEBYTECODE` caches bytecode beside installed modules. | That one fails as on a read-only install, which Python is built to ignore. |

The controller refuses an unsaved path that overlaps the cluster's folders. It cannot know each machine's, nor its links, so the tracer also keeps those closed whatever the list says.

## Untraced ranks are not confined

A job on a cluster now runs so only if [it says that it may](bugs/untraced-job-reads-the-users-files.md).

Landlock could confine them, but only by errors that a script may ignore. They are never saved or rolled back either: a crash fails the job. So each change happens once, as under `mpiexec`, and
confining them would add a way to a wrong answer and remove none. The same holds for `ebbtide.run`. Its answer is that of `--folders one`, which a cluster gives too unless it stops by name.

## Jobs of earlier releases

A checkpoint's trees become one, unless ranks hold unlike versions of a name, which asks for `--folders`. A job that had changed outside files stops until they are unsaved. If the store's notices or the disk show
changes after its checkpoint, the error says that they were still to be undone, and the removed files can still be fetched. Keeping the undo for those jobs alone would have kept 1,900 lines and their bugs.

## Costs

- A job that writes needs a shared folder or `--folders each`, and one that writes elsewhere needs an option.
- With `each`, every rank gets a whole copy of the shipped files. Only read-only directories share a machine's copy of a large one, since to part from it at the first write missed open descriptors.
- A rank that expects another's file in `/dev/shm` or `TMPDIR` now misses it, as on separate hosts, where a guard stopped some such jobs and some right ones.
- An unsaved path may get doubled or late writes, by its owner's choice.

The tracer's costs stay about as they were, apart from lookups. These are medians within a Python job of two blocks on a busy host, and each is the worst of three runs:

| | before, in private mode | now, in one directory |
| --- | --- | --- |
| a write of one line | 194 µs | 190 µs |
| a write of 1 MiB | 0.55 ms | 0.54 ms |
| a new file | 3.4 ms | 3.2 ms |
| opening and reading a small file | 266 µs | 253 µs |
| looking for a missing name | 915 µs | 103 µs |
| a whole step that appends to a common log and meets at a barrier (mean) | 4.1 ms | 4.8 ms |

In the trial the journal slowed LAMMPS by 5%, and OpenFOAM by 10%.

**Not measured:** the journal on NFS or Lustre, which is the main risk. The kernel of the test host has no client for either. GlusterFS and MooseFS [were tried later](files-on-a-network-file-system.md), and lost output.
