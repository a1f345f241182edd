"""Notes what the kernel counts of this host every few seconds, in a history file, until it is killed.

    python -m benchmarks.controller_scale.counters /var/lib/ebbtide/history

Run one on each host of `separate`, so that `time_table` can say what the hosts did. On a machine's host, name
`services/cloud-host/data/history` in the cluster's directory, which the replay collects.
"""

import contextlib
import os
import socket
import sys
import time
from collections import Counter
from pathlib import Path

import psutil

from ebbtide.base.history import History

EVERY_S = 2.0
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")


class Processes:
    """Processor time by kind of process. It reads /proc itself, since psutil would take 1% of a core."""

    def __init__(self) -> None:
        self._ticks: dict[str, int] = {}

    def seconds_since_last_look(self) -> dict[str, float]:
        names, parents, ticks = {}, {}, {}
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError, IndexError), open(f"/proc/{pid}/stat", errors="replace") as file:
                name, _, rest = file.read().partition("(")[2].rpartition(")")
                fields = rest.split()
                names[pid], parents[pid], ticks[pid] = name, fields[1], int(fields[11]) + int(fields[12])
        used = Counter[str]()
        for pid, now in ticks.items():
            if (more := now - self._ticks.get(pid, 0)) > 0:
                used[_kind(pid, names, parents)] += more
        self._ticks = ticks
        return {kind: count / TICKS_A_SECOND for kind, count in used.items()}


def _kind(pid: str, names: dict[str, str], parents: dict[str, str]) -> str:
    """A worker's descendants are its ranks, and a Python service goes by its module."""
    ancestor = pid
    while (ancestor := parents[ancestor]) in names:
        if names[ancestor] == "ebb-worker":
            return "ranks"
    if names[pid].startswith("python"):
        with contextlib.suppress(OSError, ValueError, IndexError):
            words = Path(f"/proc/{pid}/cmdline").read_text(errors="replace").split("\0")
            return words[words.index("-m") + 1]
    return names[pid].partition("/")[0]  # the kernel numbers its threads after a slash


def stalled_s() -> dict[str, float]:
    """For how long some process has waited for each resource, if the kernel counts that."""
    files = Path("/proc/pressure").glob("*")
    with contextlib.suppress(OSError):
        return {file.name: int(file.read_text().split()[4].removeprefix("total=")) / 1e6 for file in files}
    return {}


def main() -> None:
    history = History("counters", sys.argv[1], host=socket.gethostname(), cores=os.cpu_count())
    processes = Processes()
    processes.seconds_since_last_look()
    while True:
        links, disks = psutil.net_io_counters(pernic=True), psutil.disk_io_counters()
        history.note(
            "counters",
            cpu_s={state: seconds for state, seconds in psutil.cpu_times()._asdict().items() if seconds},
            stalled_s=stalled_s(),
            sent_bytes=max(link.bytes_sent for name, link in links.items() if name != "lo"),  # a tunnel counts twice
            disk_bytes=disks.read_bytes + disks.write_bytes if disks else 0,
            free_bytes=psutil.virtual_memory().available,
            used_s=processes.seconds_since_last_look(),
        )
        time.sleep(EVERY_S)


if __name__ == "__main__":
    main()
