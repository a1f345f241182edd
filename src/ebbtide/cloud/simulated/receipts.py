"""What each launch token bought, on disk, so that a restarted cloud does not honour a token twice."""

import hashlib
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from ebbtide.cloud.provider import Instance
from ebbtide.store import disk


class Receipt(Struct, frozen=True):
    machines: list[Instance]
    format: Literal[1] = 1


class Receipts:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def keep(self, deployment: str, token: str, machines: list[Instance]) -> None:
        disk.make_folder(self._folder)
        disk.replace(self._path(deployment, token), msgspec.json.encode(Receipt(machines)))

    def find(self, deployment: str, token: str) -> list[Instance] | None:
        try:
            return msgspec.json.decode(self._path(deployment, token).read_bytes(), type=Receipt).machines
        except FileNotFoundError:
            return None

    def _path(self, deployment: str, token: str) -> Path:
        return self._folder / hashlib.sha256(msgspec.json.encode((deployment, token))).hexdigest()
