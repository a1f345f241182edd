# Runs that append to one file

**The problem.** A Slurm script often starts its cases at once, as `srun -n 1 ./case $n &`, and each case appends a line to one table. Each job has its own copy of the folder, so a sync that
replaces the table moves the others' lines to `.ebbtide-kept`, and the script goes on to use it and ends with 0.

| Option | |
| --- | --- |
| Stop whenever two runs have changed one name | Two LAMMPS runs both write `log.lammps`, and are right. |
| Stop only if the job has appended | Python's `logging` appends, so right runs with one log would fail, and Snakemake would delete their results. |
| Join two versions that begin alike | A new file begins like any other, so two `log.lammps` would be joined too. That is a guess. |
| Add the job's lines only at a clash, if it has used `O_APPEND` | 0.6.0 did that. Testers found [ten ways](bugs/runs-lose-each-others-rows.md) to lose or double rows, since the first run still owned the whole file. |
| **A job that only appends owns ranges of the file, and never the file** | Chosen. |

## What the job did

A listing gives each file a `History`, from the journal's records. It survives saves, moves and rollbacks.

| The job | The file is | If it has changed here too |
| --- | --- | --- |
| has emptied, removed, replaced or copied it, or written anywhere but at its end | rewritten | The job's version takes the name, as under `mpiexec`. A remark says so. It is a clash if the job [began a missing file and then appended](bugs/header-if-missing-replaces-a-table.md). |
| has written only at its end, by `O_APPEND` or by a seek past contents that it was given | appended | Its bytes are added. If the start differs, or its earlier bytes have been edited, that is a clash. |
| has filled a new or empty file with neither `O_TRUNC` nor `O_APPEND` | filled | A clash. |

The last row is GNU Fortran's, which opens and writes a new file alike with and without `position='append'`. Joining would splice two runs' ordinary outputs, and replacing would lose a row. So both versions are kept and named,
and the command exits with 74, even if they are equal. A table that has a first line before the runs begin is joined.

A call that finds no file counts too, since `rm -f log` would have met another run's. That is forgotten at the next save if no file has the name by then. The other's lines then stay, as if they had come after the `rm`, which nothing rules out for runs that overlap.

## The ledger

One ledger for each file lists the ranges, each with its job, place, length and CRC. It lies in `.ebbtide-notes`: that of the job's folder, or for a file outside it, the one beside the file, where the runs of other folders find it.
Syncs take turns by `flock` on the file itself, and write with `O_APPEND`, since a script's `>>` takes no lock. While a job runs, its lines come at once only if the file has nobody else's. Otherwise they wait for its stop, and so stay together.

- **A repeated fetch** finds its ranges intact, and adds nothing. Contents prove nothing, so two runs may add the same line.
- **A rollback** cuts out the job's ranges. What follows them moves up, within the same file.
- **A chain.** An entry that `--files-from` hands on says where each earlier job's bytes end. Whichever job's sync comes first brings them, in the name of the job that wrote them.
- **A kill or a power cut.** A range is on the disk in the ledger before it is written. A cut first reorders the file's end from a copy, and then truncates it. Any job's sync can repeat either step.
- **No notes.** If one version begins with the other, the shorter counts as delivered. Anything else is a clash.

A sync takes no lock that its own caller holds, as in `flock table ebbtide run`. [Two windows with a script's own `>>` remain open](bugs/ledger-misses-other-writers.md).

## What the drawn test found

Up to four jobs with real journals, and a user, append lines, in half of the seeds drawn from only two. Jobs go back and are fetched. Syncs die before a drawn call, and each file may then lose what was not flushed.
The first version failed 16 seeds of 60.

- We cut back only to the first byte that differed, to spare a long log its fetch. `line 0` and `line 5` then left `line ` before the others' rows, and `5` after them. A cut now goes back to the start of the range, unless the file is a long log of the job's alone.
- A job that was shipped with another's failed row no longer began as the table did, once that row had gone. The ledger now has the places and times of its cuts.
- A range beyond the file's end was forgotten before the truncation was on the disk, and a power cut brought its bytes back with no owner.
- After a clash the notes said that the ledger had the job's ranges before it had. A kill in between doubled them.

**Cost.** A journal gets one more link for each name that is emptied, removed or renamed in an interval. Each appended file costs a sync two flushes, and its ledger stays for 90 days. [The times](syncing.md#the-folder-keeps-its-notes-and-both-are-on-the-disk) are with those of the other changes.
A job still does not see what another appends while both run.
