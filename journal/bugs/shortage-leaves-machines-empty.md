# In a shortage, jobs waited beside empty machines

Status: fixed

**Found by** an independent tester (a model)

| who waited | cause | fix |
| --- | --- | --- |
| A job that had lost a machine, behind a queued job. And two pins, of which one would have fitted. | The cores were divided fairly, also among demands that can use only all or nothing. | A part that is of no use goes to jobs below their fixed sizes, and then to the pins that it completes. |
| A large job, for the one machine that could be had. | A growth had to add 15%. | While no more machines can be had, a job below its size takes any whole machine. |
| A job that could recover, behind one that could not. | The second kept the free cores for itself. | Every job that can restart is served first. One that the whole pool could not hold keeps nothing. |

**What lost.** Lending the unused parts to policies too. Cores are never taken back, so a large queued job might then never start.

**Tests.** `tests/scheduler/test_shortage.py`.

**Cost.** It was not measured, beyond any figures above.
