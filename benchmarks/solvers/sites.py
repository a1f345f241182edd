"""Where the solvers run: on this machine, or on hosts that are network namespaces of it."""

import contextlib
import os
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from benchmarks.common import warm_cluster
from benchmarks.network import namespaces
from ebbtide.cluster import Cluster

LINKS = namespaces.Links(mbit=10_000, queue_ms=5, congestion="cubic", mtu=9000)

# MPICH's launcher calls this in place of ssh. A host has a name and shared memory of its own, and its share of cores.
ENTER_HOST = """#!/bin/sh
host=$1; shift
exec ip netns exec "$host" unshare --uts --ipc sh -c "hostname $host; exec taskset -c $(cat {folder}/$host) $*"
"""


@dataclass
class Site:
    """A cluster whose machines are up, and the `mpiexec` command that uses the same cores and links."""

    cluster: Cluster
    mpiexec: list[str]

    def ebbtide_run(self, ranks: int, name: str) -> list[str]:
        """What takes the place of `mpiexec`."""
        options = ["--cluster", str(self.cluster.directory), "--policy", "fixed", "--name", name]
        return [sys.executable, "-m", "ebbtide", "run", "-n", str(ranks), *options, "--"]


def _mpiexec(ranks: int, *options: str) -> list[str]:
    return [str(Path(sys.executable).with_name("mpiexec")), "-n", str(ranks), *options]


@contextlib.contextmanager
def one_machine(workers: int, machines: int = 1) -> Iterator[Site]:
    """Each MPI rank is bound to a core. Any further machines stand idle."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-workers:]))
    with warm_cluster(machines, workers) as cluster:
        yield Site(cluster, _mpiexec(workers, "-bind-to", f"user:{cores}"))


@contextlib.contextmanager
def several_hosts(workers: int, hosts: int) -> Iterator[Site]:
    """MPI uses shared memory within a host and TCP between hosts. Checkpoints go to a folder that all hosts see."""
    slots, cores = workers // hosts, sorted(os.sched_getaffinity(0))[-workers:]
    shares = [cores[host * slots :][:slots] for host in range(hosts)]
    with (
        namespaces.cluster(hosts, LINKS, slots=slots, bucket=False, cores=shares) as cluster,
        tempfile.TemporaryDirectory() as folder,
    ):
        for host, share in enumerate(shares):
            Path(folder, f"host{host}").write_text(",".join(map(str, share)))
        launcher = Path(folder, "enter-host")
        launcher.write_text(ENTER_HOST.format(folder=folder))
        launcher.chmod(0o755)
        options = ["-hosts", ",".join(f"host{host}:{slots}" for host in range(hosts)), "-localhost", namespaces.HUB]
        options += ["-launcher", "rsh", "-launcher-exec", str(launcher), "-genv", "UCX_TLS", "tcp,self"]
        yield Site(cluster, _mpiexec(workers, *options))
