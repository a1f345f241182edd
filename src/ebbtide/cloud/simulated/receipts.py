"""An empty file for each launch token, so that a restarted cloud does not honour one twice."""

import hashlib
from pathlib import Path

import msgspec

from ebbtide.cloud.provider import NoCapacityError
from ebbtide.store import disk


class Receipts:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._ours: set[str] = set()

    def claim(self, deployment: str, token: str) -> None:
        """Refuses a token that an earlier run has seen. Whatever it bought died with that run."""
        name = hashlib.sha256(msgspec.json.encode((deployment, token))).hexdigest()
        if name in self._ours:
            return
        try:
            if (self._folder / name).exists():
                raise NoCapacityError(f"token {token} was used before the cloud restarted")
            disk.make_folder(self._folder)
            disk.replace(self._folder / name, b"")
        except OSError as error:
            raise NoCapacityError(f"the cloud cannot record a launch: {error}") from error
        self._ours.add(name)
