# Own hosts: the host is the record, and rosters only repeat it

## Problem

Up to 0.5.0 a team's hosts signed up with the simulated cloud. A trial as a platform team found four faults in that.

- The simulated cloud keeps its machines in memory, so its death ended every machine and rolled back every job.
- SIGTERM killed a host's machine. One job went back from iteration 133 to 126.
- A host could not be cordoned. After `drain --wait`, a new machine was launched on it at once.
- Two hosts could not start from one shared folder, since the service kept its pid and its disks there.

## Who knows which hosts are held

Only the last option was built. The others were rejected on paper, so they have no figures.

| option | against it |
| --- | --- |
| Give the simulated cloud a disk, and let machines outlive it | Its host is still a single point for every launch, and its disk can come back old. |
| List the hosts in the cluster file, and reach them by SSH or a port of their own | Joining means editing the file and restarting controllers. A listing is 1,000 calls every 3 s, and waits for the dead hosts. |
| Hosts register in the record store | SQLite cannot be reached from other hosts, and etcd would need its credentials on every host. |
| Hosts dial the leader, which is itself the provider | No new service. But the reaper and `down` must end machines with no leader, and a takeover would have twice the handshakes. |
| **Hosts report to several rosters that store nothing** | One more small service beside each controller. |

The host is the only judge of a claim, so the rosters need no agreement. A free host offers the id of its next machine, drawn at random, and
accepts only a claim that names it. That one rule settles three races: two launches for one host, the same claim through three rosters, and a claim
that a paused roster delivers after the machine has ended. A host with an old or empty disk needs no catching up, since it reads nothing from its disk.

The provider asks all rosters and takes each host's newest report. Failing over from one roster to the next would be less traffic, but a roster
that is cut off from the hosts answers well, and wrongly.

- **A new roster lists nothing** until no further host has dialled in for 3 s. The controller takes a machine that is both silent and unlisted
  for dead, with no allowance for its own restart, and a controller and its roster often restart together.
- **A silent host's machine stays listed** until it is released, for the same reason, unless enough other hosts are heard. If the host
  returns with a released machine, the ledger ends it as an orphan.
- **Hosts send ages, not dates,** so their clocks do not matter.

## Leaving, and cordons

SIGTERM becomes the notice that EC2 gives of a preemption. So a job that cannot move saves, even with no controller, and no new path was needed.
The host does not kill its machine when the notice is over. Whoever sent SIGTERM has its own SIGKILL, and until then waiting loses nothing.

A cordon could have been a file on the host. But the host that most needs one is down, or is about to be reinstalled. So cordons are
records of the controller, which passes them to each launch, and drains any machine that a launch in flight has put on such a host. Unlike in Kubernetes,
a cordon also drains: a move loses no work, so there is little reason to keep the two apart. Lifting it needed a new transition in the ledger,
from draining back to up. Without that, a host whose job had nowhere to go would have taken no other work until that job ended.

## Machines of several sizes

Placement already used each machine's own slots. Admission, launches, releases and the accounts multiplied a count of machines by one size.

| question | chosen | rejected |
| --- | --- | --- |
| How many machines to launch | The controller knows the free hosts in launch order, and adds up their slots. | An average size, which over-buys or takes several rounds. Cutting hosts into equal machines, which strands cores and puts a network link between ranks of one host. |
| Which host first | The largest: fewest machine-minutes, and fewest links in a job. | Best fit, which scatters a growing job over the smallest hosts. |
| What a job pays | Each core as its part of its own machine. The lines still add up to the minutes held. | Weighting the bill by size, after which it matches no clock. |
| Memory for a slot | The least of any held machine. It was whatever the last agent had reported. | A share for each pair of job and machine. It would pack better, but adds a dimension to every step of placement. |

The simulated bill of `workloads/desk.json` was 264 machine-minutes before and after. In 13 cases of the allocator's benchmark the medians were 7 to 63 ms
before and 11 to 82 ms after, with the same grants: 8 cases faster and 5 slower, in one run each on a busy host. The new work is one sort of the machines' sizes.

## Trials

Both followed the manual, as an ordinary user with one home folder. Hosts of 1 to 4 slots were network namespaces, all on two CPUs, so jobs' times mean nothing.

| cluster | what was done | outcome |
| --- | --- | --- |
| Three controllers, etcd and Garage; `flame.py` on 3 ranks, and `heat` | SIGTERM; SIGKILL of the leader with its roster; SIGKILL of a host; a pulled cable | Only the last two rolled a job back. `answer.npy` was that of `mpiexec`, bit for bit. Five machines of under a minute each were billed 5 minutes. |
| One controller and a shared folder; `heat` | SIGTERM with no free host; the same for the last host, and then Ctrl-C; two hosts killed at once; a paused host; the only roster killed | The first shrank the job in 3 s with no rollback, and the last did not disturb it. The result was that of the first trial. |

What they found:

- **Listing every silent host's machine was too cautious.** The controller suspects its own network when all its machines are silent and still listed.
  A job whose only host was cut off waited 18 s to roll back, and with two such hosts the rule allows 120 s. But free hosts that are still heard show that
  the network is sound. With that evidence, a job that lost both its hosts ran again within 12 s.
- A job that was submitted before any host had joined said only that "the whole quota has 0". `configure` did not mention `join.json`.
  `drain HOST` answered that there is no such machine. Each now points the way.

One roster with 1,000 stand-in hosts, over TLS on loopback, in three runs: claiming all took 224 to 236 ms, a listing 10 to 17 ms, and ending all 87 to 123 ms.
Their reports took 2% of a core. With 3 hosts, a launch took 13 ms and a listing 1 ms.

## As built for 0.6.0: seeing them

`ebbtide hosts` lists every host, with its size, mode and processor class.

| State | The host |
| --- | --- |
| `free` | runs nothing but `join`, and costs nothing. |
| `held` | runs a machine, which `ebbtide machines` lists and `ebbtide cost` counts by the started minute. |
| `leaving`, `left` | has had SIGTERM. |
| `silent` | has not reported for 5 s. It is forgotten after a day, unless it is cordoned. |
| `unfit` | takes no work, for the reason shown. |

## As built for 0.6.0: taking a host out

| To | Do |
| --- | --- |
| reboot or upgrade it | Stop `join` with SIGTERM, Ctrl-C or `systemctl stop`. It exits once its jobs have moved away, with no rollback. |
| keep jobs off it | `ebbtide cordon HOST --reason "bad fan" --wait`. Its jobs move away. The cordon is in the cluster's records, so it outlasts restarts and reinstalls. |
| use it again | `ebbtide uncordon HOST`. |

A worker with [several slots](../docs/programs.md#threads-and-memory) needs them on one host. If no other host has room, a job stays on a cordoned host until one has. After SIGTERM, it gives up its workers there late in the notice,
down to its `min_workers`. A job that still cannot leave saves, and `join` waits on. A second Ctrl-C or SIGKILL then rolls the job back to
its last checkpoint. The unit sends SIGKILL 30 s after the notice.

## As built for 0.6.0: when a part fails

| Failure | What happens |
| --- | --- |
| A host or its `join` is killed, or the host is paused or cut off for over 5 s | Its jobs roll back, and go on elsewhere. When it returns, what it still runs is ended, and it is free again. |
| A host returns with an old or empty disk | Nothing more. It clears its scratch folder at each start. |
| A host's machine does not come up | Other hosts are tried first from then on. |
| One roster is down or cut off | Nothing. Each host reports to all of them. |
| Every roster is down | Jobs run on, and can move between the hosts that are held. No further host is taken. |
