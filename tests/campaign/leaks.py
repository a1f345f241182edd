"""Watches a cluster on this host for processes and shared memory that outlive their job."""

import contextlib
import os
import re
import threading
import time
from pathlib import Path

from ebbtide.cluster import Cluster
from ebbtide.cluster.processes import Process, marked

LOOK_S = 3.0
GRACE_S = 30.0  # longer than any pause that the campaign injects
MAX_SEGMENTS = 3  # a worker has that of the present placement, of the last, and of the next


def segments_of(pid: int | str) -> set[str]:
    """The names of the message library's segments that a process has mapped or open."""
    text = ""
    with contextlib.suppress(OSError):  # it has ended meanwhile
        text = Path(f"/proc/{pid}/maps").read_text()
        text += " ".join(map(os.path.realpath, Path(f"/proc/{pid}/fd").iterdir()))
    return set(re.findall(r"memfd:ebbtide-[0-9a-f]{32}", text))


class LeakWatch:
    """Looks at the cluster's processes every few seconds, from its creation until `finish` or `close`."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.problems: dict[Process, str] = {}
        self._folder_gone_since: dict[Process, float] = {}
        self._segments: set[str] = set()
        self._over = threading.Event()
        self._thread = threading.Thread(target=self._watch)
        self._thread.start()

    def close(self) -> None:
        self._over.set()
        self._thread.join()

    def finish(self) -> list[str]:
        """Call it once every job has ended and every machine has gone. Returns all the leaks that were seen."""
        self.close()
        deadline = time.monotonic() + GRACE_S
        while (strays := self._strays()) and time.monotonic() < deadline:
            time.sleep(0.5)
        problems = [f"{process.describe()} has outlived its machine" for process in strays]
        # If the campaign's folder is in /dev/shm, so are the files that its stores' open databases map.
        left = [path for path in self._segments if Path(path).exists() and not path.endswith(".sqlite-shm")]
        problems += [f"{path} was never removed" for path in left]
        return [*self.problems.values(), *problems]

    def _strays(self) -> list[Process]:
        """A service and its helpers work in the service's own folder, and nothing else does."""
        folders = {service.folder.resolve() for service in self._cluster.services()}
        return [
            one for one in marked(self._cluster.name) if Path(os.path.realpath(f"/proc/{one.pid}/cwd")) not in folders
        ]

    def _watch(self) -> None:
        while not self._over.wait(LOOK_S):
            for process in marked(self._cluster.name):
                with contextlib.suppress(OSError):  # it has ended meanwhile
                    self._look_at(process)

    def _look_at(self, process: Process) -> None:
        maps = Path(f"/proc/{process.pid}/maps").read_text()
        count, folder = len(segments_of(process.pid)), os.readlink(f"/proc/{process.pid}/cwd")
        if not process.alive:  # a look at all takes seconds, so its id may be a stranger's by now
            return
        self._segments.update(re.findall(r"/dev/shm/\S+", maps))
        if count > MAX_SEGMENTS:
            self.problems[process] = f"{process.describe()} has {count} segments of shared memory"
        # A job's processes work in its folder, which goes when their task or their machine does.
        if folder.endswith(" (deleted)"):
            since = self._folder_gone_since.setdefault(process, time.monotonic())
            if time.monotonic() > since + GRACE_S:
                self.problems[process] = f"{process.describe()} has outlived its folder, {folder}"
