"""A real file system of a few MiB that a test can fill up: a tmpfs, in a mount namespace of the test's own."""

import contextlib
import os
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from ebbtide.base.diskspace import is_full

_INSIDE = "EBBTIDE_TEST_MOUNT_NAMESPACE"


def may_mount(test: Callable[..., object]) -> Callable[..., object]:
    """Runs the test again in a process that may mount file systems, which go away with it. Needs no root."""
    if _INSIDE in os.environ:
        return test

    def in_namespace(request: pytest.FixtureRequest, tmp_path: Path) -> None:
        unshare = ["unshare", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"])]
        if subprocess.run([*unshare, "true"]).returncode:
            pytest.skip("this host allows no mount namespace")
        command = [*unshare, sys.executable, "-m", "pytest", "-q", "--tb=short", f"--basetemp={tmp_path}/inner"]
        command.append(request.node.nodeid)
        environment = {**os.environ, _INSIDE: "1"}
        done = subprocess.run(command, cwd=request.config.rootpath, env=environment, capture_output=True, text=True)
        assert done.returncode == 0 and " passed" in done.stdout, done.stdout + done.stderr

    return in_namespace


class SmallDisk:
    """Mounts a file system of this size on the folder. For tests that are marked `may_mount`."""

    def __init__(self, folder: Path, size_mib: int) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", folder], check=True)
        self.folder = folder
        self._filler = folder / "filler"

    def fill(self) -> None:
        with self._filler.open("ab", buffering=0) as filler:
            try:
                while True:
                    filler.write(bytes(1 << 20))
            except OSError as error:
                assert is_full(error)

    def clear(self) -> None:
        self._filler.unlink()

    @contextlib.contextmanager
    def kept_full(self) -> Iterator[None]:
        """Meanwhile, whatever space anybody frees is taken within 10 ms."""
        stop = threading.Event()

        def keep_filling() -> None:
            while not stop.wait(0.01):
                self.fill()

        self.fill()
        thread = threading.Thread(target=keep_filling)
        thread.start()
        try:
            yield
        finally:
            stop.set()
            thread.join()
            self.clear()
