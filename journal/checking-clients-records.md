# Checking clients' records against the manual

The simulation and the audit judge the system from inside: they believe what its processes note. A user sees only replies, output and files.
`tests/load` therefore records every request and reply of a dozen clients while parts fail, and judges that record alone.
Its two jobs are integer recurrences in which each value depends on all earlier ones of all ranks, and on a variable, a file and the input.
So a model with no product code knows every line, file and state for any iteration, and one lost or repeated step changes all that follows.

## What is promised, and what checks it

| promise | where | check |
| --- | --- | --- |
| One map; safe release; no leaked machine | architecture | Left to `audit`, which each run ends with. A breach would also change the answers. |
| The same bits, whatever the sizes, moves and crashes; spare ranks and shared cores too | architecture | Results, states, arrays, output and files equal the model's. |
| Saved work never goes back, and is of one boundary | architecture | `saved` never falls; each fetch is of one iteration between the `saved` before it and after it. |
| One loss goes back only to the fast copy | architecture | `check_losses` |
| A long notice loses no work, since the job moves or saves | scaling | `check_losses` |
| Failures of controllers, stores and the cloud roll nothing back; no job fails of them; all complete afterwards | operating | `check_status`, `check_pace`, `check_pool` |
| A key takes effect at most once; a status shows every answered request | api | Pins, limits and shares are read as registers; each key has one fate. |
| A job stops or goes on only on request, and saves first; limits hold | managing | `check_status` |
| Listings lose and repeat no job; a deleted job stays deleted and leaves nothing | api, managing | `check_lists`, `check_pool` |
| A pipe gets each line once, also across SIGHUP or SIGKILL and `attach`; the exit status is the program's | programs | `check_commands` |
| That holds across `cancel`, `down` and `resume` too, with the same files at the end | programs | `check_again`, with `--again` |
| `batch` runs a script once, which goes on after its program's own end, with the files, and after no other | batch | `check_scripts`, with `--batch` |
| A file that the user changes or adds meanwhile is not lost | files | `check_commands`, with `--meddle` |
| `fixed` and `lend=0` never share cores; a job shrinks only if it wants to, or its machine is going | scaling | `check_cores`, with `--whole` |
| A notice drains a spot machine | machines | `check_waves` |
| Files come back at every save; overwritten ones are kept; `--own` and `--folders each` come back | files | `check_commands`, `check_syncs` |
| A change elsewhere stops the job first; `--unsaved` may only repeat lines | files | `check_commands` |
| Edits are durable, applied once and in order, and at the same iteration after a rollback | files | `check_edits` |
| A shipped environment needs no original | programs | The original is removed after the submission. |
| Jobs share a stored environment, which goes with the last of them | programs | `check_environments`, with `--alike`, in a folder store |
| Only preemptible jobs are preempted; `--after`; quotas; arrays | managing | `check_queue` |
| Tokens, roles and shares | security | `check_people` |
| The bill is the cloud's, in all and by market | scaling | `check_pool` |

Not checked here: lateness and savings, thrash, the order of the queue, which offers are bought, money, the rules of shipping,
`--files-from`, arrays and dependencies of `batch`, full or damaged stores, isolation, backups, upgrades, and every provider but the simulated one.
Links to machines can be cut only by the simulated cloud, and one host cannot drop unsynced writes.

## Choices

- **Edits do not enter the answer.** A program gets an edit earlier in its run after a rollback, so no model could know its result. The jobs print what they find.
  Replacing a file twice looks the same as once, so rank 0 removes one file of each edit, and a second delivery prints it again.
- **Bounds on time are wide,** since the host may be busy. They catch a job that stands still, and say nothing of the manual's figures.
- **A new workload is off by default, and then takes no draw.** A seed that has failed keeps its meaning, so a fix can be tried on it.
- **A checker that cannot fail is worth nothing.** `spoil` changes one event of a sound record in 29 ways, and a test keeps a record for that.

## What it found

Ten runs of 100 to 260 s on three or four busy cores, six embedded and four replicated, had every group of faults between them: 244 jobs, 21,643 requests and 267 faults.
None showed a broken promise. Three alarms were the checker's own:

- A pinned job gave up a worker whose machine was preempted, and a new leader's status hid the reason. The check now uses the reason before.
- A failed program leaves a list in `.ebbtide-kept`, by which it knows its own later files when it is resumed.
- A user's job runs as `nobody` on a cluster of root's, and could not write the `--unsaved` folder that the load had made.

Later runs, with the checks of scripts, resumes and environments, and the small cases that were cut from them, found six faults of the product. None changed a saved answer.

| fault | how it showed |
| --- | --- |
| [Unsaved lines reached a file](bugs/output-is-newer-than-the-files.md) | After a crash and a `cancel`, the output had 86 lines and the job's file 48. `resume` and `attach` then doubled 38. |
| `attach` exited with 1 if no controller answered | That is the status of a failed job. It now gives 75. |
| `batch` stopped the script when a program failed, for all but the operator | The launcher looked the job up under the operator's id. |
| A rank ran on after its helper was killed | In `cat \| solver`, the solver took the kill for the end of its input, and wrote wrong lines to an `--unsaved` file: 4 in a small case, and 178 while no controller led. |
| A failed program that was resumed at once gave its own status without its files | The resume came 20 ms after the failure, and a script went on with no results. It now gives 74. |
| A refused submission left its environment in the store | It met `down` after its upload. No job named the pack, so nothing deleted it. |

The first had hidden behind the checker. Its check skipped every job that was ever resumed, and the load resumes all jobs at its end. It now skips only those that were resumed before the command exited.

Two more alarms were the checker's own:

- An `attach` that starts once `down` has stopped the controllers cannot be told of that, and waits for the next `up`. It must exit within 6 s of its first answer. One that began under a leader keeps the old bound.
- A repeated request gets 403 if a share has taken the user's right meanwhile. The check now asks for such a share, where for some requests any share had been an excuse.

Some checks are seldom reached, so read the counts of `check -v`. A rollback to a fast copy needs few, single faults, as with `--faults machines --gap 50 --heavy 0.6`.
Coded copies need `--slots 1 --quota 24 --heavy-workers 9`.
The checks of a notice need waves alone, as with `--faults waves --gap 25 --steer 0.3`.

## The final runs

Each ran once on 9f67c8e7, on four cores, beside two campaigns.

| seed | what it stresses | jobs | requests | faults | broken checks |
| --- | --- | --- | --- | --- | --- |
| 11 | Two controllers, blackouts and `down` | 33 | 3,466 | 48 | 0 of 138 |
| 12 | Replicated stores, old and empty disks, cuts | 19 | 2,132 | 52 | 0 of 130 |
| 21 | `batch`, resumes, the user's edits, shared environments | 36 | 3,928 | 37 | 0 of 148 |
| 37 | Waves of spot notices alone | 26 | 2,970 | 2 | 0 of 140 |

The last had only two waves, which gave five cases of a notice that must drain a machine. No run made a fast copy that would outlast several machines.
