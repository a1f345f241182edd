"""What `--from` is told of a block's variables."""

from dataclasses import dataclass
from types import SimpleNamespace

import ebbtide
from ebbtide.rank import variables


@dataclass(slots=True)
class Slotted(ebbtide.Job):
    dt: float = 1.0
    nu: float = 1.0

    def setup(self, block): ...

    def step(self, block, state): ...


def test_a_changed_attribute_in_a_slot_or_on_the_block_is_named(monkeypatch):
    monkeypatch.setattr(variables, "is_own", lambda module: False)  # leaves out all the tests' modules
    watch = variables.Variables(job := Slotted(), block := SimpleNamespace(cache=None))
    job.dt = block.dt = 0.5
    named = variables.decode_names(watch.describe())
    assert [name for name in named if name.startswith(("self.", "block."))] == ["block.dt", "self.dt"]
