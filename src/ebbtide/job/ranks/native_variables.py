"""Saves and restores one block's share of the job's compiled libraries.

The words that have changed since the block was built travel with it: those of static variables, and those of the memory
that the build allocated. A word that has come to hold an address cannot.
"""

import ctypes
import re
import weakref
from collections.abc import Iterator, Mapping
from contextlib import ExitStack
from functools import cached_property
from typing import Any

import numpy as np

from ebbtide.job.api import JobError
from ebbtide.job.ranks import (
    allocations,
    c_files,
    c_handles,
    c_pools,
    c_positions,
    c_threads,
    callable_globals,
    compiled_modules,
    fortran,
    garbage,
    heap,
    late_memory,
    native,
    openmp,
    patches,
    rewriting,
    unreached,
)
from ebbtide.job.ranks.allocations import Allocations, Root
from ebbtide.job.ranks.allocator_calls import TOO_MANY, AllocatorCalls
from ebbtide.job.ranks.context import Context
from ebbtide.job.ranks.heap import Span, words_of
from ebbtide.job.ranks.losses import LostError
from ebbtide.job.ranks.native import Library, Load
from ebbtide.job.ranks.objects import Array

Saved = dict[str, Any]  # by a name for the log. A text says why something could not be saved

_UNITS, _DESCRIPTORS = "its Fortran units", "the descriptors of its compiled code"
_HANDLES = "the pointers in its arrays"
_PRIVATE = "a threadprivate variable of {}"
_COMPILED = "<compiled>"  # begins the key of a library that the job has made, whose path says nothing
_OLD_NAME = re.compile(r"(?:.* of (?P<library>.+) \(word (?P<word>\d+)\)|(?P<handle>.+?))(?P<words>(?:->\d+)*)")


class NativeVariables:
    """One block's static variables and C memory. Its context must be the current one in every call."""

    def __init__(
        self,
        context: Context,
        handles: dict[str, int],
        arrays: list[Array],
        by_path: dict[str, Array],
        calls: AllocatorCalls,
    ) -> None:
        """`handles` are the addresses that the job's variables hold. `arrays` are those that Python carries."""
        self._context, self._inherits = context, None
        self._lasting = garbage.collect(context)  # the build's objects are never garbage, since they are listed
        self._pending: Saved = {}  # what was restored for libraries that have not been loaded yet
        # The libraries that the build has not used are kept apart, since another worker may not have loaded them.
        self._first = {one: one.image() for one in native.libraries() if not self._is_untouched(one.load)}
        roots = {("", path, 0): address for path, address in handles.items() if native.has_libraries()}
        self._handles = c_handles.ArrayHandles(by_path)
        roots |= self._handles.roots if native.has_libraries() else {}
        compiled_modules.note_built()
        self._states = compiled_modules.States(context)
        roots |= self._states.roots
        self._teams = {one: one.team.images() for one in native.libraries() if one.team}
        for library, images in self._teams.items():
            roots |= openmp.roots_of(images, _PRIVATE.format(self._keys()[library]))
        for library, image in self._first.items():
            roots |= {root: int(words_of(image)[at // 8]) for root, at in library.roots(image, library.name).items()}
        owned, views = ([heap.span_of(one) for one in arrays if one.flags.owndata == owns] for owns in (True, False))
        shares = [one.load.share_of(context)[1] for one in native.libraries()]
        loaded = {share.starts[one.target] + one.offset for share in shares for one in share.pointers}
        self._built = unreached.follow(roots, owned, views, calls, loaded)
        self._built.suspect(lambda address: calls.may_dangle(address) and address not in loaded)
        self._has_overflowed = calls.has_overflowed()
        self._units = fortran.units_of(context)
        self._units.note_built()
        self._descriptors = c_files.Descriptors(context)
        self._first_token = c_positions.token()
        calls.release(set(self._built.starts))

    def save_positions(self) -> Any:
        """Those of `c_positions`, which are kept apart, since a change to them says nothing about the job."""
        return c_positions.save(self._first_token, self.spans)

    def restore_positions(self, saved: Any, inherits: Any) -> None:
        c_positions.restore(saved, dict if inherits else self.spans)  # another job's strings may differ

    def points_into(self, start: int, size: int) -> bool:
        low, high = np.searchsorted(self._addresses, np.array([start, start + size], np.uint64))
        return bool(low < high)

    @cached_property
    def _addresses(self) -> heap.Words:
        """Those that the build has left in C memory, in order."""
        held = [value for first in self._built.first for _, value in heap.candidates_in(first)]
        return np.sort(np.array([*self._built.values, *held], np.uint64))

    def carries(self, path: str) -> bool:
        return path in self._whole_objects

    @cached_property
    def _whole_objects(self) -> set[str]:
        """The paths of the compiled objects that point only to memory which travels, and which holds no object."""
        memory = heap.Heap()
        followed = {self._built.roots[~one.holder] for one in self._built.pointers if one.holder < 0}
        followed |= {
            root
            for root, at in zip(self._built.roots, self._built.values, strict=True)
            if _needs_no_following(at, memory)
        }
        whole = followed - self._built.roots_of_objects()
        paths = {root: root[1].rpartition("->")[0] for root in self._built.roots}
        return {paths[root] for root in whole} - {paths[root] for root in paths.keys() - whole}

    def has_more_to_read(self) -> bool:
        """Whether the build has left a file open, short of its end."""
        streams = (one for memory in self._all_allocations() for one in memory.streams.values())
        return any(one.has_more_to_read for one in streams) or self._units.has_more_to_read()

    def _is_untouched(self, load: Load) -> bool:
        images, memory = load.share_of(self._context)
        return all(one.image() == image for one, image in images.items()) and memory.is_unchanged()

    def _all_allocations(self) -> list[Allocations]:
        loads = {one.load: None for one in native.libraries() if one not in self._first}
        return [self._built, *(load.share_of(self._context)[1] for load in loads)]

    def _keys(self) -> dict[Library, str]:
        """For each library, a name that is the same on every worker."""
        keys: dict[Library, str] = {}
        for library in native.libraries():
            if not rewriting.is_new(library.name):
                key = rewriting.shipped_name(library.name) or library.file_name
            else:
                key = _COMPILED if library.load.loader() is self._context else f"{_COMPILED} by another block"
            keys[library] = key + "'" * sum(one.rstrip("'") == key for one in keys.values())
        return keys

    def spans(self) -> dict[tuple[Any, ...], Span]:
        """The memory that travels, under names that are the same in every build."""
        keys, spans = {library.name: key for library, key in self._keys().items()}, dict[tuple[Any, ...], Span]()
        for library in native.libraries():
            spans |= {(keys[library.name], at): heap.span_of(part) for at, part in enumerate(library.parts)}
        for memory in self._all_allocations():
            spans |= {(keys.get(path[0], ""), *path[1:]): span for path, span in memory.spans()}
        # A new build has none of these, so a view of one counts as lost.
        return spans | {(late_memory.NAME, start): (start, start + size) for start, size in self._built.buffers.items()}

    def memories(self) -> Iterator[tuple[str, memoryview]]:
        """All that travels, each piece with a name for the log."""
        for library in native.libraries():
            yield from ((f"a static variable of {library.file_name}", part) for part in library.parts)
        for memory in self._all_allocations():
            for start, first in zip(memory.starts, memory.first, strict=True):
                yield "memory that compiled code has allocated", heap.view(start, len(first))
        yield from ((late_memory.NAME, heap.view(*one)) for one in self._built.buffers.items())

    def save(self) -> Saved:
        compiled_modules.refuse_changed_modules()
        self._restore_pending()
        garbage.collect(self._context, self._lasting)
        saved, keys = self._pending | self._states.losses(), self._keys()
        images = {library: library.image() for library in keys}
        for library, key in keys.items():
            first = self._first.get(library) or library.load.share_of(self._context)[0][library]
            if library.has_freed_pinned:
                saved[key] = (
                    f"{library.file_name} has freed memory that it allocated as it loaded, behind a hidden pointer"
                )
            elif images[library] != first:
                saved[key] = _save_statics(library, first, images[library])
            name = _PRIVATE.format(key)
            if library.team and (threads := library.team.save(self._teams.get(library, {}), name)):
                facts = key, library.signature, library.file_name
                saved[name] = threads if isinstance(threads, str) else {"team": facts, "threads": threads}
        if self._has_overflowed and native.has_libraries():
            saved["its C memory"] = f"the block's compiled code has made {TOO_MANY}. Allocate whole arrays"
        if handles := self._handles.save():
            saved[_HANDLES] = handles
        if units := self._units.save():
            saved[_UNITS] = units
        if positions := self._descriptors.save():
            saved[_DESCRIPTORS] = positions
        by_path = {library.name: library for library in keys}
        has_threads = any(one.starts_threads for one in keys)  # which may hold the addresses of buffers

        def value_of(root: Root) -> int | None:
            if not (library := by_path.get(root[0])):
                return None
            offset = next(one.offset for one in library.variables if one.name == root[1])
            return int(words_of(images[library])[(offset + root[2]) // 8])

        for memory in self._all_allocations():
            for root in memory.unknown:
                if root[0] in by_path and not by_path[root[0]].imports.isdisjoint(("mmap", "mmap64")):
                    name = allocations.describe(root)
                    saved[name] = f"{name} leads to memory from `mmap`, which cannot be saved"
            if changes := memory.save(value_of, takes_buffers=memory is self._built and not has_threads):
                roots = {at: root for at, root in changes["roots"].items() if not native.is_scratch(root[0])}
                used = {by_path[path] for path, _, _ in roots.values() if path}
                changes["libraries"] = {keys[one]: (one.signature, one.file_name) for one in used}
                changes["roots"] = {at: (root[0] and keys[by_path[root[0]]], *root[1:]) for at, root in roots.items()}
                saved[f"the C memory of {', '.join(sorted(changes['libraries'])) or 'its handles'}"] = changes
        return saved

    def restore(self, saved: Saved, inherits: Any) -> None:
        """Raises LostError, or JobError if `inherits` says that another job has saved them and they do not fit."""
        self._pending, self._inherits = saved, inherits
        callable_globals.give_copies()  # an earlier release saved none
        with ExitStack() as kept:
            if any(one.pools for one in native.libraries()):
                kept.enter_context(c_threads.conditions_kept(c_pools.threads, self.spans().values()))
            for table in filter(None, (one.random_table for one in native.libraries())):
                table.note()
                kept.enter_context(table.replacing())
            self._restore_pending()
        if self._pending:
            native.awaited[self._context] = weakref.WeakMethod(self._restore_pending)

    def _restore_pending(self) -> None:
        saved, self._pending = self._pending, {}
        for name, changes in saved.items():
            if isinstance(changes, str):
                raise LostError(changes)
            if name == _HANDLES:
                self._handles.restore(changes)
                continue
            if name in (_UNITS, _DESCRIPTORS):
                (self._units if name == _UNITS else self._descriptors).restore(changes, bool(self._inherits))
                continue
            if not isinstance(changes, dict):
                is_done = self._restore_old(name, changes)
            elif "team" in changes:
                is_done = self._restore_team(name, changes)
            elif "roots" in changes:
                is_done = self._restore_memory(changes)
            elif library := self._find(name, *changes["library"]):
                is_done = _restore_statics(library, changes, self._inherits)
            else:
                is_done = native.is_scratch(changes["library"][1])
            if not is_done:
                self._pending[name] = changes

    def _find(self, key: str, signature: str, file_name: str) -> Library | None:
        """The library that was saved under this key, if it has been loaded."""
        keys = self._keys()
        for library in keys:
            if (
                keys[library] == key
                and "another" not in key
                and (library.signature == signature or self._inherits or _COMPILED not in key)
            ):
                return library
        if _COMPILED in key:  # at a fixed path or under `ebbtide.once`, whichever block comes first loads it
            alike = [one for one in keys if _COMPILED in keys[one] and one.signature == signature]
            own = [one for one in alike if one.load.loader() is self._context]
            return next(iter(own or (alike if len(alike) == 1 else ())), None)
        moved = [one for one in keys if self._inherits and one.file_name == file_name]
        return moved[0] if len(moved) == 1 else None

    def _restore_team(self, name: str, changes: Saved) -> bool:
        _, signature, file_name = changes["team"]
        if not (library := self._find(*changes["team"])):
            return native.is_scratch(file_name)
        if library.signature != signature or not library.threads_parts:
            raise LostError(f"{name} had changed in the saved job, but cannot be told in this build of the library")
        if library.team:
            library.team.restore(changes["threads"], name)
        return bool(library.team)

    def _restore_memory(self, changes: Saved) -> bool:
        libraries = {key: self._find(key, *facts) for key, facts in changes["libraries"].items()}
        if not all(one or native.is_scratch(changes["libraries"][key][1]) for key, one in libraries.items()):
            return False
        paths = {"": ""} | {key: one.name for key, one in libraries.items() if one}
        roots = {at: (paths[key], name, byte) for at, (key, name, byte) in changes["roots"].items() if key in paths}
        memories = self._all_allocations()
        places = {root: memory for memory in memories for root in memory.roots}
        for memory in memories:
            if its := {at: root for at, root in roots.items() if places.get(root, self._built) is memory}:
                memory.restore(changes, its, self._inherits)
        return True

    def changed_hidden_memory(self) -> set[str]:
        """Names the allocations that have changed, and to which no plain pointer leads."""
        changes = (one for one in self.save().values() if isinstance(one, dict) and "roots" in one)
        return {name for one in changes for _, name, *_ in one["roots"].values() if unreached.HIDDEN in name}

    def _restore_old(self, name: str, patch: patches.Patch) -> bool:
        """Formats 1 and 2 name a library by its file, and memory by the word and the pointers that led to it."""
        libraries = sorted(native.libraries(), key=lambda one: one.load.loader() is self._context)
        by_name, found = {one.file_name: one for one in libraries}, _OLD_NAME.fullmatch(name)
        assert found
        if library := by_name.get(name.rstrip("'")):
            library.write(library.split(_patched(name, patch, library.image())))
            return True
        root: Root = "", found["handle"], 0
        if library := by_name.get((found["library"] or "").rstrip("'")):
            offset, _, variable = library.variable_at(8 * int(found["word"]))
            root = library.name, variable, 8 * int(found["word"]) - offset
        for memory in self._all_allocations():
            if target := memory.at_path(root, map(int, found["words"].split("->")[1:])):
                target[:] = _patched(name, patch, target.tobytes())
                return True
        return ".so" not in name or bool(found["library"]) or native.is_scratch(name)


def _needs_no_following(address: int, memory: heap.Heap) -> bool:
    """Whether it lies in a library, or is a memory view of Cython's, beside which its holder points to the data."""
    if memory.is_object(address):
        return hasattr(ctypes.py_object.from_address(address + 8).value, "is_c_contig")
    return bool(heap.library_at(address)[1])


def _patched(name: str, patch: patches.Patch, image: bytes) -> bytes:
    if (patched := patches.apply(patch, image)) is None:
        raise JobError(f"the compiled variables of {name} have another size here than where they were saved")
    return patched


def _save_statics(library: Library, first: bytes, now: bytes) -> Saved | str:
    words = words_of(now).copy()
    if "PyCapsule_New" in library.imports:  # f2py sets this before each use, whenever an allocatable array is read
        temporary = [one.offset // 8 for one in library.variables if one.name == "save_def"]
        words[temporary] = words_of(first)[temporary]
    patch = patches.between(words_of(first), words)
    places = 8 * patches.places_of(patch)
    for at in heap.addresses(patch[1], np.searchsorted(places // 8, library.first_words())):
        return patches.holds_address(allocations.describe((library.name, library.variable_at(places[at]).name, 0)))
    starts, sizes = np.array([one[:2] for one in library.variables]).T
    touched = np.searchsorted(places, starts + sizes) > np.searchsorted(places, starts & -8)
    variables = [tuple(library.variables[at]) for at in np.flatnonzero(touched)]
    return {"library": (library.signature, library.file_name), "patch": patch, "variables": variables}


def _restore_statics(library: Library, saved: Mapping[str, Any], inherits: str | None) -> bool:
    """Variables are matched by name, since another job's library may have others."""
    is_same = saved["library"][0] == library.signature
    changes, image = patches.Changes(saved["patch"]), bytearray(library.image())
    by_name = {one.name: one.offset for one in library.variables} if is_same else {}
    for offset, size, name in saved["variables"]:
        if changes.touch(offset, offset + size):
            what = allocations.describe((library.name, name, 0))
            if (here := by_name[name] if is_same else _same_variable(library, name, size)) is None:
                if inherits == "saved" and name and all(_stem(one.name) != _stem(name) for one in library.variables):
                    continue
                text = f"{what} had changed in the saved job, but cannot be told in this build of the library"
                raise JobError(f"{text}. {patches.CHOICE}") if inherits else LostError(text)
            careful_of = what if inherits and inherits != "saved" else ""
            changes.write(offset, offset + size, memoryview(image)[here : here + size], careful_of)
    library.write(library.split(bytes(image)))
    return True


def _stem(name: str) -> str:
    """Less the number that the compiler gives a function's static variable, and the marks of a repeated name."""
    return re.sub(r"(\.\d+)?'*$", "", name)


def _same_variable(library: Library, name: str, size: int) -> int | None:
    """Its offset in the image."""
    alike = [one for one in library.variables if _stem(one.name) == _stem(name)]
    is_certain = len(alike) == 1 and alike[0].size == size and bool(_stem(name))
    return alike[0].offset if is_certain else None
