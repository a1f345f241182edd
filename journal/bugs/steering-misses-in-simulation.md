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

**Test.** `tests/known_issues/test_steering.py`.
