"""Names what a block has changed besides its state, so that `--from` can refuse a job that plainly kept more.

It compares fingerprints with those taken after the constructor and `cache`. What cannot be read counts as changed.
No such check is complete, and this one must not grow to try: see journal/starting-from-a-state.md.
"""

import decimal
import os
import random
import sys
from collections.abc import Collection
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from ebbtide.job.api import Block, Job
from ebbtide.job.fingerprints import Look, fingerprint
from ebbtide.job.introspection import attributes_of, dictionary_of, is_own, public_globals
from ebbtide.job.loading.user_code import is_users_file

FORMAT = 4  # the first byte of a stored list of names. Up to 3, the piece held pickles, which nothing reads.
MOST_NAMES = 20


class Variables:
    """Watches one block, from the end of its build."""

    def __init__(self, job: Job, block: Block, blocks_own: Collection[str] = ()) -> None:
        """`blocks_own` names the attributes that the block had before any hook ran."""
        self._job, self._block, self._blocks_own = job, block, blocks_own
        self._built = self._fingerprints()
        self._changed: list[str] = []

    def _fingerprints(self) -> dict[str, bytes | None]:
        roots: dict[str, Any] = {f"self.{name}": value for name, value in attributes_of(self._job).items()}
        for module in filter(is_own, list(sys.modules.values())):
            module_name = dictionary_of(module).get("__name__")
            prefix = "" if module_name == "__main__" else f"{module_name}."
            roots |= {prefix + name: value for name, value in public_globals(module).items()}
        for name, value in vars(self._block).items():
            if name not in self._blocks_own:
                roots[f"block.{name}"] = value
        roots |= {
            "block.cache": self._block.cache,
            "the generator of `random`": hash(random.getstate()),
            "the generator of `numpy.random`": np.random.get_state(legacy=False),
            "the context of `decimal`": (decimal.getcontext().prec, decimal.getcontext().rounding),
            "os.environ": repr(sorted(os.environb.items())),
        }
        mapped = {line.split(maxsplit=5)[-1] for line in Path("/proc/self/maps").read_text().splitlines()}
        libraries = [path for path in mapped if path.endswith(".so") and is_users_file(path) and "/lib/" not in path]
        found = {name: fingerprint(value, look=Look.FOR_A_CHECKPOINT) for name, value in roots.items()}
        unreadable = [name for name in found if not found[name].is_whole] + list(map(os.path.basename, libraries))
        return {name: found[name].digest for name in found} | dict.fromkeys(unreadable)

    def describe(self) -> bytes:
        """The piece to store beside the state. Once anything has changed, it takes no further fingerprints."""
        if not self._changed:
            built, now = self._built, self._fingerprints()
            self._changed = sorted(name for name in built | now if built.get(name) != (now.get(name) or b""))
        return encode_names(self._changed[:MOST_NAMES])


def encode_names(names: list[str]) -> bytes:
    return bytes([FORMAT]) + msgspec.msgpack.encode(names)


def decode_names(piece: memoryview) -> list[str]:
    return msgspec.msgpack.decode(piece[1:], type=list[str])
