# Leaving a slow link

## The problem

A job of six workers on three machines passes 1 MiB between neighbours in each step of 1 s. One machine's link fell to 10 Mbit/s. The job ran 1.8 times slower for as long as we watched, beside a spare machine.
Slow machines are found by a probe of the processor, which cannot see a link. The aim was to leave within 30 s.

## Seeing it

| option | verdict |
| --- | --- |
| The job's overhead | It shows that something is slow, and not which machine. A tight job's is always high. |
| Round trips to the controller | Any full link has a queue, however quick it is. A link that drops has none. |
| Probes between workers | More messages, and traffic on a link that is already full. |
| Counters in the message library | Suspended ranks keep the library that they began with, and it sees neither copies nor moves. |
| **The kernel's counts for each TCP connection** | One netlink request a second gives them all to the agent, with no root. |

A connection is *stuck* if it has 32 KiB waiting, and sends under 6 MB/s while the receiver has room. The backlog matters: a tight job's connection is always busy and moves little, but has nothing waiting.
Paced uploads are left out, since they are slow on purpose. Machines on a loopback address are not watched.

## Whose fault

Both ends of a slow link report the other. So the controller blames the machine that all of a group's stuck pairs have in common, unless that machine moves over 6 MB/s in all: then its link is full, and not slow.
If the pairs have none in common the whole network is slow, and nobody is blamed. A lone pair cannot be told apart, so one end is tried. Pairs are remembered for half an hour, so the next pair settles it, and a job on a slow network stops trying machines after three.

## Leaving: our wrong guess

We expected to name the machine as slow, and let the job move as it does from a slow processor. That saw the link within seconds, and **the move never ended**. It was declined after 20 s, since the new owners were not ready: their samples of the ranks
had to cross the slow link. Meanwhile iterations took 4 s, where they had taken 1.8. And these ranks had 1 MiB each. A machine of 16 workers with 256 MiB would need 55 minutes.

The ranks are also in the store, and with a partner if the job makes copies. So once the allocator has granted the move, which shows that there is room, the job is rolled back without the machine. A keeper behind a slow link is asked last.
A job that would lose more than 90 s, and more than the move must take, still moves. One whose ranks are not traced is never rolled back.

| one run each, namespaces with token buckets | left after | work undone |
| --- | --- | --- |
| Before | never | |
| By a move | not in 60 s, at 4 s an iteration | |
| By a rollback | under 12 s | 18 s |

## What it does not do

- A link above 6 MB/s is never slow, whatever the others do.
- Where machines share one address, they cannot be told apart.
- A job under `fixed` stays, as it does on a slow processor.
