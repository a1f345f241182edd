"""What this host has, and what it cannot do."""

import os
from collections.abc import Iterator, Mapping
from importlib import metadata
from pathlib import Path

from ebbtide.base import allowance, control_groups
from ebbtide.base.linux import file_limit
from ebbtide.cloud.hosts.messages import MOST_SLOTS, Outline, Traits
from ebbtide.snapshot import fence, procfs
from ebbtide.snapshot.host import this_host
from ebbtide.snapshot.setup import Mode
from ebbtide.store.blobs import MARKS
from ebbtide.transport import handshake

CPUS = Path("/sys/devices/system/cpu")
LEAST_OPEN_FILES = 1024


def measure(slots: int | None, memory_bytes: int | None) -> Traits:
    """By default a host offers every core that this process may use, and as large a part of its memory."""
    cores = max(1, int(min(len(_threads_by_core()), allowance.most_cores(), MOST_SLOTS)))
    memory = allowance.memory_bytes()
    slots, host = slots or cores, this_host()
    return Traits(
        slots=slots,
        memory_bytes=memory_bytes or int(memory * min(slots / cores, 1)),
        mode=host.mode.value,
        processor=procfs.processor_name(),
        weighs_ranks=control_groups.own_group() is not None,
        release=metadata.version("ebbtide"),
        link_version=handshake.VERSION,
    )


def own_cpus(slots: int, dedicated: bool) -> list[int] | None:
    """The CPUs to which the slots are tied, with one thread of each core first.

    None if there are too few, or if the slots are only a part of a shared host, whose kernel finds the idle cores.
    """
    cores = _threads_by_core()
    cpus = [cpu for _, cpu in sorted(pair for threads in cores for pair in enumerate(threads))]
    return cpus if slots <= len(cpus) and (dedicated or slots >= len(cores)) else None


def missing_folder(folders: Mapping[str, str]) -> str:
    """Names a folder that every machine must see, and this host does not."""
    for key, path in folders.items():
        if not os.access(path, os.W_OK | os.X_OK):
            why = "this user may not write to it" if os.path.exists(path) else "mount it, and start a controller"
            return f"it cannot use {path}, the cluster's folder in `{key}`: {why}"
        if key == "stores.checkpoints" and not os.path.isdir(os.path.join(path, MARKS)):
            return f"its {path} lacks the mark of the cluster's `{key}`: mount it, and start a controller"
    return ""


def shortcomings(traits: Traits, dedicated: bool, cluster: Outline | None) -> Iterator[str]:
    """What the host cannot do."""
    if traits.mode == Mode.UNTRACED.value:
        yield f"It can run no job, since {this_host().why}."
        return
    if traits.mode == Mode.PLAIN.value:
        yield f"Ranks run in plain mode, and none that began with namespaces can move here, since {this_host().why}."
    elif cluster and cluster.mode not in ("", traits.mode):
        yield f"Ranks that begin here have namespaces, and cannot move to most other hosts, which are {cluster.mode}."
    if why := fence.why_no_wall(Mode(traits.mode)):
        yield f"It takes only operators' jobs, since it cannot isolate a job: {why}."
    if cluster and cluster.processor not in ("", traits.processor):
        yield f"No rank can move between this host and most others, whose processor is {cluster.processor}."
    if traits.slots > (cpus := len(os.sched_getaffinity(0))):
        yield f"Its {traits.slots} slots share {cpus} CPUs, so jobs here are slow."
    elif dedicated and not traits.weighs_ranks:
        yield "It cannot favour urgent jobs, which needs control groups: run it as root, or from `--unit system`."
    if file_limit() < LEAST_OPEN_FILES:
        yield f"It can run few ranks, since `ulimit -Hn` is {file_limit()}; raise that to {LEAST_OPEN_FILES} or more."


def _threads_by_core() -> list[list[int]]:
    cores: dict[str, list[int]] = {}
    for cpu in sorted(os.sched_getaffinity(0)):
        siblings = CPUS / f"cpu{cpu}/topology/thread_siblings_list"
        cores.setdefault(siblings.read_text() if siblings.exists() else str(cpu), []).append(cpu)
    return list(cores.values())
