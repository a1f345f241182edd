"""What the host's processors did during a run, as the kernel counts it."""

import contextlib
import os
from collections import Counter

import psutil


class Usage:
    """Adds up the processor time of a cluster's processes, by their part in it. `look` must be called every second."""

    def __init__(self, cluster_directory: str) -> None:
        self._directory = cluster_directory
        self._cpus = sorted(os.sched_getaffinity(0))
        self._began = psutil.cpu_times(percpu=True)
        self._seen: dict[psutil.Process, tuple[str, float, float]] = {}

    def look(self, tasks: dict[int, str]) -> None:
        """`tasks` has "worker" or "coordinator" for the process of each of the jobs' tasks."""
        processes = {one.pid: one for one in psutil.process_iter(["ppid", "cmdline", "cpu_times"])}
        for one in processes.values():
            with contextlib.suppress(psutil.Error):
                if (part := self._part(one, processes, tasks)) and (times := one.info["cpu_times"]):
                    # A task that is ending is no longer listed, and then looks like part of its agent.
                    earlier = self._seen.get(one, ("agents",))[0]
                    self._seen[one] = part if earlier == "agents" else earlier, times.user, times.system

    def core_seconds(self) -> dict[str, float]:
        used = Counter[str]()
        for part, user_s, system_s in self._seen.values():
            used[part] += user_s
            used["ranks in the kernel" if part == "ranks" else part] += system_s
        for cpu, (before, after) in enumerate(zip(self._began, psutil.cpu_times(percpu=True), strict=True)):
            if cpu in self._cpus:
                used["disk"] += after.iowait - before.iowait
                used["stolen"] += after.steal - before.steal
        return dict(used)

    def _part(self, one: psutil.Process, processes: dict[int, psutil.Process], tasks: dict[int, str]) -> str | None:
        if one.pid in tasks:
            return f"{tasks[one.pid]}s"
        line: psutil.Process | None = one
        is_on_machine = False
        while line:
            words = " ".join(line.info["cmdline"] or ())
            if tasks.get(line.pid) == "worker":
                return "ranks"
            is_on_machine |= "ebbtide.agent" in words
            if self._directory in words:
                return "agents" if is_on_machine else "controller"
            line = processes.get(line.info["ppid"])
        return None
