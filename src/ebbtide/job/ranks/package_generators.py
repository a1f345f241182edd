"""Gives each block its own state of the public random generators of the packages that blocks share, such as SymPy's."""

import ast
import pickle
import random
from functools import partial
from types import ModuleType
from typing import Any

import numpy as np

from ebbtide.job.ranks import sources
from ebbtide.job.ranks.context import Region, memory_of_random, process

_KINDS = (random.Random, np.random.Generator, np.random.RandomState)
_known: list[Any] = [random._inst, np.random.mtrand._rand]


class _PythonGenerator(Region):
    def __init__(self, name: str, generator: random.Random, is_seeded: bool) -> None:
        reset = partial(generator.setstate, generator.getstate()) if is_seeded else generator.seed
        super().__init__(name, [memory_of_random(generator)], reset)
        self._attributes = vars(generator)  # its spare normal deviate

    def read(self) -> list[bytes]:
        return [*super().read(), pickle.dumps(self._attributes)]

    def write(self, image: list[bytes]) -> None:
        super().write(image)
        self._attributes.update(pickle.loads(image[-1]))


class _NumpyGenerator(Region):
    def __init__(self, name: str, generator: Any, is_seeded: bool) -> None:
        self._holder = getattr(generator, "bit_generator", generator)  # a RandomState also has a spare normal deviate
        first = self.read()
        super().__init__(name, [memoryview(b"")], lambda: self.write(first if is_seeded else self._unseeded()))

    def _unseeded(self) -> list[bytes]:
        return [pickle.dumps(type(self._holder)(random.SystemRandom().getrandbits(32)).__getstate__())]

    def read(self) -> list[bytes]:
        return [pickle.dumps(self._holder.__getstate__())]

    def write(self, image: list[bytes]) -> None:
        self._holder.__setstate__(pickle.loads(image[0]))


def _calls_by_name(module: ModuleType) -> dict[str, ast.Call]:
    statements = [one for tree in sources.trees([module]) for one in tree.body]
    return {name: value for one in statements for value, name in sources.flows_in(one) if isinstance(value, ast.Call)}


def note(module: Any, entries: dict[str, Any]) -> None:
    """The job has just imported the module, which has these globals."""
    for key, generator in entries.items():
        if type(generator) not in _KINDS or key[0] == "_" or generator in _known:
            continue
        if not (call := _calls_by_name(module).get(key)):  # another module has made it
            continue
        arguments = [*call.args, *(one.value for one in call.keywords)]
        is_seeded = any(ast.unparse(one) != "None" and not ast.unparse(one).endswith("()") for one in arguments)
        if is_seeded or process.current.index >= 0:  # nothing shows whether the caller of `ebbtide.run` has seeded it
            _known.append(generator)
            _add(f"{module.__name__}.{key}", generator, is_seeded)


def _add(name: str, generator: Any, is_seeded: bool) -> None:
    if type(generator) is random.Random:
        process.add(_PythonGenerator(name, generator, is_seeded), slice(16))
    else:
        process.add(_NumpyGenerator(name, generator, is_seeded))
    if image := process.current.images.get(name):  # the block was restored before it imported the package
        process.regions[name].write(image)
