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
- **A silent host's machine stays listed** until it is released, for the same reason. After that it is no longer billed. If the host returns
  with it, the ledger ends it as an orphan.
- **Hosts send ages, not dates,** so their clocks do not matter.

## Leaving, and cordons

SIGTERM becomes the notice that EC2 gives of a preemption. So a job that cannot move saves, even with no controller, and no new path was needed.
The host does not kill its machine when the notice is over. Whoever sent SIGTERM has its own SIGKILL, and until then waiting loses nothing.

A cordon could have been a file on the host. But the host that most needs one is down, or is about to be reinstalled. So cordons are
records of the controller, which passes them to each launch, and drains any machine that a launch in flight has put on such a host. Unlike in Kubernetes,
a cordon also drains: a move costs a job under a second, so nobody needs the two apart. Lifting it needed a new transition in the ledger,
from draining back to up. Without that, a host whose job had nowhere to go would have taken no other work until that job ended.

## Machines of several sizes

Placement already used each machine's own slots. Admission, launches, releases and the accounts multiplied a count of machines by one size.

| question | chosen | rejected |
| --- | --- | --- |
| How many machines to launch | The controller knows the free hosts in launch order, and adds up their slots. | An average size, which over-buys or takes several rounds. Cutting hosts into equal machines, which strands cores and puts a network link between ranks of one host. |
| Which host first | The largest: fewest machine-minutes, and fewest links in a job. | Best fit, which scatters a growing job over the smallest hosts. |
| What a job pays | Each core as its part of its own machine. The lines still add up to the minutes held. | Weighting the bill by size, after which it matches no clock. |
| Memory for a slot | The least of any held machine. It was whatever the last agent had reported. | A share for each pair of job and machine. It would pack better, but adds a dimension to every step of placement. |
