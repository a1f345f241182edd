"""A real GlusterFS volume on this host. Each mount of it has a client and a kernel cache of its own, as a host does.

The server and the clients are started from volume files, so no service of the host is used. They need root and FUSE.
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


def _volume_file(layers):
    """Each layer lies on the one before, and is named by its type."""
    lines, below = [], None
    for kind, options in layers.items():
        lines += [f"volume {(name := kind.replace('/', '-'))}", f"type {kind}"]
        lines += [f"option {key} {value}" for key, value in options.items()]
        lines += [f"subvolumes {below}"] * bool(below) + ["end-volume"]
        below = name
    return "\n".join(lines) + "\n"


class Volume(ExitStack):
    def __init__(self, top):
        super().__init__()
        if os.geteuid() or not (os.path.exists("/dev/fuse") and shutil.which("glusterfsd", path=PATH)):
            pytest.skip("needs root, FUSE, and Debian's glusterfs-server")
        self._top, self._mounts = Path(top), 0

    def __enter__(self):
        (brick := self._top / "brick").mkdir()
        os.setxattr(brick, "trusted.glusterfs.volume-id", (identity := uuid.uuid4()).bytes)
        self._socket = Path(self.enter_context(tempfile.TemporaryDirectory()), "server")  # its path must be short
        listening = {**_UNIX, "transport.socket.listen-path": self._socket}
        layers = {
            "storage/posix": {"directory": brick, "volume-id": identity, "reserve": 0},
            "features/locks": {},
            "performance/io-threads": {},
            "protocol/server": {"auth.addr.performance-io-threads.allow": "*", **listening},
        }
        self.callback(shutil.rmtree, brick, ignore_errors=True)
        self._start("glusterfsd", "server", layers)
        eventually(self._socket.exists, 100)
        return self

    def mount(self, more_layers=None):
        """One more host's view of the volume. Its client holds writes back, as by default."""
        self._mounts += 1
        (place := self._top / f"mount-{self._mounts}").mkdir()
        server = {
            **_UNIX,
            "remote-host": "localhost",
            "transport.socket.connect-path": self._socket,
            "remote-subvolume": "performance-io-threads",
        }
        layers = {
            "protocol/client": server,
            "cluster/distribute": {},
            "features/utime": {},
            "performance/write-behind": {},
            **(more_layers or {}),
        }
        self._start("glusterfs", place.name, layers, *AS_LONG_AS_NFS, place)
        self.callback(subprocess.run, ["umount", "--lazy", place])
        eventually(lambda: os.path.ismount(place), 100)
        return place

    def _start(self, program, name, layers, *words):
        (file := self._top / f"{name}.vol").write_text(_volume_file(layers))
        words = [program, "--no-daemon", "--volfile", file, "--log-file", self._top / f"{name}.log", *words]
        self.callback(self.enter_context(subprocess.Popen(words, env=os.environ | {"PATH": PATH})).kill)
