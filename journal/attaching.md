# A job outlives its terminal

A trial as a new user closed the terminal of an OpenFOAM run. SIGHUP cancelled the job, as it ends `mpiexec`. After `resume`, `wait` brought no
files back, and the solver's log kept 141 of 479 steps. Jobs of `sbatch` survive their terminal, and a run of days must.

So a hangup detaches, and `ebbtide attach` is the second half of `run`: the same loop, with the same sync and exit status. Ctrl-C and SIGTERM still cancel, since a script
that is killed on purpose should not go on being billed. A terminal that fails with `EIO` counts as a hangup, since a disowned command gets no signal. A closed pipe still cancels, as for `| head`.

## Where the output goes on

Each rank's stream has offsets, which are rolled back with the rank. So a position is an attempt and an offset for each stream. The log is read from its start, and the splicer leaves out what lies before the position.

| position | why not |
| --- | --- |
| The length of the output file | Other things write there, the next command may append to another file, and a pipe has no length. |
| A count of lines | After a failure and `resume`, the job prints again from its last save. Skipping as many lines as the error had would drop real ones. |
| An offset alone | A later attempt may print other bytes there, such as timings, and the cut would fall in mid-line. |

With the attempt, a later one that begins below the position is known to be a repeat. It is printed, and marked as it is on a terminal that stays attached. A file or pipe gets only
saved lines, so it sees this only after a failed job is resumed.

## Not a line twice, even after SIGKILL

Writing a line and recording that are two steps. The gap is not as small as it looks: a write to a full pipe blocks half done, and a reader that kills the command on seeing a line does so just then.

| way | outcome |
| --- | --- |
| Record after the write | Doubles up to one entry, which may be 1 MiB. |
| Record before it | Loses as much. |
| Record before it, and look at the file afterwards | Exact for regular files only. |
| `sendfile`, with its offset in a mapped record | One step, but by its manual it refuses a descriptor that appends, as `>> log` does. Not tried. |
| **A writer process in a session of its own** | It finishes the write and the record, and then sees its socket close. One way for files, pipes and terminals. |

The writer holds the record's lock, so `attach` waits for it. Only killing the writer itself between its two calls, as when a whole control group or the computer goes, could double an entry. For a regular file it now [looks afterwards too](bugs/delivered-files-are-not-on-the-disk.md).
The test kills the command's process group four times in the middle of its output, with a rollback between, and counts each rank's lines.

## Where the records are

In the user's state folder, by the job's id and time of submission. On the controller they would cost a request for each write, and a second person's `attach` would take the first one's lines.
In the job's directory they would either litter it for good, or be gone when the job completes; and then a needless `attach >> log` would double the whole log.
A repeated `run --submission-id` begins again from the start, since its shell has just emptied the file.

## The remark on libraries

`run` named every library of a program that is not shipped. For OpenFOAM that was over 1.5 KB, on standard error, which its scripts send to the solver's log. Beyond three, it now gives their number and their common folder.
