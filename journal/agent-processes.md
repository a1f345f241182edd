# The agent's processes

Figures are from `python -m benchmarks.agent`, with the real runtime as idle workers, on a 32-core AMD EPYC virtual
machine that was busy with other work. Times run from the controller's order, or the kill, to the report's arrival.

Since this was written, templates no longer load the job and each seat has a keeper for its parent: see
[workers-like-scripts.md](workers-like-scripts.md).

## The problem

Every new term is all fresh processes, so the time to start a worker is part of every recovery. Workers must therefore
be forked from something that has already imported NumPy and the job. But the natural tree (agent, base, a template for
each job, its seats) makes the template each seat's parent. Only a parent learns that a process was stopped, or what
killed it. A template that is killed or stopped would blind the agent, and the usual way to leave no orphans,
`PR_SET_PDEATHSIG`, would take the template's running seats with it.

## What we chose

**Every process is the agent's own child.** The agent is a subreaper, and templates fork through a go-between that exits
at once. One `waitpid` loop then sees every exit and every stop, a pid cannot be reused before we have heard of its end,
and templates are disposable. The alternative, templates that relay wait statuses, needs adoption as well for when they
die, so it is two mechanisms for one job. It was not built.

**A process announces itself before anything else**, on a socket pair that the agent made. If that closes in silence, the
seat never ran, and trying again does not break "at most once".

**A pipe ends the family.** The agent holds the writing end. The reading end is set to send SIGKILL to the process group
when that closes. Unlike `PR_SET_PDEATHSIG` it reaches programs that the job started itself; unlike a watching thread it
works on stopped processes and needs no GIL.

**The first base is forked before the settings are read**, so it shares the agent's pages and holds no credentials. A
job's ticket passes through it as an unread file. A test searches a worker's whole memory for the machine's secret and
another job's.

## Measured

| | |
| --- | --- |
| An empty machine (agent and base) | 32 MiB of heap; first report after 0.5 to 0.8 s |
| An agent with 16 seats | 0.7 ms of CPU a second |
| An idle worker | 3.2 MiB of its own |
| A job's first seat (fetch, load, fork) | 51 to 88 ms |
| One more seat | 14 ms |
| SIGKILL to report | 4.5 ms median, 9.6 ms worst of 20 |

We guessed that the second fork would be nearly free. Here a fork of the template takes 2.5 ms, and the child's exit
another 4.5 ms, so a go-between costs more than the seat that it makes. Now one go-between serves all the requests that
are queued. Replacing 16 workers with 16 others, median of 20:

| go-betweens | load about 30 | load about 100 | load about 100, held to one core |
| --- | --- | --- | --- |
| one a seat (77f74ac) | 99 ms | 304 ms | 433 ms |
| one a burst | 88 ms | 170 ms | 278 ms |

Only the first column's two runs were simultaneous; the others were half a minute apart on a noisy host. The gain is
small with cores to spare, and shows when they are short, which is when a recovery's budget is at risk.

## Powering off

Two minutes must cover a 90 s boot. So a machine that no controller has ever claimed counts from its launch (100 s), and
always gets 15 s to make contact. One that has been claimed holds on for 90 s of silence, which outlasts a restart. Only
orders for this incarnation from the newest leader count as being heard: an open connection, or a deposed controller,
must not keep a machine billed. An agent that finds it was frozen grants itself the 15 s again, and restarts its count
against stopped workers.

Three cases outlasted the two minutes, and we went back to each.

| case | was | now | why |
| --- | --- | --- | --- |
| A stall in the setup, the first iteration or the result | `stall_s` and 90 s: 690 s | 110 s | Nothing tells a stall from a long setup there, and we had spared the job. But ending it costs only time, and only in an outage of over 90 s, while the two minutes are a promise. |
| A stall among long iterations | three iterations, then 90 s | three iterations in all, and at least 110 s | The 90 s were added to the patience, when they can be part of it. Up to iterations of 40 s that keeps the promise. Beyond, a shorter wait would end healthy jobs in every outage. |
| A frozen machine | until a controller returns | the same | Only the reaper could end it, from a mark that every machine keeps renewing in the cloud. That is 33 tagging calls a second for 1,000 machines, and throttling or a stale listing would then end healthy machines under a healthy controller. Not built. |

A fourth turned up on the way: a restore that waited for a dead store restarted the round's clock at each complaint, and
so kept its machines for as long as both outages lasted. That wait now excuses only the stall.

The new times are from the coordinator's rules in virtual time, in `tests/runtime/test_recovery.py`.
