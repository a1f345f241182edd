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
| **Make no call while all nodes are current** | Chosen as well; see below. |
| Read `/metrics`, which needs no token | Not built. We could not show that it is fresh. |

Three nodes on eight busy cores took 4 MiB objects from 4 threads while 24 others listed, for 10 s. These are two alternating runs of each.

| | writes, MiB/s | listings a second | Garage's cores |
| --- | --- | --- | --- |
| a call for each caller | 10, 14 | 56, 30 | 5.3, 3.7 |
| shared calls | 65, 53 | 78, 57 | 3.3, 3.1 |

A refill now also uses 8 of Garage's workers, its maximum, and not 4. That was changed before the cause was known, and has not been measured by itself.

## No call in a settled store

Garage's status says which nodes are connected, and which layout it knows. The first matters only for a node that is not known to be current. The second cannot change
once the layout holds every node in the launcher's settings, since growth needs each launcher's consent. In that state a request to `/health`, which needs no token, replaces the call.
The round trip must stay: it lets the launcher read Garage's log, where a new connection withdraws its trust in a node. Peers' pings use the same route, and two polls became one.

This is the CPU time of three nodes for one client, on four very busy cores. It includes their idle use, and a smaller store than most.

| | a call for each caller, one run | none, two runs |
| --- | --- | --- |
| An idle second | 500 ms | 140, 113 ms |
| A missing object | 298 ms | 5, 5 ms |
| An empty listing | 562 ms | 19, 17 ms |
| 90 s of five jobs at a time, one run | 108 s | 61 s |

[First saves stay slow](bugs/garage-short-of-cpu.md) on such cores.

## Both pushes at once

A returning node had the others push their tables one after the other. A push takes one partition at a time, in a random order, and waits for each round trip.
So two at once share the work, and now they do. We emptied one node again and again while 8 threads wrote, on ten cores that also ran 20 busy loops. Each row is one run.

| pushes | objects when the disk was emptied | time of the pushes |
| --- | --- | --- |
| in turn | 4,000 | 38 s |
| at once, with 8 workers fetching meanwhile | 5,800 | 37 s |
| at once | 7,500 | 40 s |
| in turn, with 8 workers fetching meanwhile | 9,500 | 69 s |
| at once, with 8 workers fetching meanwhile | 11,700 | 72 s |
| in turn | 13,800 | 81 s |
| in turn, in a second store | 1,500 | 55 s |
| in turn | 2,600 | 59 s |
| at once | 3,900 | 41 s |

Neighbouring rows show anything from no gain to a third of this stage. That is weak evidence, since the store grew between runs, and the host's other load varied. Fetching earlier showed no gain, and was left out.
None of these nodes had fetched all of its blocks when we ended the run, after 100 s in the first store and 75 s in the second.

## Wrong guesses

We suspected that a refill could not end under steady writes, since it waits until Garage's workers are idle. So we built a rule that follows the lacking blocks instead. But the
old rule served 0.4 s after the last block had come, or 2.8 s with everything on one core, against 0.1 to 0.5 s. The time goes on the fetching itself, and the new rule was dropped.

We suspected the second request that confirms an empty listing, which returns up to 1,000 further keys. With that many in the store, an empty listing costs 92 ms and
one of 30 keys 44 ms, so the confirmation costs about what any listing does. Under load it took some 4% of the time of all requests. It stays.

We suspected leaked objects, since some 20 tiny jobs held 6 GB. They were the streams that [images may keep](storing-images.md), up to 900 MB for 24 ranks.
