# Why Garage was slow under the fault campaign

## The problem

Four campaigns in a row stopped because a Garage node was not serving 180 s after its fault. First saves of 140 MB took up to 54 s, so jobs were rolled back
before they had saved anything. The host was busy, and we first blamed that alone. But one store used a whole core while it wrote 2 MB a second.

`perf` put half of Garage's time in one function. The binary has no symbols, but the instructions were Argon2's: Garage 2 checks the token of every admin call with that
password hash, on one of its serving threads. The launcher asks for the cluster's status before and after each listing and each missing object, to prove the absence.
Saves and sweeps make many of those. Calls then timed out between the nodes, and clients repeated them.

## Options

| option | outcome |
| --- | --- |
| **Callers share a call that begins after they ask** | Chosen. The proof is unchanged, and at most one thread hashes for it. A caller may wait for two calls. |
| Reuse the last observation as the one before a read | Not built. It would halve the calls of a lone client, but is sound only while all nodes are current. |
| Read `/metrics`, which needs no token | Not built. We could not show that it is fresh. |

Three nodes on eight busy cores took 4 MiB objects from 4 threads while 24 others listed, for 10 s. These are two alternating runs of each.

| | writes, MiB/s | listings a second | Garage's cores |
| --- | --- | --- | --- |
| a call for each caller | 10, 14 | 56, 30 | 5.3, 3.7 |
| shared calls | 65, 53 | 78, 57 | 3.3, 3.1 |

An idle store still uses over half a core, for the launchers' own polls.

A refill now also uses 8 of Garage's workers, its maximum, and not 4. That was changed before the cause was known, and has not been measured by itself.

## A wrong guess

We suspected leaked objects, since some 20 tiny jobs held 6 GB. They were the streams that [images may keep](storing-images.md), up to 900 MB for 24 ranks.
