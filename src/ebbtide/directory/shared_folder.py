"""The cluster's folder on a file system that all its machines see.

    <path>/<job>/<attempt>/  a shared tree and its journal: see `attempts.py`

The last part of the path is unique to the deployment, and only a controller makes it. So a machine that finds it
sees the controller's file system, and not just an empty mount point of the same name. But a controller
may lack the mount itself, so whoever builds a tree also claims its attempt in the store:

    jobs/<id>/trees/<attempt>/<nonce>
"""

import os
from pathlib import Path

from msgspec import Struct

from ebbtide.directory.errors import Unmounted
from ebbtide.job.spec import Folders
from ebbtide.store.blobs import Blobs

NO_SHARED_FOLDER = "but the cluster has no shared file system; see `stores.shared` in its cluster file"


def is_read_only(folders: Folders | None, ranks: int, shared: "SharedFolder | None") -> bool:
    """With no shared folder, ranks that may mean one directory get copies that none can change."""
    return folders is None and ranks > 1 and shared is None


class SharedFolder(Struct, frozen=True):
    path: str

    def is_visible(self) -> bool:
        return os.path.isdir(self.path)

    def of_job(self, job: str) -> Path:
        if not self.is_visible():
            raise Unmounted(f"this machine does not see the cluster's shared folder, {self.path}; is it mounted?")
        return Path(self.path).resolve() / job

    def claim(self, blobs: Blobs, job: str, attempt: int, nonce: str) -> None:
        """Of two workers that have each built a tree for one attempt, at least one finds the other's claim."""
        blobs.put(f"jobs/{job}/trees/{attempt}/{nonce}", [os.fsencode(self.path)])
        if len(blobs.keys(f"jobs/{job}/trees/{attempt}/")) > 1:
            raise Unmounted(f"the job's other machines have another shared folder than {self.path}; is it mounted?")
