"""Gives a job that starts from another the variables that the other had changed."""

from collections.abc import Callable
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from ebbtide.job import values
from ebbtide.job.api import JobError
from ebbtide.job.ranks import draws, inventory, objects, resources, sources, structures
from ebbtide.job.ranks.inventory import CACHE, SCALARS, Inventory
from ebbtide.job.ranks.objects import Array, Kind
from ebbtide.job.ranks.restoring import TrustingRestorer
from ebbtide.job.ranks.saving import Keep, state_parts
from ebbtide.job.spec import Variables

_STARTS_DIFFERENTLY = "starts differently in this one"
_CHOICE = "Say which is wanted, with `submit --from JOB --variables saved` or `--variables new`"


class _Doubt(NamedTuple):
    """A variable that has been taken, and starts differently in this job, though perhaps only by unseeded draws."""

    name: str
    first: bytes  # its `origin` in the saved job
    path: str  # of itself, or of what holds it under `label`; or the name of a global generator
    label: Any
    is_generator: bool = False

    def origin_in(self, built: Inventory, start: draws.Start) -> bytes | None:
        if not (item := built.by_path.get(self.path)):
            return start.generators.get(self.path)
        return item.origin if self.label is None else built.origin_of((item.first or {}).get(self.label))


class InheritingRestorer(TrustingRestorer):
    """Restores a block for `submit --from`, which starts from another job whose code and parameters may differ.

    Only what that job had changed since its build is taken. Its memos are left, and by default its cache too.
    """

    def __init__(self, choice: Variables, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.taken: list[str] = []
        self.left: list[str] = []
        self._doubts: list[_Doubt] = []
        self._reordered: set[int] = set()
        self._choice = choice
        self._by_field: set[int] = set()  # the ids of the structures that have been dealt with

    def restore(self, import_modules: Callable[[list[str]], None]) -> Any:
        """The state may have become a part of some variable that was left as built. Its values are the saved ones."""
        saved, settings = self.state, super().restore(import_modules)
        if self.state is not saved:
            for old, new in zip(state_parts(saved), state_parts(self.state), strict=False):
                if type(old) is type(new) is np.ndarray and old.shape == new.shape and new.flags.writeable:
                    new[...] = old
            if values.checksum(values.dump_state(self.state)) != values.checksum(values.dump_state(saved)):
                raise JobError(f"the state is a part of a variable that this job builds differently. {_CHOICE}")
        return settings

    def changed_fields(self, obj: Any, fields: dict[Any, tuple[bytes, Any]]) -> None:
        if item := self._built.items.get(id(obj)):
            self._by_field.add(id(obj))
            built = structures.fields_of(obj)
            for path, (first, value) in fields.items():
                name = ".".join((item.path, *path))
                if path not in built or (type(value) is bytearray and len(value) != len(built[path])):
                    raise JobError(f"{name} had changed in the saved job, but has no place in this one. {_CHOICE}")
                conflict = "" if structures.checksum_of(built[path]) == first else _STARTS_DIFFERENTLY
                if self._takes(item.path, name, conflict):
                    structures.set_field(obj, path, value)

    def set_origins(self, origins: dict[str, bytes]) -> None:
        for path in sorted(origins.keys() & self.taken & self._by_path.keys()):
            if (item := self._by_path[path]).origin not in (None, origins[path]):
                self._doubts.append(_Doubt(path, origins[path], path, None, objects.is_generator(item.obj)))

    def doubt_generators(self, first: dict[str, bytes | None], start: draws.Start) -> None:
        """`first` has a hash of how each global generator that has been taken had begun in the saved job."""
        for name, origin in first.items():
            if origin and start.generators.get(name, origin) != origin:
                self._doubts.append(_Doubt(f"the state of {name}", origin, name, None, True))

    def settle_doubts(self, build: Callable[[], tuple[Inventory, draws.Start]]) -> None:
        """`build` makes a new build that draws the saved job's seeds, so that only code and parameters can differ.

        A generator that even then begins otherwise each time has no seed that a parameter could have changed.
        """
        trial = lru_cache(lambda _: build())
        is_by_clock = sources.seeds_from_clock(self._built.own.values())
        for doubt in self._doubts if self._choice != "saved" else ():
            if self._built.has_drawn and doubt.origin_in(*trial(0)) == doubt.first:
                continue
            if doubt.is_generator and (is_by_clock or doubt.origin_in(*trial(0)) != doubt.origin_in(*trial(1))):
                continue
            raise JobError(f"{doubt.name} had changed in the saved job, but {_STARTS_DIFFERENTLY}. {_CHOICE}")

    def note_order(self, obj: Any) -> None:
        if (item := self._built.items.get(id(obj))) and self._takes(item.path, f"the order of {item.path}"):
            self._reordered.add(id(obj))

    def _takes(self, holder: str, name: str, conflict: str = "") -> bool:
        item = self._by_path.get(holder)
        if inventory.is_memo(name):
            memo = f"the memoised values of {name.partition('<')[0]}"
            self.left += [memo] * (memo not in self.left)
            return False
        if self._choice != "saved" and holder.startswith(CACHE):
            self.left.append(name)
            return False
        if conflict and item and self._choice != "saved":
            raise JobError(f"{name} had changed in the saved job, but {conflict}. {_CHOICE}")
        self.taken.append(name)
        return True

    def set_cache(self, cache: Any) -> None:
        if self._choice == "saved" and id(cache) not in self._built.items and type(cache) not in SCALARS:
            self.cache = cache

    def handle(self, path: str, position: Any) -> Any:
        reads = position and position[1] is None and not getattr(super().handle(path, None), "writable", bool)()
        self.left += [path] if position and position[1] else []  # a temporary file or a database in memory
        self._found.pop(path, None)
        return super().handle(path, position if reads else None)

    def array(self, path: str | None, checksum: bytes | None, source: Any, scratch: bool, *layout: Any) -> Array:
        item = self._by_path.get(path or "")
        if item and path and item.kind is Kind.ARRAY and type(source) is not int:
            fits = (item.obj.shape, item.obj.dtype, item.obj.strides) == layout[:3]
            if (
                checksum
                or source is None
                or (scratch and not fits)
                or not self._takes(path, path, "" if fits else "has another shape in this one")
            ):
                return item.obj if fits else super().array(None, None, source, scratch, *layout)
        return super().array(path, checksum, source, scratch, *layout)

    def set_contents(self, obj: Any, contents: Any, changed: bool) -> None:
        item = self._built.items.get(id(obj))
        if item and changed and not resources.is_kernel(obj) and self._takes(item.path, item.path):
            super().set_contents(obj, contents, changed)

    def set_members(self, obj: Any, members: Any, changed: bool) -> None:
        item = self._built.items.get(id(obj))
        if not item or (changed and self._takes(item.path, item.path)):
            super().set_members(obj, members, changed)

    def set_entries(self, obj: Any, entries: dict[Any, Any], changed: dict[Any, Any]) -> None:
        if not (item := self._built.items.get(id(obj))):
            super().set_entries(obj, entries, changed)
            return
        if id(obj) in self._by_field:
            return
        if not isinstance(obj, dict) and any(type(label) is tuple for label in changed):  # a sequence is one value
            if self._takes(item.path, item.path):
                super().set_entries(obj, entries, changed)
            return
        built, taken = objects.entries(obj), {}
        new: dict[Any, Any] = dict.fromkeys(built, Keep)
        for place, (label, first) in enumerate(changed.items()):
            here = built.get(label, first)
            origin, conflict = self._built.origin_of(here), ""
            is_origin, name = type(first) is bytes, inventory.path_of(item.path, label, place)
            if not is_origin and first is not ... and inventory.is_setting(here) and _differ(first, here):
                conflict = f"starts at {here!r:.60} in this one, not at {first!r:.60}"
            if self._takes(item.path, name, conflict):
                if is_origin and origin not in (None, first):
                    self._doubts.append(_Doubt(name, first, item.path, label))
                taken[label] = here if inventory.is_setting(here) else origin or ...
                new[label] = entries.get(label, Keep)
        deleted = taken.keys() - entries.keys()
        order = dict.fromkeys([*(() if id(obj) in self._reordered else built), *entries, *new])
        super().set_entries(obj, {label: new[label] for label in order if label in new and label not in deleted}, taken)


def _differ(first: Any, here: Any) -> bool:
    if type(first) is tuple or type(here) is tuple:
        return type(first) is not type(here) or len(first) != len(here) or any(map(_differ, first, here))
    are_times = inventory.is_time(first) and inventory.is_time(here)
    return bool(first != here) and repr(first) != repr(here) and not are_times  # NaN equals nothing
