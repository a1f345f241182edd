"""The cluster's folder on a file system that all its machines see.

    <path>/<job>/<attempt>/  a shared tree and its journal: see `attempts.py`
    <path>/.trials/          see `cache_trial.py`

The last part of the path is unique to the deployment, and only a controller makes it. So a machine that finds it
sees the controller's file system, and not just an empty mount point of the same name. But a controller
may lack the mount itself, so whoever builds a tree also claims its attempt in the store:

    jobs/<id>/trees/<attempt>/<nonce>
"""

import fcntl
import os
import socket
from pathlib import Path

from msgspec import Struct

from ebbtide.base import file_systems
from ebbtide.base.lookups import Lookups
from ebbtide.directory import cache_trial
from ebbtide.directory.cache_trial import Side
from ebbtide.directory.errors import StaleCache, Unmounted
from ebbtide.job.spec import Folders
from ebbtide.store.blobs import Blobs

NO_SHARED_FOLDER = "but the cluster has no shared file system; see `stores.shared` in its cluster file"
_TRIAL_NOTE, _PASSED = "cache-trial", b"passed"
_REMEDIES = (
    "On GlusterFS, set performance.md-cache-timeout to 0, and performance.nl-cache off. "
    "On MooseFS, mount with mfsnegentrycacheto=0. On NFS, mount with lookupcache=none,actimeo=0"
)


def is_read_only(folders: Folders | None, ranks: int, shared: "SharedFolder | None") -> bool:
    """With no shared folder, ranks that may mean one directory get copies that none can change."""
    return folders is None and ranks > 1 and shared is None


class SharedFolder(Struct, frozen=True):
    path: str

    def is_visible(self) -> bool:
        if not os.path.isdir(self.path):  # this host may have looked before the controller had made it
            Lookups(os.path.dirname(self.path)).refresh(self.path)
        return os.path.isdir(self.path)

    def of_job(self, job: str) -> Path:
        if not self.is_visible():
            raise Unmounted(f"this machine does not see the cluster's shared folder, {self.path}; is it mounted?")
        return Path(self.path).resolve() / job

    def check_caches(self, machine_folder: Path) -> None:
        """Blocks. Raises `StaleCache` or `Unmounted` unless this machine has passed `cache_trial`, now or earlier."""
        if file_systems.is_local(f"{self.path}/"):
            return
        with open(machine_folder / _TRIAL_NOTE, "a+b") as note:
            fcntl.flock(note, fcntl.LOCK_EX)  # one worker tries for all
            note.seek(0)
            if note.read() == _PASSED:
                return
            try:
                miss = cache_trial.ask(Path(self.path))
            except TimeoutError:
                raise Unmounted(f"no controller has answered through {self.path}; is it mounted on its host?") from None
            if miss:
                host = f"host {socket.gethostname()}" if miss.side is Side.MACHINE else "the controller's host"
                raise StaleCache(
                    f"{host} has a cache of the shared folder {self.path} that would make jobs lose output: it did not "
                    f"see a file that another host had {miss.change}. {_REMEDIES}. Then resume the job"
                )
            note.write(_PASSED)

    def claim(self, blobs: Blobs, job: str, attempt: int, nonce: str) -> None:
        """Of two workers that have each built a tree for one attempt, at least one finds the other's claim."""
        blobs.put(f"jobs/{job}/trees/{attempt}/{nonce}", [os.fsencode(self.path)])
        if len(blobs.keys(f"jobs/{job}/trees/{attempt}/")) > 1:
            raise Unmounted(f"the job's other machines have another shared folder than {self.path}; is it mounted?")
