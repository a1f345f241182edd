# Layers, and what is passed in

## The cycles

The import graph had four knots. `protocol` both imported and was imported by `job`, `store`, `model` and `autoscale`. `agent` and
`cloud` imported each other, and so did `client` and `cluster`. And `client` and `web` imported the workload format, which belongs to `lab`.

We first meant to put `protocol` at the bottom, as its name suggests. But messages carry the values of other packages: a
manifest, a load, a priority, a share of a collective. Each would have had to leave the code that makes it, or the messages would have
had to leave `protocol`. Looking at the edges the other way, everything that pointed *into* `protocol` from below wanted one
small module, the job's specification. That moved to `job/spec.py`, and `protocol` now stands above the things that it carries.

An agent's settings are a message from a cloud to an agent, so they went to `protocol`. The client needed the cluster file for one key,
`directory`, and now reads only that. So a misspelt `directory` would lead to the default cluster. The command line still checks the whole
file first; `Client.connect` in Python no longer does.

import-linter checks the order in `make lint`, and refuses a package that is not in its list.

## Old module names

Moving the replay, the simulator and the workloads under `lab` broke five names that released manuals had shown, and no test
noticed. Stub modules at the old places would have needed a package and a file for each name, and would have imported `lab` from outside the command line.
An import hook with a table of three lines (`base/old_names.py`) gives the very same module under both names, and works with `python -m`.

A job is shipped as its file, so a stored `Synthetic` job holds the source of its own day. That source imports helpers which were never
documented, and 0.3.0's `workload.pacer` has since gone. Such a job's results open, but we do not expect it to resume.

## Cutting a machine off

Links, the bulk channel and calls to the store each looked at a mapped byte, by which the simulated cloud isolates a machine. On
EC2 the byte was always zero, but about 30 lines of a link's code served only that.

| option | why not |
| --- | --- |
| Network namespaces and a firewall | They need privileges that `ebbtide up` cannot count on. |
| A proxy for each simulated machine | Every byte between workers would cross another process, and the benchmarks run on these machines. |
| Patching `socket` in a simulated machine's processes | uvloop and the S3 client do not use it, and the job's own connections would be cut too. |

So agents and tasks are given a `Network`, which the agent's settings name. The real one is five methods of a line each. The simulated cloud's
puts an object between each link and its socket, which holds the traffic of both directions in one queue. The argument has no default,
since a connection that forgot it would leak through a cut and make the fault tests easier.

One frame between two links in one process, sent and received, took this much processor time. These are medians of five runs of 100,000 frames, in turn, on a busy host:

| | microseconds |
| --- | --- |
| before, on a simulated machine | 13.1 |
| the real network | 12.8 |
| the simulated network | 12.7 |

The first version sent every event through the queue's code, and cost about 1 microsecond more than the real network.

The hello still says whether both ends are on one machine, and only the simulated network uses that. A listener cannot tell otherwise,
because simulated machines share an address.

## One clock for `speed`

A replay runs faster than real time, and `speed` is multiplied in or divided out on 31 lines of the controller and the runtime. We looked at
passing in one scaled clock, and did not build it. The state machines already read no clock: they are given `now`. And they need both kinds of time at once.
Failure detection, leases and the times in records and in the API are real, since a process starts no sooner in a replay. Boots, billing and the policies' windows are scaled.
Many of the lines convert a measured duration, which no clock would do for them. Two clocks would rename the multiplications
and remove few. The simulated cloud and the replay, which live in scaled time, do each keep one such clock.
