# The simulated cloud: hosts that say what they run

## Problem

The cloud is the witness for the bill and for leaks, so it has to stay right while the faults that it is used to test
also hit it: a host is cut off for a minute, comes back, or loses power. With 1,000 hosts one of these is always going on.

## What was chosen

**Whole views, not commands.** The cloud tells a host every machine that it should run; the host tells the cloud every
machine that it has. Both are sent on each change and on each new connection. Start and stop commands would have needed
acknowledgements and a resend queue. With views, a reconnection *is* the reconciliation, and there is no code for it.
Faults are the exception: they must happen at most once, so they are plain requests that fail if the host is away.

**The cloud never decides that a host is dead.** A silent host's machines stay listed and billed. Only a sign-up with a
new incarnation ends them. A timeout here would have ended machines that still ran jobs, and would have hidden the very
leaks that the cloud exists to show: a real cloud goes on billing a hung instance.

**Timed faults are timed on the host**, so that a pause ends even if the host is cut off meanwhile.

**One WebSocket a host, on the API's port.** It reuses the API's TLS and token check, and lets the cloud push a fault
within a round trip, which polling would not. With 1,000 stand-in hosts over TLS on loopback (`benchmarks/cloud_hosts.py`,
one run on a busy machine): signing up all at once took 7.4 s and 3.9 s of the cloud's CPU; booting a machine on each,
0.6 s; 25 s of heartbeats, 0.16 s of CPU. Signing up is the only costly step, so hosts redial with jitter. No other
transport was built. The cloud's own host is the same `Rack` class, called directly.

**A fuse.** Agents are session leaders, so that a machine can be frozen or killed as one group. That also means that they
outlive a cloud that is killed outright. A parent-death signal would reach only the agent, not its group, and is set
between fork and exec, which is unsafe in a process with threads. Instead each host keeps one tiny process that reads
group numbers from a pipe and kills those groups when the pipe closes. The test kills the cloud with a machine frozen.

## Readings of the rules

- A lost reply applies to launches and terminations, not listings. A controller lists every few seconds, so otherwise
  nearly every `lose_reply` would be spent on a call whose loss tests nothing.
- Each listing draws its own lag, so a machine can appear, vanish and appear again. That is the harshest reading of
  "lags by up to 5 s". The lags have their own random stream, or the boot times would depend on how often anyone asks.

## A wrong first version

When a host signed up under a name in use, the cloud told the older connection that it had been replaced, and that host
exited. Reading it again showed that a host's own abandoned connection, arriving late after a partition, could have
made it exit and lose its machines. Only a different incarnation now counts as a twin.

## As built for 0.6.0: the simulated cloud

`ebbtide up` starts a process that stands in for a cloud provider. Its machines are real: each is an agent with its own processes
and directory. It bills every started minute, allows two launch calls a second after a burst of five, and lists machines up to 5 s
late. Its state is in memory, so a restart ends every machine and forgets the bill.

A host divides its CPUs among its machines if each can have `slots_per_machine` of them; otherwise they share all.
`cloud.own_cores = true` runs only as many machines as have their own, which you need to time real computing. Machines still share memory
bandwidth and disk. Start two clusters on one computer under `taskset`, with different CPUs.

Machines can run on other hosts, to time boots and bills there. Set `cloud.host`, copy `services/cloud-host` to each, and run
`ebbtide serve cloud-host`. Embedded stores serve too if `stores.checkpoints` is a shared folder. For real work, [join the hosts](../docs/machines.md#your-own-hosts) instead.
A host's `services/cloud-host/settings.json` can override its number of `machines`, `name`, `address` and `history` folder.
A host that is cut off keeps its machines, and one that restarts loses them.

To inject a fault yourself:

```python
from ebbtide.cloud.simulated import messages
from ebbtide.cloud.simulated.client import SimulatedProvider


async def freeze(cluster, machine_id):
    cloud = SimulatedProvider(cluster.provider, cluster.name)
    try:
        return await cloud.strike(messages.PauseMachine(machine_id, for_s=30))  # whether it struck
    finally:
        await cloud.close()
```

The others are `KillWorker`, `KillMachine`, `IsolateMachine`, `SlowMachine`, `Preempt`, `FailBoot`, `LoseReply` and `SetCapacity`.
`cloud.statement()` gives the bill for each machine. Slowing affects only replayed jobs. Isolation cuts the connections of agents,
workers and coordinators. It stops the ranks of a job that spans machines, which looks the same to the others.
