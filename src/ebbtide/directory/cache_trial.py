"""Tries whether a machine and the controller see at once what the other does in the shared folder.

`base/lookups.py` gets past the kernel's cache, but nothing gets past that of a client program, such as GlusterFS's
`stat-prefetch`. With such a cache jobs would lose output, so a machine passes this trial before it uses a shared tree.

Each side in turn *looks* at some files again and again, while the other changes them. The two talk through the folder
alone, by the names in a listing, so that the trial is the same in every cloud:

    .trials/<token>.asks     the machine is ready, until the controller takes the trial up
    .trials/<token>/said/    an empty file for each thing that a side has said
    .trials/<token>/<side>.<round>/    the files
"""

import itertools
import os
import secrets
import time
from collections.abc import Callable
from enum import StrEnum
from pathlib import Path
from typing import NamedTuple

from ebbtide.base.folders import remove_tree
from ebbtide.base.lookups import Lookups

TRIALS = ".trials"
PATIENCE_S = 60.0  # for each word of the other side
_FIRST_PATIENCE_S = 10.0  # after which a machine asks anew
_ASKS = ".asks"
_QUICK_S = 0.5  # a slower round is repeated, since a cache of a second may have expired by itself
_MOST_ROUNDS = 5
_LISTEN_EVERY_S = 0.01
_OLD, _NEW = b"old", b"new"
_AFTERWARDS = {"replaced": _NEW, "removed": None, "made": _NEW, "lengthened": _OLD + _NEW, "overwritten": _NEW}


class Side(StrEnum):
    MACHINE = "machine"
    CONTROLLER = "controller"


class Miss(NamedTuple):
    """A change that one side did not see."""

    side: Side
    change: str  # a key of `_AFTERWARDS`


def ask(shared: Path) -> Miss | None:
    """The machine's part. Blocks. Raises `TimeoutError` if no controller answers."""
    try:
        return _ask_once(shared, min(_FIRST_PATIENCE_S, PATIENCE_S))
    except TimeoutError:  # a leader that has taken the trial up may have died, and its successor knows nothing of it
        return _ask_once(shared, PATIENCE_S)


def _ask_once(shared: Path, patience_s: float) -> Miss | None:
    folder, lookups = shared / TRIALS / secrets.token_hex(8), Lookups(shared)

    def prepare() -> None:
        for one in folder.parent, folder, folder / "said":
            lookups.make_folder(one)

    lookups.patiently(prepare)
    (request := folder.with_suffix(_ASKS)).touch()
    try:
        party = _Party(folder, Side.MACHINE, Side.CONTROLLER, patience_s)
        return party.look() or party.change()
    finally:
        request.unlink(missing_ok=True)
        remove_tree(folder)


def take_requests(shared: Path) -> list[Path]:
    """The folders of the trials that machines have asked for since the last call."""
    requests = [path for path in (shared / TRIALS).iterdir() if path.suffix == _ASKS]
    for request in requests:
        Lookups(shared).refresh(request)
        request.unlink(missing_ok=True)
    return [request.with_suffix("") for request in requests]


def answer(folder: Path) -> None:
    """The controller's part. Blocks."""
    party = _Party(folder, Side.CONTROLLER, Side.MACHINE, PATIENCE_S)
    try:
        if not party.change():
            party.look()
    except TimeoutError:  # the machine has gone
        remove_tree(folder)


class _Party:
    def __init__(self, folder: Path, own: Side, other: Side, patience_s: float) -> None:
        self._folder, self._own, self._other = folder.resolve(), own, other
        self._lookups, self._patience_s = Lookups(self._folder), patience_s

    def look(self) -> Miss | None:
        for number in range(_MOST_ROUNDS):
            began = time.monotonic()
            missed = self._look_once(number)
            if missed or time.monotonic() - began < _QUICK_S:
                break
        self._say(f"missed.{missed}")
        return Miss(self._own, missed) if missed else None

    def change(self) -> Miss | None:
        """Returns what the other side has missed."""
        for number in itertools.count():
            kind, _, missed = self._hear(f"looks.{number}", "missed.").partition(".")
            if kind == "missed":
                break
            _change(self._folder / f"{self._other}.{number}")
            self._say(f"changed.{number}")
        return Miss(self._other, missed) if missed else None

    def _look_once(self, number: int) -> str:
        """The first change that this side does not see, if any."""
        _lay_out(files := self._folder / f"{self._own}.{number}")
        self._find_missed(files)
        self._say(f"looks.{number}")
        self._hear(f"changed.{number}", meanwhile=lambda: self._find_missed(files))  # so that the cache stays warm
        return self._find_missed(files)

    def _find_missed(self, files: Path) -> str:
        missed = [name for name, contents in _AFTERWARDS.items() if not self._shows(files / name, contents)]
        return missed[0] if missed else ""

    def _shows(self, path: Path, contents: bytes | None) -> bool:
        self._lookups.refresh(path)
        self._lookups.refresh_contents(path)
        try:
            size = path.stat().st_size
            return path.read_bytes() == contents and size == len(contents)
        except OSError as error:
            return contents is None and isinstance(error, FileNotFoundError)

    def _say(self, word: str) -> None:
        os.close(os.open(self._folder / "said" / f"{self._own}.{word}", os.O_WRONLY | os.O_CREAT | os.O_EXCL))

    def _hear(self, *beginnings: str, meanwhile: Callable[[], object] = bool) -> str:
        """The first of the other side's words that begins with one of these."""
        deadline = time.monotonic() + self._patience_s
        while time.monotonic() < deadline:
            for side, _, word in (name.partition(".") for name in os.listdir(self._folder / "said")):
                if side == self._other and word.startswith(beginnings):
                    return word
            meanwhile()
            time.sleep(_LISTEN_EVERY_S)
        raise TimeoutError


def _lay_out(files: Path) -> None:
    """A link keeps each file alive, as the undo journal's does. Otherwise the server's error would clear the cache."""
    files.mkdir()
    for name in _AFTERWARDS.keys() - {"made"}:
        (files / name).write_bytes(_OLD)
        os.utime(files / name, (1, 1))  # so that a change gives it another time, however coarse the server's clock is
        os.link(files / name, files / f"{name}.kept")


def _change(files: Path) -> None:
    (files / "draft").write_bytes(_NEW)
    (files / "draft").replace(files / "replaced")
    (files / "removed").unlink()
    (files / "made").write_bytes(_NEW)
    for name, mode in ("lengthened", "ab"), ("overwritten", "r+b"):
        with open(files / name, mode) as file:
            file.write(_NEW)
