# Steering at scale

The steering was tuned on fleets of about ten jobs. This is what [the simulator](simulating-measured-load.md) showed at 60 and 400, on machines whose speeds differ by up to
30%. All figures are simulated, from `python -m benchmarks.policies` with one seed unless said. Bills of one fleet move by about 0.02 with any change, so smaller gaps mean nothing.

## What was wrong

| seen | cause | rule now |
| --- | --- | --- |
| Jobs with one rank a core took up to 1.22. | Levelling kept them off slower machines, but emptying did not. And "slower" was judged by a job's present machines, so each move could cost 6% more. | The measure is the slowest of its first machines. It is moved to no slower one by choice. |
| After a stampede they were late on fresh machines. | A new machine has not been probed, so it passed for fast. | With under 15 s of slack, such a job leaves a machine that has proved slower. |
| The pool reversed under noise alone. | Jobs that wait every 4 to 8 ms shared, lost time, went back to whole cores, and tried again after 300 s and 600 s, all together. | A job whose waits explain its loss does not try again. |
| One such job fell 68 s behind, and went on sharing. | Noise kept resetting the time for which it had been losing. | The longer average counts too. |
| After a stampede, jobs stayed 57 s behind. | The upper threshold fell by only 0.06 for each 38 s of missing slack, to about the load at which jobs just keep pace. | It falls by a further 0.01 for each 0.8 s. |
| A job with spare ranks went to whole cores, and lost more there. | It was taken to have all the room that it could use, before it had tried more workers. | It grows first. |
| Jobs that always compute billed 249 to 284, against 234 under `fixed`. | They had spare ranks, so they shared, and paid for that with nothing to lend. | They do not begin to. |
| A job on whole cores went 22, 23, 24 workers, every half hour. | It shrank to exactly the size that its slack allowed, and noise then took that slack. | It keeps 10 s more. |

The measure of speed is a machine, and not the time that its probe once took. Hosts drift by 20% within minutes, and a fixed time would then make every machine seem too slow.

## Each change by itself

Sixty jobs. The first row has the two rules for slower machines except leaving them, a gain of 200 s, and the two trials at the foot of the table.

| | swinging: bill, worst | noise: worst, late | stampede: worst, late |
| --- | --- | --- | --- |
| all of those | 0.866, 1.08 | 1.10, 0 | 1.10, 16 |
| without the steeper threshold | 0.903, 1.16 | 1.12, 1 | 1.13, 22 |
| emptying may use slower machines | 0.864, 1.08 | 1.14, 4 | 1.12, 18 |
| without believing a leap of 20% at once | 0.866, 1.08 | 1.10, 0 | 1.11, 17 |
| without packing jobs that wait every 10 ms | 0.863, 1.08 | 1.09, 0 | 1.11, 17 |

We expected most of the last two, and dropped both. The leap gained nothing, since a job that is losing slack lowers its threshold anyway. Packing made two jobs take 1.17 and 1.34
in the scenario of the slow machine. A gain of 80 s in place of 200 cut the stampede's late jobs to 3.

That gain raised the bill of an event-level model of the one-host benchmark from 0.962 to 0.974, over eight seeds, because every job is behind just after its start. Ignoring the first 10 s of
lateness gave 0.966, but up to 7.4 handoffs a job in a stampede. Phasing the gain in over a job's first ten minutes gave 0.960.

| also tried | result |
| --- | --- |
| 30 s between urgent handoffs, in place of 15 | No fewer handoffs at 60 jobs, and jobs starved at 12. |
| 180 s between other handoffs, in place of 60 | A third fewer in the stampede, and 15 late in place of 3. |
| A fifth of a machine for each job, in place of a third | The same bill, on 14.7 machines a job in place of 12.3. |
| A margin of 2% of a job's time, in place of 0.5% | No clear change. |
| Jobs that wait every 4 to 8 ms never share | Half the handoffs under noise, and the same bill. |
| Room for 0.95 of the fixed size while a job has no slack | A thirtyfold cliff costs 1.05 to 1.08, in place of 1.13 to 1.25. It was left lower, for the bill of short jobs. |

## After the larger reserve

Room for 0.95 was later adopted. It is a strong feedback, and the scenarios then showed three faults. Small fleets are chaotic, so any change moves which seed fails; we compared three to five seeds.

| fault | rule | also tried |
| --- | --- | --- |
| Two of three pools of twelve jobs, and one of 60, gave up a machine and took it back. Jobs lost slack at a planned load of 0.96. | The upper threshold stops at 0.94, and the lower is 92% of it. | Either alone left a reversal. |
| In a stampede, the job with the most slack ran at 0.37 of its pace. | Slack beyond 35 s gives no lower priority. | 30 s raised the bill of the one-host model by 0.01. At 40 to 60 s a job still starved. So one did with no idle class, or with a shorter average alone. |
| Jobs with one rank a core spent all their slack on dear shared cores, and then waited for whole ones. | They leave while their slack would just last. One that waits every 4 to 8 ms begins only with the slack for a boot. | |

Over four seeds, the one-host model's two bills went from 0.986 and 1.022 to 0.988 and 1.023. A tight job that is moved to a slower machine still stays there, and one took 1.21.

## At 400 jobs

| scenario | at first | now |
| --- | --- | --- |
| Swinging loads for an hour, with a floor of 0.62: bill; late; worst; handoffs a job-hour | 0.797; 4; 1.22; 17 | 0.765; none; 1.09; 15 |
| Noise alone: reversals; handoffs a job-hour | not run | none; 2.1 |
| A stampede: handoffs; starved; late; worst | 3,459; 23; 189; 1.29 | 2,205; 22; 14; 1.14 |
| A slow machine: how many of about 810 others went first; late | 0; 11 | 5; none |
| One job loses two minutes: machines added to 777; other jobs late | not run | 2; one, at 1.100 |

The first column is the first version of the steering. Other tuning lies between the two, and the model and the scenarios were corrected too: the baseline now includes
the round trips that `mpiexec` pays, and the stampede is watched from when a tenth of the jobs have risen. [What is still missed](bugs/steering-misses-in-simulation.md) is an open bug.

A pass of the allocator takes 22 to 42 ms on average at this size, and 330 ms at most, on a busy host. In a profile of the first version, a third of that was levelling jobs that then stayed where they were, and
a fifth was working out each job's fill and load. Neither has been made faster. A machine that a job declines to leave, because the others are slower, is still chosen for emptying, in vain.
