"""Installs earlier releases, and this code over them.

An image of a rank holds its release's own C and Python, and depends on the processor. So none is stored here: that
release's wheel is built from the repository's history.
"""

import contextlib
import fcntl
import os
import shutil
import subprocess
import sys
import sysconfig
import venv
from functools import partial
from pathlib import Path

from ebbtide.base.port_range import port_ranges
from ebbtide.cluster import attach
from tests.snapshot.hosts import DOCKER, deny

ROOT = Path(__file__).parents[2]
FIRST_WITH_IMAGES, LAST_THAT_UNDID_OUTSIDE_FILES, CURRENT = "ed243df4", "b21e84fa", "current"
RELEASE_0_6_0 = "91f67ddf"
PIP = [sys.executable, "-m", "pip", "--quiet"]
# Earlier releases do not read the variable that keeps parallel tests off each other's ports.
WITH_OWN_PORTS = """
import runpy, ebbtide.cluster.ports, ebbtide.store.servers.plan
ebbtide.store.servers.plan.FREE_PORTS, ebbtide.cluster.ports.FREE_PORTS = {}, {}
runpy.run_module("ebbtide", run_name="__main__", alter_sys=True)
"""


def build_wheel(release, tmp_path_factory):
    """Once for a run of the tests, whose processes have their folders side by side."""
    base = tmp_path_factory.getbasetemp()
    (folder := (base.parent if "PYTEST_XDIST_WORKER" in os.environ else base) / f"wheel-{release}").mkdir(exist_ok=True)
    with open(folder / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not any(folder.glob("*.whl")):
            if (project := ROOT if release == CURRENT else folder / "source") != ROOT:
                subprocess.run(
                    ["git", "archive", "--prefix=source/", "-o", folder / "s.tar", release], cwd=ROOT, check=True
                )
                subprocess.run(["tar", "xf", "s.tar"], cwd=folder, check=True)
            offline = ["--no-index", "--no-deps", "--no-build-isolation"]
            subprocess.run([*PIP, "wheel", *offline, "--wheel-dir", folder, project], check=True)
    return next(folder.glob("*.whl"))


class Install:
    """A Python environment with an Ebbtide of its own, which finds all other packages in the tests' environment."""

    def __init__(self, folder, wheel):
        self.folder = folder
        venv.create(folder, symlinks=True)
        [self.packages] = folder.glob("lib/*/site-packages")
        (self.packages / "others.pth").write_text(sysconfig.get_path("purelib"))
        self.take(wheel)

    def take(self, wheel):
        for metadata in self.packages.glob("ebbtide-*.dist-info"):  # `--target` leaves that of another version
            shutil.rmtree(metadata)
        subprocess.run([*PIP, "install", "--no-deps", "--upgrade", "--target", self.packages, wheel], check=True)

    def ebbtide(self, *words, cwd, is_plain=False):
        start = ["-c", WITH_OWN_PORTS.format(*port_ranges())] if words[0] == "up" else ["-m", "ebbtide"]
        done = subprocess.run(
            [self.folder / "bin/python", *start, *map(str, words)],
            cwd=cwd,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            preexec_fn=partial(deny, DOCKER) if is_plain else None,
        )
        assert done.returncode == 0, done.stdout + done.stderr

    @contextlib.contextmanager
    def up(self, folder, is_plain=False):
        """A client of the cluster that `cluster.toml` describes in that folder."""
        try:
            self.ebbtide("up", "cluster.toml", cwd=folder, is_plain=is_plain)
            with attach(folder / "cluster").client() as client:
                yield client
        finally:
            self.ebbtide("down", "-C", "cluster", cwd=folder)


def printed(client, job):
    return [line for entry in client.logs(job) if entry.rank is not None for line in entry.text.splitlines()]
