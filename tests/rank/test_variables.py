"""What `--from` is told of a block's variables."""

import decimal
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


def test_a_changed_precision_is_named_but_a_mere_use_of_it_is_not(monkeypatch):
    monkeypatch.setattr(variables, "is_own", lambda module: False)
    with decimal.localcontext(decimal.Context()) as context:
        used, changed = (variables.Variables(Slotted(), SimpleNamespace(cache=None)) for _ in range(2))
        decimal.Decimal(1) / 3
        assert b"decimal" not in used.describe()
        context.prec += 1
        assert "the context of `decimal`" in variables.decode_names(changed.describe())
