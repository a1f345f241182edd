"""Finds the etcd and Garage programs on this host, and checks that their versions are ones that we can run safely."""

import os
import re
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

Version = tuple[int, ...]

OLDEST_ETCD = (3, 4, 16)  # the only release in conda-forge, so a host may have nothing newer
# By release series, the oldest etcd that its makers recommend for production. Before 3.5.6, a crash can corrupt data.
RECOMMENDED_ETCD = {(3, 4): (3, 4, 22), (3, 5): (3, 5, 6)}
NEWEST_TRIED_ETCD = (3, 5)  # the launcher reads etcd's log itself, and a newer series may change that
GARAGE_SERIES = 2  # the launcher drives version 2 of the admin API
_ANSWER_S = 30.0
_HOW_TO_INSTALL = (
    "Install it (scripts/install-servers in Ebbtide's source does), and put its folder on PATH or in EBBTIDE_SERVERS"
)


class LaunchError(Exception):
    """The member cannot run until an operator fixes the cause."""


@dataclass(frozen=True)
class Etcd:
    """An installation of etcd."""

    server: str
    version: Version
    defragmenter: str  # the tool that defragments the file of a member that is stopped

    @property
    def warning(self) -> str | None:
        if self.version[:2] > NEWEST_TRIED_ETCD:
            tried = _dotted(NEWEST_TRIED_ETCD)
            return f"etcd {_dotted(self.version)} is newer than any that Ebbtide is tested with, which is up to {tried}"
        recommended = _recommended(self.version)
        if self.version >= recommended:
            return None
        return (
            f"etcd {_dotted(self.version)} is older than its makers recommend; install {_dotted(recommended)} or later"
        )


def find_etcd(programs: Path | None = None) -> Etcd:
    """Looks in the folder `programs` if there is one, else in $EBBTIDE_SERVERS if that is set, else on PATH."""
    server = _find("etcd", programs)
    output = _run(server, "--version")
    found = re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", output)
    if not found:
        raise LaunchError(f"{server} does not say which version of etcd it is: {output[:200]!r}")
    version = tuple(map(int, found.groups()))
    if version[0] != 3 or version < OLDEST_ETCD or (3, 5) <= version < _recommended(version):
        needed = " or ".join(map(_dotted, RECOMMENDED_ETCD.values()))
        raise LaunchError(
            f"{server} is etcd {_dotted(version)}; Ebbtide needs etcd 3, from {needed} on. {_HOW_TO_INSTALL}"
        )
    return Etcd(server, version, _find("etcdutl" if version >= (3, 6) else "etcdctl", programs))


def find_garage(programs: Path | None = None) -> str:
    """Looks where `find_etcd` does."""
    server = _find("garage", programs)
    output = _run(server, "--version")
    if found := re.match(r"garage (?:cargo:|git:)?v?(\d+)\.\d+", output):
        right_series = int(found[1]) == GARAGE_SERIES
    else:  # a build such as conda-forge's names only a commit, so we look for a command that came with version 2
        right_series = "json-api" in _run(server, "--help")
    if not right_series or "sqlite" not in output:
        raise LaunchError(
            f"{server} is {output[:200]!r}; Ebbtide needs Garage {GARAGE_SERIES}, built with sqlite. {_HOW_TO_INSTALL}"
        )
    return server


def _find(program: str, programs: Path | None) -> str:
    folder = programs or os.environ.get("EBBTIDE_SERVERS") or None
    found = shutil.which(program, path=folder)
    if found is None:
        raise LaunchError(f"{program} is not in {folder or 'PATH'}. {_HOW_TO_INSTALL}")
    return os.path.abspath(found)


def _run(program: str, option: str) -> str:
    try:
        return subprocess.check_output(
            [program, option], env={}, stderr=subprocess.STDOUT, text=True, errors="replace", timeout=_ANSWER_S
        ).strip()
    except (OSError, subprocess.SubprocessError) as error:
        raise LaunchError(f"cannot run {program}: {error}") from None


def _recommended(version: Version) -> Version:
    return RECOMMENDED_ETCD.get((version[0], version[1]), version)


def _dotted(version: Version) -> str:
    return ".".join(map(str, version))
