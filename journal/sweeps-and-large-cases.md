# Sweeps, chains and cases of many files

**The problem.** Tried as a new user would, three ordinary things failed. An array of 50 small cases (2,350 files, 54 MB) took 313 s to submit, and 31 s to fetch.
A solver that was submitted `--after` its mesher never got the mesh. And a restart folder of 21,000 files was refused.

All figures are from two cores of a very busy host, with a folder as the store. `python -m benchmarks.sweeps` repeats those of the commands.

## The limits

| work | what it must do | limit | reached |
| --- | --- | --- | --- |
| Submit 100,000 files of 500 bytes | Start Python (0.4 s), list the folders (0.2), read each file twice (2 × 0.5, and 0.3 for their status), store 27 MB (0.2) | 2.1 s | 3.5 to 4.9 s |
| Submit 50 cases | Start Python, read 54 MB twice and compress it (0.3), and 50 requests that each wait for the disk (1.0) | 1.7 s | 3.5 to 4.4 s |
| Fetch them | Start Python, and a few requests for each | 0.6 s | 0.9 to 2.1 s |
| Start a job of 100,000 files | Write them twice, at the 4.2 s of `cp -a` | 8.4 s | 13 to 15 s |
| `submit` of a Python job | Two interpreters in turn: the command's, and the build's | 0.5 s | 1.15 to 1.25 s, from 1.36 to 1.46 |

## What each change gained

| change | measured on | before | after |
| --- | --- | --- | --- |
| The walk opens a *plain* file once, and keeps its path as a text | planning 15,000 files | 2.79 s | 0.23 s |
| Small files go in batches, compressed by Zstandard, and the walk's reading is the first of the two | packing them | 0.99 s | 0.15 s |
| The checksum for repeats comes from that same pass | the same | a second packing | none |
| Batches again | unpacking them | 1.43 s | 0.82 s |
| Texts in place of `Path`, and no `shutil.copy2` for small files | user time to build a tree of 100,000 | 4.6 s | 1.6 s |
| An array packs and uploads a bundle once, and the controller copies it | 50 jobs that all ship the 54 MB | 5 s a job, with the old packer | 6.6 s in all, and 1.9 GB |
| In a folder store, that copy is hard links | the same | 6.6 s | 2.7 s, and 41 MB |
| One command fetches by a pattern | 50 jobs | 31 s | 1.0 s |
| The command forks the build's tracer, and searches only for the packages that the job imports | processor time of `submit` | 1.10 s | 0.85 s |

The old walk spent 185 µs on a file, of which the kernel needs 7. It resolved the path, asked whether each folder above was a cluster's, and read the file twice for secrets.
Now a file takes those full rules only if its name, its folder or a substring of its bytes could make one of them apply.

## No cache of unchanged files

The obvious way to make a second submission quick is to remember sizes and times, and to send only what differs. We rejected it. A write through a memory map, `cp -p` and
a coarse clock all leave a changed file with its old time, and the job would then silently run the old input. Reading everything costs 1.3 s for each 100,000 files, which meets the target.
Sending only the difference would also need objects that jobs share, and so counts of references. The price is that a client on a slow link sends the whole compressed case each time.

The walk's reading counts as the first of the two that [guard against a changing file](users-files.md). If any file then differs, all are read a third time,
since otherwise the bundle might show no single moment of the folder.

## Who owns an array's bundle

| option | verdict |
| --- | --- |
| The jobs share one bundle in the store | Deleting, retention, scrubbing and the archive all assume that a job's objects lie in its own folder. |
| The client uploads the packed bytes for each job | Simple, but 1.5 GB over the user's link. |
| The controller copies the first job's (`upload_of`) | Chosen. If that job is gone or damaged, the client uploads again. In a bucket the copies are real. |

`--directory 'case{index}'` is still the better form, since each machine then unpacks one case and not fifty.

## Chains

| option | verdict |
| --- | --- |
| Machines lay the first job's files over the bundle | The first job could never be deleted. Its files would count as shipped, so a third job would need the whole chain. |
| The second job's workers copy them at its first save | A job that is queued for a day would lose its mesh to `retain_s`. |
| Send them as an [edit](steering-by-edits.md) | Edits have no removals or links, and do not come back. |
| The controller copies them when the first job completes | Chosen. The copy is a listing like a checkpoint's, so rollbacks, moves and syncs needed nothing new. |

Only the finished copy is recorded. We killed the controller during a copy of 600 MB. Its successor began again, the job's checksum was right, and three chunks stayed until the job's deletion.

Under Slurm the two jobs share a folder, and the later write wins. Here the user may have fetched the mesh and mended it before submitting the solver. To prefer either version silently
could give a wrong answer, so the job stops unless the shipped file has the contents with which the first job began, or those with which it ended. A listing keeps a digest of each changed name as it was shipped.

| Rule | Of four edits in the tests, it missed | It also stops needlessly at |
| --- | --- | --- |
| The later time wins, as we first had it | three: one with the job's own time stamp, one an hour before it, and one under its old size and time. It compares two hosts' clocks, and even true clocks miss an edit made while the first job waits in the queue. | a file that was only touched |
| Size and time must equal those of either version | two, by reading | a touched file, and a copy in another case's folder |
| Contents must equal those of either version | none | a sync of the first job half way, or of an earlier link of the chain |
| The same, and the client vouches for what its syncs wrote | not built: those notes are one user's, and a finished sync removes them | |

The needless stop names the file, and one more fetch mends it. The digest costs one reading of each shipped file that the job changes. A placeholder has no contents, and an earlier release's listing has no digest, so there equal size and time still name a version.

A sync of such a job never [adds lines to a file](runs-that-append-to-one-file.md), since the first job's sync may have brought the same lines.

## Batch arrays

We had [refused them](batch.md), since the tasks share a folder, and each would ship the others' growing output. Now whatever a process of the array prints to is a placeholder, as the command's own output was already.
Each task is a script on the user's host, so 32 run at once unless `%` says otherwise. A dependency needs no daemon: a batch holds a lock on a file, and writes its status there last.
So one that is killed outright has not succeeded.

## Wrong guesses, and what is left

- We nearly dropped repeats of submission ids from earlier releases, since their checksum is that of a zip which we no longer write. That would have reopened [a bug](bugs/upgrade-refuses-a-repeated-run.md), so `client/older_repeats.py` makes it, after a refusal only.
- Naming a store's type in the launch order made every command import NumPy, for 0.15 s. Only a profile showed it.
- A build that imports NumPy only if the job does took 1.2 s in place of 1.4, for a job that does not. We took that back: the build then lacked modules that a block has loaded, so a user's `random.py` broke only the build.
- **`submit` is still far from its former 0.35 s.** The traced build makes 2,050 calls that stop in the tracer, which turn its 0.2 s into 0.53. Trying the host takes 0.08 s more. Each member of an array of Python jobs pays both.
- An array of programs runs `ldd` and searches `/proc` for each member, which is 1.5 s of the 50 cases' time.
- A case of 500,000 files took 18 s to submit, 110 s to start and 90 s to resume, with right results. Every machine unpacks the bundle, and the tree is a second copy. That time counts against the job's stretch.
