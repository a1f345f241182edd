# Slurm as a provider

A platform team that tried 0.5.0 named the lack of Slurm among the gaps that block adoption. The figures here are from Slurm 22.05.8, with its
daemons and several slurmd on two cores of one host. What is said of Slurm's behaviour is from that version's manual pages and source.

## What a machine is

| option | outcome |
| --- | --- |
| One allocation of many nodes, with an agent on each | All nodes come together, which suits a start. But they also end together, and the ledger releases machines one by one. |
| One `sbatch` for each machine | 300 machines are 300 calls, and a launch can be half done. |
| **One job array for each launch** | Chosen. Slurm takes it whole or not at all, and each task starts and ends by itself. A launch of 1 or of 1,000 took 0.04 to 0.05 s, a listing 0.01 to 0.02 s, and ending them all 0.02 to 0.03 s (three runs each). |

A single machine is a plain job, so a site that bans arrays still works: the ledger halves a refused launch until it is one.
We call the commands, and not slurmrestd, which an operator would have to run, or libslurm, which must match the site's version.

## A lost reply

`sbatch` has no token, and exits with 1 both when it is refused and when it times out.

| option | outcome |
| --- | --- |
| Look for the job's name before a retry | Our first plan. It misses a request that still waits in a busy slurmctld, and two leaders that both look before either submits. |
| Let a duplicate see its twin, and exit | The duplicate is still allocated, and charged. |
| `--dependency=singleton` | It would run an array's tasks one at a time, and the twin would start when the first ended. |
| **Submit held, list, and release only the token's oldest request** | Chosen. It takes four calls, not one. A held twin never runs, and is listed as an orphan after a minute. |

The same listing sorts errors without reading their words. If it fails, the launch is in doubt. If it lacks the job, the launch was refused, and it is safe
to say so even if the request arrives later, since nobody will release it. A refusal is the operator's to mend only if it was of one machine while we held none.

## The queue

Treating a wait as a long boot would bill it, cancel it after two minutes and back off. Hiding it inside the provider as "no capacity" would leave the
ledger with no record of a request that may start at any moment. So `queued` is a state of the ledger. Three things were not obvious:

- An agent usually reports before a listing shows that its job has started. The machine is billed from that report, and the next listing moves the start back.
- A job whose `setup` fails starts and ends between two listings, and so looks like a cancelled request. It would have been submitted again for ever. The
  provider now gives a reason only for jobs that had a node, and those count as failed boots: at most 12 submissions in ten minutes for 4 machines.
- Booting machines are all kept while any job waits, since any may come first. With that rule, a cancelled job of 100 machines would have left them queued for
  the sake of a job of one. Requests beyond the waiting cores go after 10 s, newest first.

Policies are told the longest of the last eight waits as part of a boot. Otherwise they would give back cores that take hours to regain. Its effect on a bill is not measured.

## Notices

| option | outcome |
| --- | --- |
| `sbatch --signal` | It comes up to 60 s early, does not say how long is left, and comes at a preemption only if the site has set `preempt_send_user_signal`. |
| Catch SIGTERM in the batch script | Our first guess, and wrong. At the start of a grace time only a job's *steps* get it. The script gets it when the time is over. |
| Run the agent as a step | The signal is meant for the step's processes, and the ranks would be among them. |
| Poll `squeue` from each node | 1,000 nodes that ask every 10 s are 100 calls a second. |
| **An idle step as a sentinel, and the job's end time** | Chosen. The node asks when the sentinel starts, and when it dies. A time limit and a grace time both show as the end time. It also asks every 5 minutes, and just before a notice. |

A notice may last half an hour, to cover a replacement's wait. The allocator took every notice for two minutes, and would have given workers up after 90 s.
Agents now report the time that is left, and a second, shorter notice replaces the first.

## Load on slurmctld

The ledger and the reaper ask three times in 3 s between them. The provider answers from its last listing, and asks again after 2 s following a change of its own,
then at doubling gaps up to 30 s. A quiet cluster runs `squeue` 4 times a minute, not 60, and so does one whose slurmctld is down. `squeue --user` makes slurmctld send one user's
jobs, where `--name` would fetch the whole site's. `scancel` with any filter fetches them all too, so it gets plain ids, from a fresh listing. Launches beyond a burst of
five are merged into one every 10 s.

## Credentials and marks

`scontrol write batch_script` shows a script to its owner and to operators, and Slurm stores a job's environment. So the launch's credential is a file in a shared folder, which
only the user can read. A machine's mark that it has booted is a file there too, where a comment on the job would cost a call and could clash with a site's use of comments.
If the folder cannot be read, the reaper spares every running machine.

## What trying it showed

- Slurm joins a relative `--output` to the working directory before it expands `%`. With `%j` in the folder's name, no machine started. The path is now escaped whole.
- Slurm reads `time = "4:00"` as four minutes, and `memory = 64` as megabytes. Both forms are now refused.
- With a mistyped partition, `ebbtide run` waited in silence. It now says why a job is queued, and `up` tries `sbatch --test-only`.
- With the controller killed, three idle machines powered off after 90 s, and two queued ones took their nodes just before the reaper's 100 s. It now withdraws them after 60 s.
- A suspended job that is cancelled gets only SIGKILL, and left its files on the node. The next machine there removes them.
- Under a time limit of 2 minutes, a program of 3 minutes went through three pairs of allocations, with no rollback. Another, which stops early on SIGTERM, had three machines
  cancelled and one suspended, and slurmctld paused for 50 s. It rolled back four times. Both gave `mpiexec`'s answer (one run each).
- With `task/affinity`, two machines on one node kept every process on the one CPU that each was given. LAMMPS on Open MPI lost one of them, and wrote `mpiexec`'s files.
- `squeue` lists nothing and exits with 0 if it cannot look its user up. An outage of LDAP would have looked like the end of every machine, so an empty listing is checked.
- On busy cores, `squeue` sometimes exited before its empty input was written, and uvloop raised an error that ended the machine. Commands now read a file in memory.
- A pending task of an array that is cancelled leaves no record, even for `squeue --states=all`.

## A second version

The same tests against Slurm 26.11.2, built from source, found two bugs that 22.05 could not show:

- It prints `OverSubscribe=NO` for every job, where 22.05 does so only for an exclusive one. A machine on a shared node would have counted as dedicated. That now also needs `exclusive = true`.
- It was not installed in `/usr/bin`, and the batch script's login shell reset `PATH`. The node ran the wrong `squeue`, got no notice, and said so only in its log. Nodes now
  prefer the controller's folder of commands, and a failing `squeue` is a warning of the cluster.

It also words the refusal of an array differently, which would have broken a provider that read errors.

## As built for 0.6.0: what happens when

| Event | Outcome |
| --- | --- |
| A request waits in the queue | The machine is `queued`: not billed, and not timed as a boot. A job that wants to grow runs on at its size. Policies count the last eight waits as part of a boot, so with a long queue they give back fewer cores. |
| A request is no longer needed | It is withdrawn after 10 s. The oldest requests keep their places. |
| A time limit comes near | A replacement is asked for, if the quota has room, and jobs move to it with no rollback. If it has not come 30 s before the end, they shrink, or else go back to their last checkpoints and wait. |
| Slurm preempts a machine | The same, within the partition's or QOS's `GraceTime`. With none, or with suspension, it is a lost node. |
| A node keeps failing a job | Its machine is replaced. For an hour, requests leave that node out while enough others are free. |
| A node dies, or you `scancel` a machine | Its jobs roll back to their last checkpoints. `ebbtide drain MACHINE` gives one back with no rollback. |
| A machine does not boot | `status` shows the last line of its log, such as a failed command of `setup` or an unreachable controller. |
| Slurm refuses a request | Half as many machines are asked for, down to one. `status` then shows Slurm's words. |
| `sbatch` gets no reply | No second allocation is made. Each request is submitted held, and only one of a launch's requests is ever released. |
| slurmctld is down | Jobs run on, and no machine counts as lost. A machine that is released ends its own job. |
| No controller runs | Machines [end themselves](../docs/machines.md#how-machines-end) once they serve no job, and the reaper withdraws queued ones after 60 s. With no reaper either, a request that starts ends within 2 minutes. |

Ebbtide lists and cancels only your own jobs whose names begin with the cluster's, such as `ebbtide-1f2e3d4c5b6a:`. No credential is in a job's script,
arguments or environment. The nodes get the environment of the shell that ran `up`, less Slurm's variables and any that look like credentials.
