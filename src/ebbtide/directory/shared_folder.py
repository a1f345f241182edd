"""The cluster's folder on a file system that all its machines see.

    <path>/<job>/<attempt>/    a shared tree and its journal: see `attempts.py`
    <path>/<job>/elsewhere/    the journal of files outside the job's directory, likewise with a folder for each attempt

The last part of the path is unique to the deployment, and only a controller makes it. So a machine that finds it
sees the controller's file system, and not just an empty mount point of the same name.
"""

import os
from pathlib import Path

from msgspec import Struct

from ebbtide.directory.errors import Unmounted

ELSEWHERE_FOLDER = "elsewhere"
NO_SHARED_FOLDER = "but the cluster has no shared file system; see `stores.shared` in its cluster file"


class SharedFolder(Struct, frozen=True):
    path: str

    def is_visible(self) -> bool:
        return os.path.isdir(self.path)

    def of_job(self, job: str) -> Path:
        if not self.is_visible():
            raise Unmounted(f"this machine does not see the cluster's shared folder, {self.path}; is it mounted?")
        return Path(self.path).resolve() / job
