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
