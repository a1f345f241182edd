# Checking shared cores, block variables and stored files

An independent check of what 0.4.0 added to 4697f7e. Everything ran on six cores of one host, which other tests used too.
The campaigns use sleep for compute.

## What is promised, and what checks it

The six old promises stand, with the checks in [the audit](../docs/simulating.md#the-audit). These are new:

| promise | checked by |
| --- | --- |
| A block's variables move and are saved with it. | The campaign's `rank` and `Lender` jobs, against one process; `tests/ranks` |
| Blocks compute only on a core, and never more than a machine has. | The audit's `on-a-core` and `cores-fit` |
| A dead or stopped holder loses its core. A suspended worker is continued, and is not taken for stopped. | `--sharing` campaign; `tests/cores` |
| Suspended workers end with their agent, and a restarted agent has every core. | `--sharing` campaign (the kill); `tests/cores` (the restart, since a simulated machine ends with its agent) |
| A claim is not cut unasked, fits its machines, and outlasts a takeover. | `keeps-claim`; the simulation with `--sharing`; the campaign's takeovers at a change of claim |
| A job's files are stored when their worker ends in good order. | `--sharing` campaign |
| No log line is doubled; `down` and `restart` lose none. | `--sharing` campaign; only `tests/live/test_logs.py` and `tests/control/test_logs.py` for the second half |
| A completed job never runs again. | The audit's `reopened`; the simulation's judge |

## Neither tool reached the new code

None of 300 seeds of the simulation gave any job a claim: its jobs end before `adaptive` has measured them. So the judge's new
rules had never been tried. In its first minute the default campaign made 82 assignments, none with a claim, and suspended no
worker: its clients pin their jobs. Both now have a `--sharing` mode. Their default workloads and seeds are unchanged.

## What it found

| symptom | found by | cause | fix |
| --- | --- | --- | --- |
| A job's digest differed from that of `ebbtide.run`. | Campaign, seed 7089 | The cluster was right. Calls of `run` in several threads swapped each other's modules and generators. Ten such calls gave ten digests. | 941185c had already made them take turns. It now has a test. |
| With that lock, BLAS could still run on many threads, which changes bits. | That test | The limit was set outside the lock, so the first run to end lifted it for the next. | The lock is taken first. |
| A resumed job that shares never started. | Simulation, `--sharing`, 1211566 | Its claim fitted two machines, but its workers' shares did not divide among them. The pool took the empty machines for room, and launched none. | It starts with a smaller claim, which then rises. A waiting job counts the fractions that it cannot use. |
| More whole cores were on record than a machine has. | Simulation, `--sharing`, 1100154, 1210183, 1210611 and others | A pass gave away cores that a job freed by beginning to share, and a commit in several steps recorded the taker first. | Cuts, and the change to sharing, are sealed before the grants. |
| After three kills a healthy machine was barred (`test_row_09`). | A busy host | A job's first broken term did not wait for the agent. If the links closed first, no seat was lost, and every machine was suspected. Each checkpoint makes the next break a first one again. | Every roll call waits for a cause. A reset link or a stall now costs up to 0.5 s more. |
| A suspended worker stayed stopped if its neighbour died while handing it a core. | Reading, and then a test | It had left the queue, and the agent spares suspended workers. | 4fe420d fixed it meanwhile, by the order of writes. It now has a test and a mutant. |

A wrong guess: for the first of these we suspected a stale copy of the job's module, until the diff showed that the lock was newer than the run.

Left as they are, since they cost only time:

- Claims can exceed a machine's cores for a while: a claim rises into cores whose leavers have not yet gone, it stays raised if the
  move that made room is declined, and a leader may die between two steps of a commit. The next passes spread the jobs again.
- A job that asks for fewer workers can lose more of its claim than it asked to (1100164: it had 2.47 cores, wanted 3.89 and got 1.97).
  `keeps-claim` states that exception, but policies.md's "a claim that has been granted is guaranteed" does not.
- `keeps-claim` believes the controller about what a job had and wanted.

## Every run

| campaign, with `--faults 300` unless stated | code | faults | in mid-handoff | jobs checked | verdict |
| --- | --- | --- | --- | --- | --- |
| `--seed 7089` | f2e084b | 301 | 169 | 29 | **failed**: the wrong reference above |
| `--sharing --seed 24322` | 55ef570, and the roll call's fix | 301 | 135 | 26 | **failed**: 138 were needed in mid-handoff; nothing was wrong |
| `--seed 30830` | 275bb7f, and the first fixes | 301 | 173 | 37 | clean |
| `--sharing --seed 19523` | all fixes | 301 | 140 | 30 | **failed**: 143 were needed in mid-handoff; nothing was wrong |
| `--large --seed 18898 --faults 250 --jobs 4 --gap 1.5` | all fixes | 250 | 136 | 15 | clean |
| `--sharing --seed 27878` | b07f057 | 301 | 152 | 28 | **failed**: a checkpoint was not adopted, as below |
| `--sharing --seed 26652` | the new aim, and that fix | 300 | 168 | 37 | clean |
| `--seed 29623` | a55c3e0 | 301 | 206 | 29 | clean |
| `--large --seed 25015 --faults 250 --jobs 4 --gap 1.5` | a55c3e0 | 251 | 175 | 15 | clean |

Seeds 19707 and 20535 were started from a tree in mid-rebase. The first did not start. The second could build no job, and was stopped
after 400 s, for which it shared the cores with 19523.

The first two `--sharing` runs had 22 and 25 jobs that shared cores, 104 and 89 changes of claim, 145 and 133 moves or resizes on shared
cores, 67 and 54 terms that began on them, and 592 and 390 cores taken in mid-block. They dealt 25 and 15 aimed blows, of all seven kinds,
and found 4,077 and 3,274 lines in stored files. Both fell just short of the rule that half of the faults strike in mid-handoff.

### Why the blows missed

We had blamed the jobs, which hand off less often when nobody pins them. The history of seed 27878 showed that the aim was off:

| blows aimed at a handoff | 27878, by the controller's report | 26652, mostly by the coordinator's lines |
| --- | --- | --- |
| inside it | 152 | 168 |
| before its first order | 38 | 8 |
| after it had ended, mostly by another lane's blow | 31 | 8 |
| inside, as a part of all faults that count | 54% | 62% |

The controller says "preparing" once a handoff is asked for. The audit counts from the first order, which waits for the newcomers and
for a boundary, and a sharing job's iterations are about ten times as long as the others'. One report also wakes every lane, so the
second blow often finds the term broken. Three in four aimed blows now wait for the coordinator's line, and read the seats anew, so they
can strike newcomers that had no process before. The rest keep the old aim, since the moments before and after are worth striking too.
The rule, the audit's count and the jobs' timing are unchanged.

### A finished job went back four iterations

In seed 27878 a job stored its final states with no controller, and its result 0.3 s later. Its coordinator's machine was preempted 0.4 s
after that, and neither had been announced. An offer waits two beats for a controller, and a final checkpoint displaced the offer and
began that wait again. It cost only time. Now a final checkpoint that follows an unrecorded one is announced at once, as any other is
(`tests/runtime/test_unrecorded.py`).

| simulation | seeds | failed | why |
| --- | --- | --- | --- |
| default, from 1002552 | 300 | 0 | |
| `--sharing`, from 1100000 | 224 | 8 | 5 for the order of records; 3 where our new rules asked more than is promised (leavers, and fewer workers) |
| the same, after the first fix | 900 | 1 | the order of grants in a commit of several steps |
| `--sharing`, from 1210146 | 2,000 | 8 | 5 for the order of records, 1 job that never started, and 2 where our rule miscounted a declined move |
| `--sharing`, from 1312579 | 2,000 | 5 | our rule again miscounted a move under way or declined |
| default, from 1407784, with all fixes | 2,000 | 0 | |
| `--sharing`, from 1507784, with all fixes | 2,000 | 0 | |
| `--sharing`, from 2100000 and 2200000, with the stricter rule below | 900 | 0 | |

The rule that claims fit is new, and was corrected as above. In seeds that cut commits into single writes it is applied after each
whole commit, until one is left unfinished.
The older rule on workers for each core applies in all. `test_row_09` passed three runs of three beside a campaign's load; a unit
test holds the race itself.

## Changes to existing fault tests

| change since 4697f7e | verdict |
| --- | --- |
| The judge's workers on a machine, and the like in `tests/control/world.py`: whole workers count 1, and sharing ones 1/16. | That is the allocator's own bound, and the same as before for whole cores. But it put no bound on claims, looked at cuts only outside assignments, and no seed reached it. All three are added. |
| The judge and the audit let no completed job reopen. | Stricter. |
| The story `find_its_result_damaged` is gone. | Right: its only effect was the request to recompute, and the simulation has no readers. `tests/data` and `tests/live` read damaged results. |
| Four tests expected recomputation. | Their replacements demand that the damage is named, the rest is readable, the job stays completed in term 1, and `--from` gives the right digest. That is as strict. |
| The test of flipped bytes had lost its check that the term is unchanged. | Restored. |
| `trap=None` in `tests/live/test_saved_work.py`. | As strict: `--from` now keeps parameters, so this says what leaving it out used to. |
| The campaign's `hidden` jobs had to fail; `rank` jobs must be right, and are read too. | Stricter. But its check for "not reproducible" in the log could no longer fire. It now looks for lost variables. |
| Mutants of the search for hidden state are gone, and the others follow moved code. | Right. |

A second reader found four of these looser than they need be:

| test | what it let through | now |
| --- | --- | --- |
| The judge's rule that claims fit | It summed all jobs and machines, so room on one machine hid a crowd on another. It skipped the seeds with single writes. | It holds for every group of jobs, on that group's machines. `tests/scheduler` checks each machine. |
| The agent's `test_whatever_happens_no_seat_runs_twice_and_workers_fit_the_slots` | Two processes of one seat counted as one, seats that had ended earned room, and nothing reached the limit of 32 workers a core. | All three are checked. |
| The campaign's `rank` jobs | They were 7% of the jobs, and a campaign with none passed. A job with a daemon could lose any variable. | `scratch` jobs carry the same variables, which makes 25%. One must be read after a restore. Only the daemon's handle may be lost. |
| The drought test of `adaptive` | Its comparison with a control had become a bound of 1.06, on neighbours that run at 0.92. With claims overbooked they run at 1.02, within the bound. | The bound stays. They must also be within 3% of a run in which the late job gets its machines (0.93 with that fault). |

## The last check before the release

Two campaigns ran at a time, on eight cores each, and unit tests shared the cores of the `--large` one.

| campaign, with `--faults 300` unless stated | code | faults | in mid-handoff | jobs checked | verdict |
| --- | --- | --- | --- | --- | --- |
| `--sharing --seed 76496` | 544ff19 | 302 | 176 | 31 | **failed**: `keeps-running` had nothing to examine; nothing was wrong |
| `--large --seed 59648 --faults 250 --jobs 4 --gap 1.5` | 544ff19 | 251 | 171 | 21 | clean |
| `--seed 72100` | 544ff19 | 300 | 214 | 46 | clean |
| `--sharing --seed 10395` | 9dffa91 | 301 | 184 | 37 | clean |
| `--sharing --seed 3924` | 4e5ef23 | 302 | 176 | 29 | clean |

| simulation | code | seeds | failed |
| --- | --- | --- | --- |
| default, from 7307002 and 8780469 | 9dffa91 | 1,000 and 2,000 | 0 |
| `--chatty`, from 8447661 | 9dffa91 | 1,000 | 0 |
| `--sharing`, from 8756004 | 9dffa91 | 1,000 | **2**: 8756427 and 8756684 |
| `--sharing`, from 4772532 | 9dffa91 | 2,000 | **2**: 4773730 and 4774207 |
| default, from 6191267 | 4e5ef23 | 2,000 | 0 |
| `--chatty`, from 7903386 | 4e5ef23 | 2,000 | 0 |
| `--sharing`, from 6134004 and 4139807 | 4e5ef23 | 2,000 each | 0 |

| symptom | found by | cause | fix |
| --- | --- | --- | --- |
| A receive gave a wrong answer, or wrote to freed memory. | Reading, and then a job | A block kept the view of a small buffer that it had filled twice. The array can be resized, made read-only or given another dtype in place. | The view is no longer kept. It had gained about 1%. |
| More workers had whole cores than a machine has, or they left a sharing job none. | Seeds 8756427 and 4774207 | A settled handoff can still hold a leaver's seat. The pool let a newcomer of the same job use that core. | Newcomers and leavers are counted apart. |
| Promise 5 was not tried. | Campaign 76496 | None of its 51 launches fell in its three droughts of 8 s. | A drought goes on, for up to 60 s, until some launch has been refused. |
| The mutant `memory-ignored` was caught by a `NameError`. | Running it | It used a name that its file no longer imports. | It is mended, and no mutant may use an undefined name. |
| The pool's fuzzer always told the allocator a job's memory. | Reading | `adaptive` does not while it is measuring. | The older seeds run both ways, and a test follows the figure from the policy to the pool. |

Not fixed:

- Seeds 8756684 and 4773730 raise a claim together with a move, which is then declined. The claim stays, and exceeds its machines: 5.0 cores
  on 4, and 2.3 on 2. policies.md states that limit, but the judge does not allow it, and we left the judge as it is. Going back to the old
  claim would not be enough, since others may have been granted the cores that the move was to free.
- The fuzzer's seed 1476 overbooks a machine's memory if its jobs never state theirs.
- A wall clock that steps is added to running jobs' time and cost at the next change of leader (see deploying.md).
- NumPy refuses to resize an array in place while the check for shared buffers holds a weak reference to it (see porting.md).

## Real partitions and power cuts

`ebbtide replay workloads/desk.json --cluster` ran on eight VMs: the controllers and the cloud on one, the stores on three, and up to 40 machines on four of 6 cores.
One fixed schedule cut off a worker host for 20 s, cut the power of a store host and of a worker host, paused a worker host for 4 s, cut off all controllers for 20 s,
cut the power of all three store hosts, dropped one host's packets to the other workers for 15 s, and paused a host for 12 s. All 30 answers were right.

| run | code | rollbacks | the audit | cause |
| --- | --- | --- | --- | --- |
| 1 | c993658 | 28 | **failed** widely | The set-up kept the hosts' histories on the disk that lost power. Exactly that host's six agents had empty files. The run proves only its answers. |
| 2 | b0bbc4e | 30 | **failed** `cores-fit` once in 81,175 turns | A priority that arrived as a core was granted wrote an older time over the grant's, so the turn was recorded as beginning 1.6 ms early. Fixed in the worker (172d054). |
| 3 | 172d054 | 28 | **failed** `cores-fit` on one machine; clean under the mended audit | A worker began a new span in the 0.6 ms before its `SIGSTOP` landed, and the audit discounted a suspension only within the span in which it began. |

A replay on one host failed the same check for a third reason: two workers of a machine had had the same pid, and the audit assumed that a pid's spans were in order.
Both changes to the audit have tests, and were read by someone who did not write them. None of the three was a worker computing without a core.

In the second run the last job kept 24 machines for over two minutes, with 293 cores idle. It was late, and one move had taken 20 s during a partition, so it could not "afford" to be
moved off them. That is not fixed.

## After the restructuring

The source had been reshaped, and gained a cluster clock, a back-off after failed starts and single copies of simultaneous submissions.
Three campaigns ran at a time, on a host of 32 cores with a load of 30 to 50. No seed was run twice.

| campaign, with `--faults 300` | code | faults | in mid-handoff | jobs checked | verdict |
| --- | --- | --- | --- | --- | --- |
| `--seed 104762` | 2b14b81 | 301 | 221 | 36 | clean |
| `--sharing --seed 104763` | 2b14b81 | 301 | 179 | 24 | **failed** `on-a-core` once, as below |
| `--large --seed 104764` | 2b14b81 | 300 | 216 | 21 | clean |
| `--sharing --seed 522721` | c061a58 | 300 | 191 | 29 | clean |
| `--seed 607582` | the source of 391d8cf | 300 | 206 | 32 | clean |
| `--sharing --seed 628974` | the source of 391d8cf | 300 | 181 | 38 | **failed**: the clients lost `Ellipsis`, so eight jobs went unchecked; the audit was clean |
| `--sharing --seed 717818` | a1ab462, with both fixes | 300 | 199 | 35 | **failed**: `keeps-running` had nothing to examine; nothing was wrong |

On 2b14b81 the simulation passed 2,700 default seeds from 104761000, and 5,000 with `--sharing` from 104762000.

| symptom | cause | fix |
| --- | --- | --- |
| A worker computed for 0.68 s in an iteration, and had a core for 0.31 s. | If a wait ended within the engine's slice, the engine ran the next block although the core scheduler had refused, or had not been asked. The gap in the spans matches block 0's serial phase of 0.4 s. | The driver interrupts the engine (`tests/cores/test_driver.py`, and a mutant). |
| `NameError: name 'Ellipsis' is not defined`, in every later read of an array. | `...` marks an absent entry when a constructor's changes are undone, and unchanged entries that held it were deleted too. A constructor that adds a builtin reproduces it. In the campaign another thread probably added one; we did not see which. | Only changed entries are deleted (`tests/ranks/test_ellipsis.py`). |

Both are older than the restructuring. An entry that a constructor itself changes to or from `...` is still taken for absent.

By hand, on 2b14b81:

| fault | outcome |
| --- | --- |
| A sound job's machine is killed in every start, and the controller is restarted midway. | It failed at the twelfth, after ten minutes, holding no machine. `resume` gave the right answer. |
| One of its workers is killed in every start. | It failed at the fiftieth. `resume` gave the right answer. |
| All controllers are killed or paused amid four copies of a submission with a 96 MB input, 53 times, on embedded and replicated stores. In 18 of them two clients are killed too. | Always one job, which read the right bytes. Uploads of killed clients remain, and `storage` counts them. |

Not fixed: the job that failed after the restart was said to be 16 times late, when its time was over 300 times its baseline. A new leader
keeps the recorded sentence until the job reports its load again.

Every check of the audit had facts in the first six campaigns. We did not find out why the last one missed a check. No run here dropped packets or unsynced writes, or tried the 1.10 or the undoing of
a controller's failed change. A step of the wall clock was tried only without other faults.
