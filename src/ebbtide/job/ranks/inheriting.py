"""Gives a job that starts from another the variables that the other had changed."""

import os
import re
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import cache, cached_property, lru_cache
from types import ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import numpy as np

from ebbtide.job import values
from ebbtide.job.api import JobError
from ebbtide.job.ranks import (
    draws,
    inventory,
    objects,
    offered,
    older_releases,
    origins,
    recipes,
    rejoining,
    resources,
    reworking,
    skipped,
    sources,
    structures,
)
from ebbtide.job.ranks.derived import derived_once, influenced_by, name_in
from ebbtide.job.ranks.inventory import CACHE, SCALARS, Inventory, Item
from ebbtide.job.ranks.objects import Array, Kind, Lost
from ebbtide.job.ranks.restoring import TrustingRestorer
from ebbtide.job.ranks.saving import Keep, state_parts
from ebbtide.job.ranks.skipped import Trial
from ebbtide.job.spec import Variables

# Given whether to use the saved job's parameters, a holder's path and a label: see `reworking`. `...` if it cannot.
WorkOut = Callable[[bool, str, Any], Any]

_IS_EDITED = "is worked out only once, from code that has been edited since"
_STARTS_DIFFERENTLY = "starts differently in this one"
_CHOICE = "Say which is wanted, with `submit --from JOB --variables saved` or `--variables new`"


class _Doubt(NamedTuple):
    """A variable that has been taken, and may start differently in this job."""

    name: str
    first: bytes | None  # its origin in the saved job, if that was saved
    path: str  # of itself, or of what holds it under `label`; or the name of a global generator
    here: bytes | None  # its origin in this job
    label: Any = None
    is_generator: bool = False

    def origin_in(self, built: Inventory, start: draws.Start) -> bytes | None:
        if not (item := built.by_path.get(self.path)):
            return start.generators.get(self.path)
        if self.label is None:
            return item.origin and item.origin[origins.NEAR]
        return built.origin_of((item.first or {}).get(self.label))


class InheritingRestorer(TrustingRestorer):
    """Restores a block for `submit --from`, which starts from another job whose code and parameters may differ.

    Only what that job had changed since its build is taken. Its memos are left, and by default its cache too.
    """

    def __init__(self, choice: Variables, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.taken: list[str] = []
        self.left: list[str] = []
        self._recipes: dict[str, bytes] | None = None
        self.reworked: list[str] = []
        self._doubts: list[_Doubt] = []
        self._reordered: set[int] = set()
        self._choice, self._has_same_code = choice, True
        self._by_field: set[int] = set()  # the ids of the structures that have been dealt with
        # Those of `taken` that have got another object, and were not changed in place; with their holders and labels.
        self._assigned: dict[str, tuple[Item, Any]] = {}
        self._strays: dict[int, str] = {}  # by id: the path of each saved object that this build does not have there
        self._changed_strays: dict[int, Any] = {}
        self._modules: set[str] = set()  # the paths of the saved job's
        self._unchanged: list[
            tuple[Item, Any, str, Any]
        ] = []  # entries left as built: holder, label, name, saved value
        self._changed_globals: list[tuple[str, Any, Any, bool]] = []  # name, value, first, whether its module has it

    def restore(self, import_modules: Callable[[list[str]], None]) -> Any:
        """The state may have become a part of some variable that was left as built. Its values are the saved ones."""

        def import_and_list(names: list[str]) -> None:
            in_script = _as_if_in_script(self._built)
            import_modules(names)
            self._by_path = in_script | self._by_path

        saved, settings = self.state, super().restore(import_and_list)
        if self.version < 3:
            self.set_origins({})
            if self._choice != "saved":
                older_releases.refuse_unsaved(self._built)
        self._place_globals()
        self._place_strays()
        pairs = [(old, (item.first or {}).get(label)) for item, label, _, old in self._unchanged]
        written = (item.obj for key, item in self._built.items.items() if key in self._written)
        if (copies := rejoining.rejoin(pairs, written, self._built)) and self._choice != "saved":
            raise _conflict("a variable", f"would get only a copy of the build's {type(copies[0]).__name__}")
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
                    raise _conflict(name, "has no place in this one")
                conflict = "" if structures.checksum_of(built[path]) == first else _STARTS_DIFFERENTLY
                if self._takes(item.path, name, conflict):
                    structures.set_field(obj, path, value)

    def set_origins(self, saved: dict[str, bytes]) -> None:
        for path in sorted(self._built.by_path.keys() & (Counter(self.taken) - Counter(self._assigned.keys()))):
            item, first = self._built.by_path[path], saved.get(path)
            if item.origin and (first or self.version < 3):
                near = first and first[origins.NEAR], path, item.origin[origins.NEAR]
                self._doubts.append(_Doubt(path, *near, is_generator=objects.is_generator(item.obj)))

    def doubt_generators(self, first: dict[str, bytes | None]) -> None:
        """`first` has a hash of how each global generator that has been taken had begun in the saved job."""
        self._doubts += [_Doubt(f"the state of {name}", one, name, None, None, True) for name, one in first.items()]

    def settle_doubts(
        self,
        start: draws.Start,
        build: Callable[[bool], tuple[Inventory, draws.Start]],
        new_params: list[str],
        has_same_code: bool,
    ) -> None:
        """`build` makes a new build that draws the saved job's seeds, and if asked to has that job's parameters.

        A generator that even then begins otherwise each time has no seed that a parameter could have changed. Any other
        such variable, as a time or an array from `numpy.empty`, is taken unless a new parameter flows into it.
        """
        if self._choice == "saved":
            return
        modules, trial = self._built.own.values(), lru_cache(lambda which: build(which == "former"))
        is_by_clock = sources.seeds_from_clock(modules)
        influenced = influenced_by(modules, new_params) if new_params else {}

        def is_by_chance(doubt: _Doubt, first: bytes, here: bytes | None) -> bool:
            if has_same_code and (not new_params or _former_origin(doubt, lambda: trial("former")) != first):
                return True
            again = doubt.origin_in(*trial(0))
            return (again != here and not self._built.has_drawn) or again != doubt.origin_in(*trial(1))

        for doubt in (one for one in self._doubts if not one.path.startswith(self._offered_paths)):
            first, here = doubt.first, doubt.here or start.generators.get(doubt.path)
            if self.version < 3 and new_params:
                first = _former_origin(doubt, lambda: trial("former"))
            if not first or here in (None, first) or (self._built.has_drawn and doubt.origin_in(*trial(0)) == first):
                continue
            if doubt.is_generator and (is_by_clock or doubt.origin_in(*trial(0)) != doubt.origin_in(*trial(1))):
                continue
            if influenced.keys().isdisjoint(re.findall(r"\w+", doubt.name)[-1:]) and is_by_chance(doubt, first, here):
                continue
            raise _conflict(doubt.name, _STARTS_DIFFERENTLY)

    def set_recipes(self, saved: dict[str, bytes] | None) -> None:
        self._recipes = saved

    def settle_derived(self, new_params: list[str], has_same_code: bool, work_out: WorkOut, trial: Trial) -> None:
        """Deals with what hooks work out only once. Release 0.4.0 saved no recipes, so its numbers are tried out."""
        self._has_same_code = has_same_code
        if self._choice == "saved" or not (self.taken or self._recipes):
            return
        modules = self._built.own.values()
        by_params = derived_once(modules, new_params) if new_params else {}
        old = self._recipes or {}
        differing = recipes.differing_from(old, self._built)
        edited = {name for name, now in differing.items() if now.digest()[recipes.CODE] != old[name][recipes.CODE]}
        causes = dict.fromkeys(differing.keys() - edited, "a value that differs in this one")
        influenced = influenced_by(modules, new_params) if new_params else {}
        for name, cause in by_params.items():
            if name in differing or not recipes.rules_out(modules, name, influenced):
                causes[name] = f"the parameter {cause}, which is new"
        changed = set(map(name_in, self.taken))
        for name, cause in derived_once(modules, new_params, in_place=True).items() if new_params else ():
            if name in changed and (before := trial(True)) and (after := trial(False)):  # an older recipe misses these
                reading = recipes.Reading(self._built, recipes.recipes_of(modules), name)
                if reading.differs_between(before, after):
                    causes[name] = f"the parameter {cause}, which is new"
        may_repeat = cache(lambda name: reworking.may_repeat(name, modules, [*new_params, name], changed))
        holders = {item.path for item, _ in self._assigned.values() if type(item.obj) is not dict}
        holders |= recipes.compiled_names(self._built)

        @cache
        def is_only_printed(name: str) -> bool:
            if name not in differing or not new_params or not (former := trial(True)) or not (new := trial(False)):
                return False
            return differing[name].differs_only_in_log(old[name], former, new, influenced)

        for path in [*self.taken, *sorted(one for one in holders if name_in(one) in differing)]:
            name, (item, label) = name_in(path), self._assigned.get(path, (None, None))
            if name in edited and not has_same_code:
                raise _conflict(path, _IS_EDITED)
            if name not in causes and (has_same_code or self._recipes is not None):
                continue
            saved = objects.entries(item.obj).get(label, ...) if item else ...
            is_simple = reworking.is_plain(saved) and not self._is_in_state(saved) and may_repeat(name)
            former = work_out(True, item.path, label) if item and is_simple else ...
            is_verified = former is not ... and reworking.are_equal(former, saved)
            if name not in causes:
                if former is not ... and inventory.is_setting(saved) and not is_verified:
                    raise _conflict(path, _IS_EDITED)
            elif item and is_verified and (new := work_out(False, item.path, label)) is not ...:
                objects.assign(item.obj, entries := objects.entries(item.obj), {**entries, label: new})
                self.taken.remove(path)
                self.reworked.append(path)
            elif not is_only_printed(name):
                raise _conflict(path, f"is worked out only once from {causes[name]}")

    def settle_unchanged(self, index: int, count: int, trial: Trial) -> None:
        """Deals with what `setup` would now do, in the block of this index, to variables that were left as built."""
        if self._choice == "saved":
            return
        block, names = SimpleNamespace(index=index, count=count), set(map(name_in, (*self.taken, *self.reworked)))
        with suppress(RecursionError):
            for name, value in list(skipped.changes(self._built, trial, block, names, self._has_same_code)):
                if value is ...:
                    raise JobError(
                        f"`setup` would now change self.{name}, but does not run in a job that starts from another. "
                        "Set it in the constructor, or leave it as built with `submit --from JOB --variables saved`"
                    )
                job = self._built.by_path["self"].obj
                objects.assign(job, old := objects.entries(job), {**old, name: value})
                self.reworked.append(f"self.{name}")

    def _is_in_state(self, value: Any) -> bool:
        arrays = (part for part in state_parts(self.state) if isinstance(part, np.ndarray))
        return isinstance(value, np.ndarray) and any(np.may_share_memory(value, array) for array in arrays)

    def settle_environment(
        self, first: Mapping[str, bytes | None], here: Mapping[str, bytes | None], is_as_before: Callable[[str], bool]
    ) -> None:
        """Each has what a build set the changed variables to, in the saved job and in this one.

        `is_as_before` tells that the saved job's parameters would give one the same value in this process.
        """
        for name in sorted(first) if self._choice != "saved" else ():
            if first[name] != here[name] and not (_differ_in_pid(first[name], here[name]) and is_as_before(name)):
                raise _conflict(f"the environment variable {name}", _STARTS_DIFFERENTLY)

    def find(self, path: str, cls: Any) -> Any:
        """The new code may have given an object's class another name, or a subclass."""
        item = self._by_path.get(path)
        is_instance = type(cls) is Lost or (issubclass(type(cls), type) and objects.is_plain(cls))
        self._modules |= {path} if type(cls) is str and cls == ModuleType.__name__ else set()
        if item and is_instance and objects.has_only_attributes(item.obj):
            cls = None
        if id(found := super().find(path, cls)) not in self._built.items:
            self._strays[id(found)] = path
        return found

    def _note_stray(self, obj: Any, is_changed: bool) -> None:
        if is_changed and id(obj) in self._strays:
            self._changed_strays[id(obj)] = obj

    def _place_strays(self) -> None:
        """A variable that seems unchanged may have held a changed object, which this build reaches by another path."""

        def name_of(obj: Any) -> str | None:
            key = id(objects.root_of(obj) if issubclass(type(obj), np.ndarray) else obj)
            met.extend([self._strays[key]] if key in self._changed_strays else ())
            return self._built.name_of(obj)

        for holder, label, name, saved in self._unchanged if self._changed_strays else ():
            met: list[str] = []
            objects.Fingerprint([saved], self._built.own, name_of)
            if met and self._takes(holder.path, name, f"was {met[0]} there, which this job does not have"):
                objects.assign(holder.obj, old := objects.entries(holder.obj), {**old, label: saved})

    def _place_globals(self) -> None:
        """The saved job's script may be a module that this job's script imports, or a module may have a new name."""
        known = set(map(id, self._found.values()))
        new = [one for one in self._built.own.values() if id(one) not in known and id(one) in self._built.items]
        for label, value, first, has_place in self._changed_globals[:]:
            homes = [one for one in new if label in vars(one)]
            if len(homes) + has_place > 1 and self._choice != "saved":
                raise _conflict(label, f"is also a global of {homes[0].__name__}, which that job did not have")
            for home in homes:
                self.set_entries(home, {label: value}, {label: first})

    def note_order(self, obj: Any) -> None:
        if (item := self._built.items.get(id(obj))) and self._takes(item.path, f"the order of {item.path}"):
            self._reordered.add(id(obj))

    @cached_property
    def _offered_paths(self) -> tuple[str, ...]:
        """What lies under these starts as the process's other blocks have left it, so its start shows nothing."""
        paths = (item.path for item in self._built.items.values() if offered.name_of(item.obj))
        return tuple(path + mark for path in paths for mark in ".<")

    def _takes(self, holder: str, name: str, conflict: str = "") -> bool:
        item = self._by_path.get(holder)
        if inventory.is_memo(name):
            memo = f"the memoised values of {name.partition('<')[0]}"
            self.left += [memo] * (memo not in self.left)
            return False
        if self._choice != "saved" and holder.startswith(CACHE):
            self.left.append(name)
            return False
        if conflict and item and self._choice != "saved" and not holder.startswith(self._offered_paths):
            raise _conflict(name, conflict)
        self.taken.append(name)
        return True

    def set_cache(self, cache: Any) -> None:
        if self._choice == "saved" and id(cache) not in self._built.items and type(cache) not in SCALARS:
            self.cache = cache

    def private(self, path: str, position: Any, changed: bool) -> Any:
        return self.handle(path, position if changed else None)

    def same(self, path: str, checksum: bytes) -> Any:
        return super().handle(path, None)

    @cached_property
    def _passed(self) -> set[str]:
        return set(older_releases.passed_variables(self._built))

    def handle(self, path: str, position: Any) -> Any:
        if self.version < 3 and (item := self._by_path.get(path)) and item.kind in (Kind.MUTABLE, Kind.ARRAY):
            is_left = id(item.obj) in objects.shared or path.startswith((CACHE, inventory.CONSTANT))
            older_releases.refuse_changes_to_once(
                self._built, path, () if is_left or self._choice == "saved" else self._passed
            )
        if position and path not in self._found and (item := self._by_path.get(path)):
            is_taken = _fits(item.obj, position[0]) if position[1] is None else self._takes(item.path, item.path)
            return super().handle(path, position if is_taken else None)
        return super().handle(path, None)

    def array(self, path: str | None, checksum: bytes | None, source: Any, scratch: bool, *layout: Any) -> Array:
        item = self._by_path.get(path or "")
        if item and path and item.kind is Kind.ARRAY and type(source) is not int:
            fits = (item.obj.shape, item.obj.dtype, item.obj.strides) == layout[:3]
            if (
                checksum
                or source is None
                or (scratch and not fits)
                or not self._takes(item.path, item.path, "" if fits else "has another shape in this one")
            ):
                return item.obj if fits else super().array(None, None, source, scratch, *layout)
        array = super().array(path, checksum, source, scratch, *layout)
        if path and not item and not checksum and not scratch:
            self._strays[id(array)], self._changed_strays[id(array)] = path, array
        return array

    def set_contents(self, obj: Any, contents: Any, changed: bool) -> None:
        item = self._built.items.get(id(obj))
        if item and changed and not resources.is_kernel(obj) and self._takes(item.path, item.path):
            super().set_contents(obj, contents, changed)

    def set_members(self, obj: Any, members: Any, changed: bool) -> None:
        item = self._built.items.get(id(obj))
        self._note_stray(obj, changed)
        if not item or (changed and self._takes(item.path, item.path)):
            super().set_members(obj, members, changed)

    def set_entries(self, obj: Any, entries: dict[Any, Any], changed: dict[Any, Any]) -> None:
        item, path = self._built.items.get(id(obj)), self._strays.get(id(obj))
        if (item and item.path == "__main__") or (path and type(obj) is Lost and path in self._modules):
            moved = [label for label, first in changed.items() if label in entries and (first is not ... or not item)]
            self._changed_globals += [
                (one, entries[one], changed[one], bool(item) and one in vars(obj)) for one in moved
            ]
        if not item:
            self._note_stray(obj, bool(changed) and path not in self._modules)
            super().set_entries(obj, entries, changed)
            return
        if id(obj) in self._by_field:
            return
        built, taken = objects.entries(obj), {}
        if not isinstance(obj, dict) and any(type(label) is tuple for label in changed):  # a sequence is one value
            words = changed.items() if objects.is_c_data(obj) else ()  # the others are left as built
            differs = any(
                first not in (..., built.get(at), self._built.origin_of(built.get(at))) for at, first in words
            )
            if self._takes(item.path, item.path, _STARTS_DIFFERENTLY * differs):
                super().set_entries(obj, entries, changed)
            return
        self._unchanged += [
            (item, label, inventory.path_of(item.path, label, place), value)
            for place, (label, value) in enumerate(entries.items())
            if label in built and label not in changed and value is not built[label] and objects.can_change(value)
        ]
        new: dict[Any, Any] = dict.fromkeys(built, Keep)
        for place, (label, first) in enumerate(changed.items()):
            here = (item.first or {}).get(label, built.get(label, first))  # it may have been set by another name
            origin, conflict = self._built.origin_of(here) if label in built else None, ""
            is_origin, name = type(first) is bytes, inventory.path_of(item.path, label, place)
            if not is_origin and first is not ... and inventory.is_setting(here) and _differ(first, here):
                conflict = f"starts at {here!r:.60} in this one, not at {first!r:.60}"
            if self._takes(item.path, name, conflict):
                self._assigned[name] = item, label
                is_unknown = first is ... and self.version < 3
                if (is_origin or is_unknown) and id(entries.get(label)) not in self._built.items:
                    self._doubts.append(_Doubt(name, first if is_origin else None, item.path, origin, label))
                taken[label] = here if inventory.is_setting(here) else origin or ...
                new[label] = entries.get(label, Keep)
        deleted = taken.keys() - entries.keys()
        order = dict.fromkeys([*(() if id(obj) in self._reordered else built), *entries, *new])
        super().set_entries(obj, {label: new[label] for label in order if label in new and label not in deleted}, taken)


def _conflict(name: str, why: str) -> JobError:
    return JobError(f"{name} had changed in the saved job, but {why}. {_CHOICE}")


def _differ_in_pid(first: bytes | None, here: bytes | None) -> bool:
    parts = re.split(rb"(?<!\d)%d(?!\d)" % os.getpid(), here or b"")
    return len(parts) > 1 and bool(re.fullmatch(rb"\d+".join(map(re.escape, parts)), first or b""))


def _fits(resource: Any, position: int | None) -> bool:
    """A writer goes back to its place only if its file has come along, and so is longer than the build has left it."""
    file = getattr(resource, "stream", resource)  # of a log handler
    if position is None or position == resources.AT_END or not getattr(file, "writable", bool)():
        return True
    here, size = (resources.position_of(resource) or (0,))[0], os.fstat(file.fileno()).st_size
    return here != size >= position


def _former_origin(doubt: _Doubt, build: Callable[[], tuple[Inventory, draws.Start]]) -> bytes | None:
    """Release 0.4.0 saved no origins, so they are taken from a build with the saved job's parameters."""
    try:
        return doubt.origin_in(*build())
    except JobError:
        raise _conflict(doubt.name, "may start differently in this one, which needs other parameters") from None


def _as_if_in_script(built: Inventory) -> dict[str, Item]:
    """The variables of the job's modules, by the paths that they would have in its script, where those are distinct."""
    paths = [(*path.partition(".")[::2], item) for path, item in built.by_path.items()]
    moved = [(f"__main__.{rest}", item) for module, rest, item in paths if rest and module in built.own]
    uses = Counter(path for path, _ in moved)
    return {path: item for path, item in moved if uses[path] == 1}


def _differ(first: Any, here: Any) -> bool:
    if type(first) is tuple or type(here) is tuple:
        return type(first) is not type(here) or len(first) != len(here) or any(map(_differ, first, here))
    are_times = origins.is_time(first) and origins.is_time(here)
    return bool(first != here) and repr(first) != repr(here) and not are_times  # NaN equals nothing
