"""Starts a cluster on each kind of host that the corpus is run on.

`python -m tests.corpus.sites FOLDER SITE` does so from within the site's namespaces, which its services inherit.
"""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

from ebbtide.cluster import attach
from tests.conftest import quick_cluster
from tests.snapshot.hosts import DOCKER, deny

_UNSHARE = ["unshare", "--fork"] + ["--map-current-user", "--keep-caps"] * bool(os.geteuid())
_AS_A_USER = ["unshare", "--map-user=1000", "--map-group=1000"]  # with no privilege, yet able to run this Python
SITES = {
    "here": [],
    "user": _AS_A_USER,
    "docker": _AS_A_USER,  # which allows no namespaces
    "private": [],  # with no shared file system
    "reboot": [*_UNSHARE, "--time", "--monotonic=3000000", "--boottime=4000000"],  # up for a month, until a suspension
}


@contextlib.contextmanager
def cluster_at(site, folder):
    """Gives the cluster, and what to call while its job is suspended."""

    def start(wrapper):
        command = [*wrapper, sys.executable, "-m", __name__, folder, site]
        subprocess.run(command, cwd=Path(__file__).parents[2], check=True)

    def reboot():
        cluster.down()
        start([])

    start(SITES[site])
    with attach(folder / "cluster") as cluster:
        yield cluster, reboot if site == "reboot" else lambda: None


if __name__ == "__main__":
    if sys.argv[2] == "docker":
        deny(DOCKER)
    stores = {"stores": {"shared": ""}} if sys.argv[2] == "private" else {}
    quick_cluster(Path(sys.argv[1]), cloud={"slots_per_machine": 2}, tuning={"save_every_s": 1}, **stores)
