# Fast copies in a shortage of memory

## The problem

Keepers may take 60% of a machine, on the understanding that programs get it back when they need it. They marked their pages `MADV_FREE` for that, which we read as "the kernel takes them
rather than run out". That was a wrong guess. The kernel puts such pages on its list of inactive *file* pages, and takes them as it takes old page cache.
[One `cat` of a large file](bugs/page-cache-takes-copies.md) cost every copy of a cluster that used a third of its memory, and nobody heard of it.

## Options

All but the last were weighed on paper.

| option | outcome |
| --- | --- |
| Keep `MADV_FREE`, look for lost pages, and tell the controller | Honest, but a job that reads or writes much would never have a copy. |
| Read the pages now and then, so that they count as active | Reading a file faster than that still takes them. |
| Map a file, so that the kernel writes them out | The disk would have to take every copy, which [was rejected before](fast-copies.md#the-design). |
| A process for the copies, which the kernel kills first | No race, but one more process and protocol on each machine. Kubernetes kills a whole container with it. |
| Mark pages `MADV_FREE` only once memory is short | The kernel might spare some copies. But nobody could count on one, and new copies would build on pages that may vanish. |
| **Ordinary memory, which the agent gives back itself** | Chosen. Every loss is the agent's own act, so it can report it, and the search for pages of zeros is gone. |

## The rule

The *reserve* is a sixteenth of the machine's memory, and at least 128 MiB. What is available is the least of the kernel's `MemAvailable` and, for each control group with a limit, that limit less its
anonymous and locked pages. A group's own figure of use would not do, since it counts the page cache, and under v1 cached names too.

- A keeper refuses a rank that would leave less than one and a half reserves.
- Below one reserve, keepers give back spare memory, and then whole jobs' copies, the largest first (`copies/shortage.py`).
- The agent reports each job's newest dropped copy, so a new leader learns of it too. Once the copy might not outlast a machine, the job saves at once. Once it may be lost, `status` no longer shows it.

A thread looks again before the machine's cores could fill what is spare, at 8 GiB a second each, and every 5 to 250 ms. Neither version of cgroup has a signal for "little is available": their thresholds and
their pressure both rise with the page cache.

## Measured

A control group had 2 GiB a core, and its keeper 1 GiB a core. One process a core then touched 1,700 MiB as fast as it could, on a host with a load of about 50 on 32 cores.

| cores | pages | rounds in which the kernel killed a process |
| --- | --- | --- |
| 1 | small | 0 of 8 |
| 1 | huge | 0 of 8 |
| 3 | huge | 0 of 8 |

A look took 216 microseconds, and watching 0.7 to 2.2% of one core. Most of that went into finding the limits, which are now kept for 5 s, so a look takes 33.

A real cluster of two machines in a group of 3 GiB used 1.35, and a process then took 100 MiB more than was left (one run). Nothing was killed. Between two looks a second apart, `status` came to show no copy and why,
and the job saved iteration 189, where its copy had 171 and its last save 48. Copies came back once the process had ended.

## What it costs

There is now a race, which the kernel's own taking did not have. If the agent gets no processor while a program fills the whole reserve, the kernel kills a job's process, and that job rolls back.
Copies also need a sixteenth to a tenth more of the machine to be free than they did.
