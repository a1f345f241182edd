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

## Wrong guesses

We suspected the second request that confirms an empty listing, which returns up to 1,000 further keys. With that many in the store, an empty listing costs 92 ms and
one of 30 keys 44 ms, so the confirmation costs about what any listing does. Under load it took some 4% of the time of all requests. It stays.

We suspected leaked objects, since some 20 tiny jobs held 6 GB. They were the streams that [images may keep](storing-images.md), up to 900 MB for 24 ranks.
