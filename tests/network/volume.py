"""A real GlusterFS volume on this host. Each mount of it has a client and a kernel cache of its own, as a host does.

The servers and the clients are started from volume files, so no service of the host is used. They need root and FUSE.
"""

import os
import shutil
import subprocess
import tempfile
import uuid
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.conftest import eventually

PATH = f"{os.environ['PATH']}:/usr/sbin"
# NFS's defaults trust a name, or its absence, for 30 to 60 s, and a file's size for 3 to 60 s.
AS_LONG_AS_NFS = "--entry-timeout=60", "--negative-timeout=60", "--attribute-timeout=60"
_UNIX = {"transport-type": "socket", "transport.address-family": "unix"}
STAT_PREFETCH = {"performance/md-cache": {"md-cache-timeout": 60}}  # a cache in the client program


def _layer(name, kind, options, below=()):
    lines = [f"volume {name}", f"type {kind}", *(f"option {key} {value}" for key, value in options.items())]
    return "\n".join([*lines, *([f"subvolumes {' '.join(below)}"] if below else []), "end-volume\n"])


def _stack(layers, below=()):
    """The text of a volume file. Each layer lies on the one before, and is named by its type."""
    text = ""
    for kind, options in layers.items():
        text += _layer(name := kind.replace("/", "-"), kind, options, below)
        below = [name]
    return text


class Volume(ExitStack):
    """Its files are spread by name over `bricks`, which are the folders of that many servers."""

    def __init__(self, top, bricks=1):
        super().__init__()
        if os.geteuid() or not (os.path.exists("/dev/fuse") and shutil.which("glusterfsd", path=PATH)):
            pytest.skip("needs root, FUSE, and Debian's glusterfs-server")
        self._top, self._mounts, self._identity = Path(top), 0, uuid.uuid4()
        self.bricks = [self._top / f"brick-{number}" for number in range(bricks)]

    def __enter__(self):
        self._sockets = Path(self.enter_context(tempfile.TemporaryDirectory()))  # their paths must be short
        for brick in self.bricks:
            self._serve(brick)
        return self

    def _serve(self, brick):
        brick.mkdir()
        os.setxattr(brick, "trusted.glusterfs.volume-id", self._identity.bytes)
        listening = {**_UNIX, "transport.socket.listen-path": self._sockets / brick.name}
        layers = {
            "storage/posix": {"directory": brick, "volume-id": self._identity, "reserve": 0},
            "features/locks": {},
            "performance/io-threads": {},
            "protocol/server": {"auth.addr.performance-io-threads.allow": "*", **listening},
        }
        self.callback(shutil.rmtree, brick, ignore_errors=True)
        self._start("glusterfsd", brick.name, _stack(layers))
        eventually((self._sockets / brick.name).exists, 100)

    def mount(self, more_layers=None):
        """One more host's view of the volume. Its client holds writes back, as by default."""
        self._mounts += 1
        (place := self._top / f"mount-{self._mounts}").mkdir()
        names, text = [brick.name for brick in self.bricks], ""
        server = {**_UNIX, "remote-host": "localhost", "remote-subvolume": "performance-io-threads"}
        for name in names:
            text += _layer(name, "protocol/client", {**server, "transport.socket.connect-path": self._sockets / name})
        layers = {"cluster/distribute": {}, "features/utime": {}, "performance/write-behind": {}, **(more_layers or {})}
        self._start("glusterfs", place.name, text + _stack(layers, names), *AS_LONG_AS_NFS, place)
        self.callback(subprocess.run, ["umount", "--lazy", place])
        eventually(lambda: os.path.ismount(place), 100)
        return place

    def _start(self, program, name, text, *words):
        (file := self._top / f"{name}.vol").write_text(text)
        words = [program, "--no-daemon", "--volfile", file, "--log-file", self._top / f"{name}.log", *words]
        self.callback(self.enter_context(subprocess.Popen(words, env=os.environ | {"PATH": PATH})).kill)
