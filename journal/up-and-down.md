# Starting and stopping a cluster without a supervisor

## The problem

`up` starts up to eleven services and returns. `down`, perhaps days later and from another process, must leave no process
and no machine, though the controller may be dead, the cloud frozen and every pid long since reused. Fault tests must be
able to kill a service and have it stay dead. On several hosts, systemd must run the very same services.

## Choices

**No supervising daemon.** One would be a further thing to die, would undo the fault injector's kills, and would repeat
systemd. A service is a folder: a manifest, its settings, its own secrets. `up` starts the folder's command in the
background, and `serve` replaces itself with that command by `exec`, so a launcher's signals and exit codes pass straight
through. The price is that `up` restarts nothing; running it again starts what has stopped.

**A process is its pid, its start time and the boot's id.** Checking and then calling `kill` still leaves a gap, so a
signal goes through a pidfd that is opened first and checked afterwards. Waiting polls the same descriptor, which works for
processes that are not our children.

**Descendants are found by a mark in their environment.** Process groups do not do: each simulated machine has a session
of its own, and after the cloud is killed its machines have no parent that we know. The deployment's random name is
inherited by everything that a service starts, and `down` kills whatever still carries it. A cgroup would be tighter, but
needs root or systemd. A job that clears its environment and leaves its machine's process group escapes.

**Controllers stop before the cloud is swept.** In the other order, a live controller replaces machines as they go.

**Ports are chosen below 32768.** Binding port 0 yields one from the range that outgoing connections use, and a controller
that is down for a fault may find it taken when it returns.

## What went wrong

- A port that was free when chosen was once taken before its service bound it, with many test clusters starting at once. A
  brand-new deployment now draws again. Passing bound sockets to the services would close the gap, but not for etcd or
  Garage.
- The first `down` always waited for the cloud's listing to show no machine. That listing lags by design, so a test's
  teardown took 6.0 s, and 16 s after a restart. A simulated cloud on the same host ends its machines with itself, so there
  `down` now waits only until the terminations are acknowledged: 1.7 s for the whole command on an idle cluster, on a busy
  32-core host. Any other cloud is still asked until its list has been empty for longer than it may lag.
- A host of the simulated cloud sometimes ignored SIGTERM, and `down` had to kill it after 10 s. In Python 3.11
  `asyncio.wait_for` swallows a cancellation that comes just as its call ends, and `down` closes the host's link and signals
  it in the same instant. Provoked on purpose, 3 of 24 hosts hung; with `asyncio.timeout`, none of 24.
- `down --erase` could have deleted the directory. But `directory = "."` is a natural thing to write. It deletes only the
  entries that Ebbtide makes, and a new deployment refuses a directory in which one of those names is already in use.

## Left as it is

With no controller alive, `down` cannot cancel jobs, and they resume at the next `up`. Starting a controller just to cancel
them would make `down` depend on the stores, which may be the very reason that it is dead.

**Conda's Python has no `os.pidfd_open`, nor `os.memfd_create`.** It is built for old systems, and on it no job could
start: the first run of the suite there failed in every test that needs a cluster. `linux.py` now makes those calls
through the C library, on every Python, so there is still one path to test.

## As built for 0.6.0: the directory

It is private to its owner, and cannot be moved. `down --erase` deletes these entries, and the cluster's own folder in `stores.shared`. It names
what it leaves: `stores.checkpoints`, a bucket, a store member's volume, other hosts' copies of the directory, the target of a link, or a `checkpoints/` that has another cluster's mark, or a job that cannot be shown to be this cluster's.

| Entry | Holds |
| --- | --- |
| `client.json` | The controllers' addresses, the operator's token and the certificate: all that is needed on another host. [Other people](../docs/security.md#users) get their own. |
| `join.json` | What [your own hosts](../docs/machines.md#your-own-hosts) need to join. |
| `ca.pem` | That certificate alone, for browsers, `curl` and Prometheus. |
| `authority.json` | The master key. |
| `deployment.json` | The settings, the ports, and the name that tags the cluster's machines. |
| `services/NAME/` | One service's settings, credentials, systemd unit, `log` and data. |
| `records/`, `checkpoints/` | The embedded stores. |
| `job-directories/` | Running jobs' shared directories, unless `stores.shared` is set. |
