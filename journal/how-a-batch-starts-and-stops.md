# How a batch starts and stops

**The problem.** Independent testers (models) gave `batch` the scripts that they would give to `sbatch`, and found some thirty faults. Most ended with status 0 and a plausible, wrong file. They had three roots.
`batch` opened files at the submission, stopped a script by one signal, and found launchers by shell functions. Slurm spools the text, opens files at the start, refuses steps after a cancel, and ends with SIGKILL.
No test had compared the two, and `tests/cli/test_like_slurm.py` now does.

## Starting

The submission hands the script's text to the supervisor, and leaves nothing in the user's folders. Even the copy that `$0` names is made only when a task starts, since the batch before it may clear the folder.

| Where the script's folder can take no copy | Verdict |
| --- | --- |
| Run a copy in a spool folder, as Slurm does | It breaks `cd ${0%/*}`, with which OpenFOAM's scripts begin. Kept for a script that has changed. |
| Run the script itself | It ran later edits. |
| Run it if it is unchanged, and stop the batch by name if it is then written to | Chosen. The supervisor looks ten times a second, so a shell may read an edit before it does. |

An array's leader opens each task's files before it forks that task. If each emptied a common file itself, a slow first task would wipe out a quick second one's lines.

## Stopping

A launcher asks the supervisor on a socket before it submits, and before it returns. The answer carries `--time` and `--workers`, and a descriptor of the batch's error file. A stopped batch answers nobody.
Then the jobs save and deliver, their filters finish, the script is signalled, and SIGKILL follows after 30 s. There is no limit on the save, since a plain cancel waits for as long as that advances.

| Question | What lost | What was chosen |
| --- | --- | --- |
| Which signal, when Ebbtide stops a script? | SIGTERM and then SIGKILL, as the testers proposed. After a trap a shell goes on, and 30 s is enough for `cp half published`. SIGKILL at once would skip the trap that copies a scratch folder home. | SIGVTALRM, to the script and all that wait for a launcher. Nobody traps it, and bash still runs its trap for `EXIT`. `make` gets SIGTERM, or it would keep a half-made target. |
| One process for a launcher, or two? | With one, a crash or a kill for lack of memory returns to the script before anybody knows. | A small front holds the script, and a child runs the job. |
| How is the child told to cancel? | By passing signals on. `timeout` signals its command and then its group, and a script may repeat its `kill`; `run` takes a second signal for giving up. | It has a session of its own, and watches a pipe and its socket. Whichever closes first, it cancels once. |
| Which filters are waited for? | Any process that reads a pipe, for 5 s. That is too short for `sort`, and lets `cat list \| while read` go on. | Those on the way of a job's output, while their input has unread bytes or has ended. The filter of a whole loop sees that end only when the loop is gone, so filters are signalled last. |
| May the script run while jobs in its background save? | Freezing all its processes would hang a driver that reads a job's output. | Only the script's own process is frozen, unless it holds something that a job's output may wait on. |
| Does a signal to a launcher stop the script? | Always: that breaks `timeout srun` and `kill $!`. Never: a hangup let a script publish unfinished files. | Only if the sender is known to be outside the script. |

## Finding the launchers

| Option | Verdict |
| --- | --- |
| Shell functions | No other program sees them, `$!` is a subshell, and they have to be written into the script. |
| Keeping the wrappers first on `PATH` | It cannot be done from outside a shell. |
| Watching for real launchers among the script's processes | It races, and stops scripts that can be run rightly. |
| A preloaded library that decides at `exec`, by `argv[0]` | Chosen. |

Four things were needed besides. A shell that finds no `srun` never calls `exec`, so the library makes each launcher seem to be in `/usr/bin`. A module's `LD_LIBRARY_PATH` could keep the launcher's Python from starting, which a script would take
for its solver's failure, so the loader's variables travel as arguments. A static caller loads no library, so a real launcher that finds itself started by its bare name gives way. And the library must not reach what is no part of the script:
it leaves containers and `sbatch` by their names, and Ebbtide's own commands switch it off. A first version dropped it only when it saw `ebbtide` start, which missed `python -m ebbtide up` and a workflow's own shell.

AddressSanitizer refuses to start behind a preloaded library. Setting `ASAN_OPTIONS` fails once a script sets that itself, so the library supplies `__asan_default_options`.

## Cost

Three runs each, on four CPUs of a host of 32 whose load was about 40, with the simulated cloud:

| | 0.6.0 | now |
| --- | --- | --- |
| 1,000 commands in a script | 0.99, 1.06, 1.13 s | 1.01, 1.18, 1.26 s |
| `batch --wait` of an empty script | 0.32, 0.37, 0.57 s | 0.42, 0.50, 0.56 s |
| Three steps of `srun true` | 5.2, 5.3, 7.4 s | 4.6, 4.6, 4.6 s |

So the library costs about 0.1 ms for each command. The steps' difference is within the host's noise, and other work had changed too.
