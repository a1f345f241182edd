# A large stampede slows some jobs badly

Status: partly fixed

**Found by** the simulator's [scenarios](../steering-at-scale.md#at-400-jobs).

| how it shows | cause |
| --- | --- |
| When the work of 400 jobs rises tenfold, 22 run at under half their pace for three minutes, and the slowest at 0.15. | They had the most slack, 80 to 250 s, so they ran only in idle time. There was none until machines came, over four minutes. |
| Ten minutes on, 14 are late, by up to 1.14. | The latest are tight jobs. Their waits grew further apart with their work, so they began to share just as the machines were fullest. |
| They make 5.5 handoffs each, where we aim for 5. | Not found. Each job is on about twelve machines, and new ones come in several waves. |
| Among 400 steady jobs, of which one had lost two minutes, a tight one stood at 1.100 after 20 minutes. | Not found. Tight jobs lose time when they try sharing. |

Those figures are from before [three rules](../steering-at-scale.md#after-the-larger-reserve) that ended the starving among twelve jobs, and the reversals of small pools. Among 60 jobs, one to six still starve
[now that a leap is followed at once](../restoring-the-steerings-promises.md), against three to nine before, and they make 4.7 to 5.6 handoffs each.

Two more misses are open:

- Under claims, the neighbours of a job that leapt in a drought took under 1.06. They now take up to 1.08, as they do with no drought, since a job spends its slack down to about half a minute.
- A tight job that is moved to a slower machine leaves it only for free cores on a fast one. Nothing makes room there, and one such job took 1.21.

**A job forgot its first machine's speed** once that machine was gone, and then took the slowest of its new ones as its measure. So after a preemption it stayed on a slower machine even beside free fast cores.
The machine whose probe is nearest now becomes its measure. We simulated 24 fleets of 12 jobs and four of 40, with swinging loads for 20 minutes, on machines that differ by up to 30%. Each machine had a notice once in 30 minutes on average.
Of the 224 jobs with one rank a core, so many were late:

| rule | seeds from 1 | seeds from 101 | verdict |
| --- | --- | --- | --- |
| As before | 15 | 11 | |
| **The most like machine takes over** | **5** | **8** | The bill is the same, or up to 0.004 lower. |
| The lost machine's last probe stays | 6 | | If the whole pool then slowed, no machine would be fast enough to relieve the job. |
| A preempted job prefers fast machines, alone | 13 | | |
| The same, with the chosen rule | 4 | 8 | It adds nothing that we can tell from chance. |
| The last probe, that preference, and a new machine for a job that finds no fast cores | 2 | | Not adopted. Real probes are noisy and a new machine may be slow too, so it must first be billed on real machines. |

With no preemptions, 32 such fleets had no late job before the change. Of four stampedes of 60 jobs, one now meets its targets, where none did. That is chance: the same two starve as many jobs as before.

**Test.** `tests/scheduler/test_level.py::test_a_job_remembers_the_speed_of_its_first_machine_after_that_is_gone`, and for what is open `tests/known_issues/test_steering.py`.
