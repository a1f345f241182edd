"""Divides a host's CPUs among the machines that it may hold."""

import os

from ebbtide.service import ServiceError


def divide_cpus(machines: int, slots: int, own_cores: bool) -> list[list[int]]:
    """Returns disjoint sets of this process's CPUs, one for each machine, or none if the machines must share.

    With `own_cores`, each set has exactly `slots` CPUs, and there may be fewer sets than `machines`. Otherwise the CPUs
    are divided evenly, provided that this gives every machine at least `slots`.
    """
    allowed = sorted(os.sched_getaffinity(0))
    if own_cores and machines and len(allowed) < slots:
        raise ServiceError(f"`own_cores` needs {slots} CPUs for each machine, and this host has {len(allowed)}")
    size = slots if own_cores else len(allowed) // max(machines, 1)
    if size < slots:
        return []
    return [allowed[number * size :][:size] for number in range(min(machines, len(allowed) // size))]
