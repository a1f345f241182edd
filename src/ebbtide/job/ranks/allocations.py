"""The C memory that a block's static variables and handles lead to: how it is found, copied, saved and restored.

Any word that points into an allocation is taken for a pointer. Some are only what an earlier owner left in memory that
the library has not written. So an allocation is saved with the pointers that lead to it, and is restored only where the
new build has the same pointers, at the same offsets, to an allocation of the same size.
"""

import mmap
import os
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_hexdigest

from ebbtide.job.api import JobError
from ebbtide.job.ranks import c_mappings, c_streams, heap, late_memory, own_memory, patches, reordering
from ebbtide.job.ranks.heap import Heap, Span, libc, view, word_at, words_of
from ebbtide.job.ranks.losses import LostError
from ebbtide.job.ranks.reordering import Built

Root = tuple[str, str, int]  # a library, its variable and a byte in that; or "", the path of a handle, and 0
Saved = dict[str, Any]

_SMALL_BYTES = 1032  # glibc reuses allocations up to this size without clearing them, even in a build
_SPARE_BYTES = 96  # and may hand out this much more in one process than in another
_ALIGNMENT = 64
_SET_TO_NULL = "If it was, set the pointer to NULL. If not, allocate it with `malloc` or `new`"
_PYTHONS_OWN_BYTES = 512  # Python takes only larger objects from `malloc`

# Neither is followed: the starts of `loaded_memory`, and the places and values of what may be pointers from outside it.
pinned: set[int] = set()
strays: set[tuple[int, int]] = set()


class Pointer(NamedTuple):
    holder: int  # an allocation, or `~n` for the nth root
    word: int  # within the holder
    target: int
    offset: int  # within the target
    is_doubtful: int  # it lies in the last two words of an allocation, which `malloc` may have added uncleared


def describe(root: Root) -> str:
    library, variable, _ = root
    if not library:
        return variable
    return f"{f'the static variable {variable}' if variable else 'a static variable'} of {os.path.basename(library)}"


class Allocations:
    """What some roots led to when it was made, with the contents that it had then."""

    def __init__(
        self,
        roots: Mapping[Root, int],
        others: Iterable[Span] = (),
        deep: bool = True,
        may_point_within: Callable[[int, int], bool] | None = None,
        through_arrays: bool = False,
        block: int = 0,
    ) -> None:
        """Nothing is followed into `others`, which is memory that Python's objects own.

        `may_point_within` is asked about an allocation's start and any other address that would lead to it.
        With `through_arrays`, a pointer to a NumPy array that nothing else holds leads to its data.
        With `block`, a number for `own_memory.claim`, nothing is followed into what another block has claimed.
        """
        self.roots, self.values = list(roots), list(roots.values())
        self.starts: list[int] = []
        self.first: list[bytes] = []  # empty for a C `FILE`
        self.pointers: list[Pointer] = []  # the first that has each target is the one by which it was found
        self.unknown: list[Root] = []  # that lead to memory from `mmap`, whose size nothing tells
        self.order: dict[int, int] = {}  # if pointers may mislead: the sizes by address, in the order of allocation
        self.buffers: dict[int, int] = {}  # of `late_memory`, at the last save or restore: the sizes by address
        self._restored: dict[int, bytes] = {}  # the small ones, as a restore left them
        self._through_arrays, self._block = through_arrays, block
        self._claimed: list[int] = []  # those that the job's code is known to have allocated
        self._of_arrays: set[int] = set()  # the addresses that pointers to arrays have led to
        self._suspects: set[int] = set()  # see `suspect`
        self._found_by: list[Pointer] = []
        if roots:
            self._follow(heap.overlap_test(others), deep, may_point_within)
        self._places = np.full(len(self.starts), -1, np.int32)  # see `own_memory.places_in_order`
        self._sizes = np.array(list(map(len, self.first)))  # in whole words, as asked for if that is known
        self._from_threads = np.zeros(len(self.starts), bool)
        if claimed := self._claimed:
            sizes, times = own_memory.sizes_and_times([self.starts[at] for at in claimed])
            self._places[claimed] = own_memory.places_in_order(sizes, times)
            self._sizes[claimed], self._from_threads[claimed] = sizes + 7 & -8, times % 2
        self._from_mmap = {at for at, start in enumerate(self.starts) if heap.mapped.get(start)}
        self.streams = {at: c_streams.Stream(self.starts[at]) for at, first in enumerate(self.first) if not first}

    def _follow(
        self, is_others: Callable[[int, int], bool], deep: bool, may_point_within: Callable[[int, int], bool] | None
    ) -> None:
        memory, numbers = Heap(), dict[int, int]()
        sure = deque((~at, 0, value, False) for at, value in enumerate(self.values))
        doubtful: deque[tuple[int, int, int, bool]] = deque()
        while sure or doubtful:
            holder, word, address, is_doubtful = (sure or doubtful).popleft()
            if strays and (self.roots[~holder][2] // 8 if holder < 0 else word, address) in strays:
                continue
            if self._through_arrays and address not in numbers and (data := memory.data_of_lone_array(address)):
                self._of_arrays.add(address := data)
            if address not in numbers and address not in heap.mapped and is_others(address - 1, address + 1):
                continue
            if address in numbers:
                start = address
            elif not (found := self._resolve(memory, holder, word, address)):
                if address % mmap.PAGESIZE == 0 and address > libc.sbrk(0) and memory.is_anonymous(address):
                    self.unknown.append(self._root_of(holder))
                continue
            else:
                start, size = found
            if start in pinned:
                continue
            if is_new := start not in numbers:
                is_file = heap.is_file(start, size)
                if (is_file and (is_doubtful or address != start)) or _is_pythons(memory, start, size, address):
                    continue
                if is_doubtful and (address % 8 or address - start > size // 2):
                    continue
                if is_others(start, start + size - 8) or (
                    address != start and may_point_within and not may_point_within(start, address)
                ):
                    continue
                if self._block and (claimant := own_memory.claim(start, size, self._block)):
                    if claimant != self._block:
                        continue
                    self._claimed.append(len(self.starts))
                number = numbers[start] = len(self.starts)
                self.starts.append(start)
                self.first.append(contents := b"" if is_file else view(start, size).tobytes())
                for place, value in heap.candidates_in(contents) if deep else ():
                    is_last = place >= size // 8 - 2
                    (doubtful if is_last else sure).append((number, place, value, is_last))
            self.pointers.append(pointer := Pointer(holder, word, numbers[start], address - start, is_doubtful))
            self._found_by += [pointer] * is_new

    def _resolve(self, memory: Heap, holder: int, word: int, address: int) -> tuple[int, int] | None:
        """One address ends an allocation and is a word before the next, where an array that counts from 1 points."""
        found = memory.allocation(address)
        if found and address == sum(found) and address % mmap.PAGESIZE == 0:  # another mapping may begin there
            return found if any(found[0] <= one < address for one in self._near(holder, word)) else None
        if address % 16 == 8 and (not found or address == sum(found)):
            near = self._near(holder, word)
            if not (found and any(found[0] <= one < address for one in near)):
                following = memory.allocation(address + 8)
                return following if following and following[0] == address + 8 else None
        return found

    def _near(self, holder: int, word: int) -> list[int]:
        """The words beside a pointer, where a pointer to an end has that to the beginning."""
        if holder >= 0:
            return memoryview(self.first[holder]).cast("Q")[max(word - 3, 0) : word + 2].tolist()
        library, variable, _ = self.roots[~holder]
        near = range(max(~holder - 3, 0), min(~holder + 2, len(self.roots)))
        is_end = any(part in variable.lower() for part in ("end", "last", "limit", "top", "stop"))
        return [self.values[at] for at in near if is_end or self.roots[at][:2] == (library, variable)]

    def suspect(self, may_dangle: Callable[[int], bool]) -> None:
        """Notes those that the job's code has not allocated, and that only such addresses lead to.

        `strdup` or a library may have made them for the job. Or they are someone else's, and must not be written.
        """
        doubted = set(filter(may_dangle, {self.starts[one.target] + one.offset for one in self.pointers}))
        if not (doubted := doubted - self._of_arrays):
            return
        targets: dict[int, list[int]] = {}
        for holder, _, target, offset, _ in self.pointers:
            start = self.starts[target]
            if start + offset not in doubted or own_memory.size_of(start) or target in self.streams:
                targets.setdefault(max(holder, -1), []).append(target)
        sure = [-1]
        for number in sure:  # which grows meanwhile
            sure += targets.pop(number, ())
        self._suspects = set(range(len(self.starts))) - {*sure, *self._claimed, *self._from_mmap}

    def spans(self) -> Iterator[tuple[tuple[Any, ...], Span]]:
        """Each allocation, under the root and the words that lead to it."""
        paths: list[tuple[Any, ...]] = []
        for (holder, word, *_), start, first in zip(self._found_by, self.starts, self.first, strict=True):
            paths.append(self.roots[~holder] if holder < 0 else (*paths[holder][:3], hash((*paths[holder][3:], word))))
            yield paths[-1], (start, start + len(first))

    def _root_of(self, number: int) -> Root:
        while number >= 0:
            number = self._found_by[number].holder
        return self.roots[~number]

    def roots_of_objects(self) -> set[Root]:
        """Those that lead to memory with the address of a Python object."""
        memory, holders = Heap(), dict[int, list[int]]()
        for one in self.pointers:
            holders.setdefault(one.target, []).append(one.holder)
        found = [
            at
            for at, first in enumerate(self.first)
            if any(memory.is_object(one) for _, one in heap.candidates_in(first))
        ]
        for number in found:  # which grows meanwhile
            found += holders.pop(number, ())
        return {self.roots[~number] for number in found if number < 0}

    def is_unchanged(self) -> bool:
        return all(
            view(start, len(first)).tobytes() == first for start, first in zip(self.starts, self.first, strict=True)
        )

    def has_nameless_file(self) -> bool:
        return any(one.is_nameless for one in self.streams.values())

    def copy(self) -> "Copy":
        return Copy(self)

    def save(self, value_of: Callable[[Root], int | None], takes_buffers: bool) -> Saved | None:
        """None if nothing has changed. `value_of` gives what a root holds now, if that is known."""
        changed, olds, news, losses, files, end = [], [], [], {}, {}, libc.sbrk(0)
        for number, (start, first) in enumerate(zip(self.starts, self.first, strict=True)):
            if number in self._from_mmap:
                size = heap.size_at(start) if heap.mapped.get(start) else None
                if heap.mapped.get(start) == 0:
                    losses[number] = f"a part of {self._name(number)} has been unmapped since the block was built"
            elif start + len(first) < end and word_at(start - 8) & -8 == len(first) + 8:
                size = len(first) if word_at(start + len(first)) & 1 else None
            else:
                size = heap.size_at(start)
            if not size or (size != len(first) and not self._is_pointed_to(number, value_of)):
                continue  # it has been freed
            if not first:
                if heap.is_file(start, size):
                    files[number] = c_streams.position_of(start, self.streams[number].position)
            elif size > len(first):
                losses[number] = f"{self._name(number)} has grown since the block was built. {patches.ADVICE}"
            elif (now := view(start, size).tobytes()) != first[:size] or (size <= _SMALL_BYTES and bytes(8) in now):
                changed.append(number), olds.append(first), news.append(now + first[size:])  # type: ignore[func-returns-value]
                if number in self._suspects and now != first[:size]:
                    losses[number] = f"{self._name(number)} has changed, but may have been freed. {_SET_TO_NULL}"
        now_words, bounds = words_of(b"".join(news)), np.cumsum([0, *map(len, olds)]) // 8
        patch = patches.between(old_words := words_of(b"".join(olds)), now_words)
        places, addresses = patches.places_of(patch), dict[int, list[int]]()
        for place in places[heap.addresses(patch[1], np.searchsorted(places, bounds))]:
            if old_words[place] == now_words[place] >> 32 << 32:
                continue  # a small number at the end of an allocation, before what an earlier owner left
            number = changed[at := int(np.searchsorted(bounds, place, "right")) - 1]
            restored = words_of(self._restored.get(number, olds[at]))[place - bounds[at]]
            if restored != old_words[place] and restored >> 32 == now_words[place] >> 32 != 0:
                continue  # the same, where that was left in the process that saved it
            addresses.setdefault(at, []).append(int(place - bounds[at]))
        holders = {changed[at]: (words_of(news[at]), its) for at, its in addresses.items()}
        buffers, refused = self._find_buffers(holders if takes_buffers else {})
        for number in refused if takes_buffers else holders:
            losses.setdefault(number, patches.holds_address(self._name(number)))
        files = {number: position for number, position in files.items() if position is not None}
        if not (len(patch[1]) or losses or files):
            return None
        # A word that was written with the zero that it happened to hold may hold something else in another build.
        zeros = (now_words == 0) & np.repeat(np.diff(bounds) <= _SMALL_BYTES // 8, np.diff(bounds))
        linked = (one.target for one in buffers.links)
        count = len(self.starts) if self.order else max((*changed, *losses, *files, *linked)) + 1
        pointers = np.array([one for one in self.pointers if one.holder < count and one.target < count], np.int64)
        more = self._saved_order(count) if self.order else {}
        if self._from_threads.any():
            more["as_built"] = self._as_built[:count]
        return {
            "roots": {int(holder): self.roots[~holder] for holder in pointers[pointers[:, 0] < 0, 0]},
            "pointers": pointers,
            "sizes": np.array([len(first) for first in self.first[:count]], np.int64),
            "changed": np.array(changed, np.int64),
            "patch": patch,
            "zeros": np.packbits(zeros),
            "losses": losses,
            "files": files,
            "buffers": (buffers.contents, list(map(tuple, buffers.links)), buffers.plain),
            "places": self._places[:count],
        } | more

    def _find_buffers(
        self, holders: Mapping[int, tuple[heap.Words, list[int]]]
    ) -> tuple[late_memory.Buffers, list[int]]:
        """Takes each holder's words, and the places of its new addresses. Also returns those that cannot travel."""
        targets = {number: set[int]() for number in holders}
        for one in self.pointers if holders else ():
            targets.get(one.holder, set()).add(one.target)
        buffers = late_memory.Buffers({start: at for at, start in enumerate(self.starts if holders else ())})
        refused = [number for number, its in holders.items() if not buffers.take(number, *its, targets[number])]
        self.buffers = {start: len(data) for start, data in buffers.contents.items()}
        return (late_memory.Buffers({}), refused + list(holders)) if refused else (buffers, [])

    def _restore_buffers(self, saved: Saved, numbers: Mapping[int, int], inherits: str | None) -> None:
        contents, links, plain = saved.get("buffers", ({}, [], ()))
        self.buffers = late_memory.make(contents, plain)
        sizes = {~at: one for at, one in enumerate(self.buffers.items())}
        sizes |= {number: (self.starts[here], len(self.first[here])) for number, here in numbers.items() if links}
        for holder, word, target, offset in (one for one in links if one[0] in sizes):
            if inherits or target not in sizes or offset > sizes[target][1]:
                raise LostError(patches.holds_address(self._name(numbers[holder]) if holder >= 0 else "a buffer"))
            heap.set_word(sizes[holder][0] + 8 * word, sizes[target][0] + offset)
            self._restored.pop(numbers.get(holder, -1), None)  # the address that was saved there is no leftover

    def _saved_order(self, count: int) -> Saved:
        places = {start: place for place, start in enumerate(self.order)}
        sizes = xxh3_64_hexdigest(np.array([*self.order.values()], np.int64).tobytes())
        return {"order": (sizes, np.array([places.get(start, -1) for start in self.starts[:count]], np.int64))}

    def _match_by_order(self, saved: Saved) -> dict[int, int]:
        sizes, places = self._saved_order(len(self.starts))["order"]
        if saved["order"][0] != sizes:
            return {}
        here = {place: number for number, place in enumerate(places.tolist()) if place >= 0}
        return {number: here[place] for number, place in enumerate(saved["order"][1].tolist()) if place in here}

    def _name(self, number: int) -> str:
        return f"the memory behind {describe(self._root_of(number))}"

    def _is_pointed_to(self, number: int, value_of: Callable[[Root], int | None]) -> bool:
        holder, word, _, offset, _ = self._found_by[number]
        if holder < 0:
            return value_of(self.roots[~holder]) in (None, self.starts[number] + offset)
        place = self.starts[holder] + 8 * word
        return heap.is_address(place) and word_at(place) == self.starts[number] + offset

    def restore(self, saved: Saved, roots: Mapping[int, Root], inherits: str | None) -> None:
        """`roots` has the saved roots that are to be followed, by the names that they have here."""
        numbers, sizes = self._match(saved, roots, inherits), saved["sizes"].tolist()
        for number, loss in saved["losses"].items():
            if number in numbers:
                raise LostError(loss)
        changes, zeros, at = patches.Changes(saved["patch"]), np.unpackbits(saved["zeros"]).astype(bool), 0
        self._restored = restored = {}
        # An unchanged node of a container may be linked otherwise here, so its null pointers must not be written.
        nodes = {one for one in saved["pointers"][:, 0].tolist() if one in numbers and self._places[numbers[one]] >= 0}
        nodes -= _written(saved)
        for number in saved["changed"].tolist():
            start, at = at, at + sizes[number]
            if (here := numbers.get(number)) is not None:
                memory = view(self.starts[here], len(self.first[here]))
                if len(memory) < sizes[number] and changes.fill(start + len(memory), at):
                    raise LostError(f"{self._name(here)} has grown since the block was built. {patches.ADVICE}")
                changes.write(start, at, memory, self._name(here) if inherits and inherits != "saved" else "")
                if not inherits and sizes[number] <= _SMALL_BYTES and number not in nodes:
                    length = min(len(memory), sizes[number]) // 8
                    words_of(memory)[:length][zeros[start // 8 :][:length]] = 0
                    restored[here] = memory.tobytes()
        self._restore_buffers(saved, numbers, inherits)
        for number, position in saved["files"].items():
            if (here := numbers.get(number)) is not None:
                c_streams.set_position(self.starts[here], position, describe(self._root_of(here)), inherits)

    def _match(self, saved: Saved, roots: Mapping[int, Root], inherits: str | None) -> dict[int, int]:
        """For each saved allocation that this build has too, its number here."""
        pointers = {(one.holder, one.word): one for one in self.pointers}
        holders = {root: ~at for at, root in enumerate(self.roots)}
        numbers = {holder: holders.get(root) for holder, root in roots.items()}
        numbers |= (ordered := self._match_by_order(saved) if "order" in saved and not inherits else {})
        sizes, taken, troubles = saved["sizes"].tolist(), set(ordered.values()), []
        places, places_here = (
            saved["places"].tolist() if "places" in saved else [-1] * len(sizes),
            self._places.tolist(),
        )
        matched_by, contested = dict[int, int](), set[int]()
        by_holder: dict[int, list[Pointer]] = {}
        for pointer in map(Pointer._make, saved["pointers"].tolist()):
            by_holder.setdefault(pointer.holder, []).append(pointer)
        # A false pointer may have found an allocation first, so the likeliest pointers are tried first.
        queues: list[deque[Pointer]] = [deque(), deque(), deque(), deque()]

        def enqueue(holder: int) -> None:
            for pointer in by_holder.get(holder, ()):
                queues[2 if pointer.is_doubtful else pointer.offset != 0].append(pointer)

        for holder in numbers:
            enqueue(holder)
        while queue := queues[0] or queues[1] or queues[2] or queues[3]:
            holder, word, target, offset, is_doubtful = pointer = queue.popleft()
            is_doubted = "order" in saved and target not in ordered  # a hidden pointer may have led to it by chance
            here = pointers.get((numbers[holder], word))  # type: ignore[arg-type]
            if here and here.target in self._suspects and places[target] >= 0:
                here = None  # the job's code had allocated the saved one
            if target in numbers and offset == 0 and not is_doubted:
                if here and here.target != numbers[target] and self._difference(pointer, here, sizes, None) is None:
                    contested |= {holder, target}
                continue
            if here and queue is not queues[3] and 0 <= places[target] != places_here[here.target] >= 0:
                queues[3].append(pointer)  # it may lie in a container that is sorted by address
                continue
            if (trouble := self._difference(pointer, here, sizes, numbers.get(target))) is None and here:
                if target not in numbers and here.target not in taken:
                    numbers[target], matched_by[target] = here.target, holder
                    taken.add(here.target)
                    enqueue(target)
                elif is_doubted and not (is_doubtful or offset) and numbers.get(target) != here.target:
                    trouble = "was linked differently"
            troubles += [(holder, target, trouble)] if trouble else []
        needed, written, unsure = _needed(saved), _written(saved), set[int]()
        for target, holder in matched_by.items():
            is_out_of_order = 0 <= places[target] != places_here[numbers[target] or 0]
            if is_out_of_order and (target in contested or holder in unsure):
                unsure.add(target)
                troubles += [(holder, target, "was linked differently")] * (target in written)
        for one in self._mismatched(saved, {one: (matched_by[one], numbers[one] or 0) for one in matched_by}, written):
            troubles.append((one.holder, one.number, "was linked differently"))
        for holder, target in _left_behind(by_holder, numbers):
            troubles += [(holder, target, "was not found")] * (target in written and places[target] >= 0)
        for holder, target, trouble in troubles:
            if target in needed and (target not in numbers or "differently" in trouble):
                name = describe(roots[holder] if holder < 0 else self._root_of(numbers[holder] or 0))
                text = f"the memory behind {name} {trouble} when its block was built again"
                raise JobError(f"{text}. To start without it, pass `--variables new`") if inherits else LostError(text)
        return {number: here for number, here in numbers.items() if number >= 0 and here is not None}

    @cached_property
    def _as_built(self) -> NDArray[np.int64]:
        """For each allocation, the last three fields of `reordering.Built`."""
        contents = (first[:size] for first, size in zip(self.first, self._sizes.tolist(), strict=True))
        digests = reordering.digests(contents, self.pointers, [one.holder for one in self._found_by])
        return np.column_stack((self.starts, digests, self._from_threads))

    def _mismatched(
        self, saved: Saved, matches: Mapping[int, tuple[int, int]], written: set[int]
    ) -> Iterator[reordering.Pair]:
        """`matches` has the holder through which each saved allocation was matched, and its number here."""
        places, places_here = saved["places"].tolist() if "places" in saved else [], self._places.tolist()
        if are_comparable := "as_built" in saved:
            old, new = saved["as_built"].tolist(), self._as_built.tolist()
        elif places and any(places[one] != places_here[matches[one][1]] for one in written & matches.keys()):
            old, new = [(0, 0, 0)] * len(places), [(0, 0, one) for one in self._from_threads.tolist()]
        else:
            return
        pairs = [
            reordering.Pair(one, holder, Built(places[one], *old[one]), Built(places_here[here], *new[here]))
            for one, (holder, here) in matches.items()
        ]
        twins, changed = {one[1]: at for at, one in enumerate(new)}, _changed_words(saved)
        links: dict[int, list[int]] = {}
        for pointer in self.pointers:
            links.setdefault(pointer.holder, []).append(pointer.word)

        def is_overwritten(pair: reordering.Pair) -> bool:
            """The allocation here that has the saved one's digest shows how that was built."""
            here, twin = matches[pair.number][1], twins[pair.saved.digest]
            size = min(self._sizes[here], self._sizes[twin])
            differs = words_of(self.first[here][:size]) != words_of(self.first[twin][:size])
            known = np.append(changed.get(pair.number, []), links.get(here, []))
            return bool(np.isin(np.flatnonzero(differs), known).all())

        swapped = reordering.swapped(pairs, (one[1] for one in old), (one[1] for one in new), is_overwritten)
        yield from (one for one in swapped if one.number in written)
        yield from reordering.reordered(pairs, written, are_comparable)

    def _difference(self, saved: Pointer, here: Pointer | None, sizes: list[int], matched: int | None) -> str | None:
        """None if the two are alike, and empty if they differ as a false pointer may."""
        holder, _, target, offset, is_doubtful = saved
        if here is None:
            is_sure = holder < 0 or sizes[holder] > _SMALL_BYTES
            return "was not allocated" if is_sure and not is_doubtful and offset == 0 else ""
        if not _are_alike(sizes[target], len(self.first[here.target])):
            return "had another size" if not is_doubtful and offset == here.offset else ""
        if offset == here.offset:
            return None
        is_aligned = (self.starts[here.target] + here.offset) % 32 == 0 == (offset - here.offset) % 16
        is_near = 0 < max(offset, here.offset) <= min(mmap.PAGESIZE, sizes[target] // 2)
        is_same = matched in (None, here.target) and sizes[target] > _SPARE_BYTES
        return "was aligned differently" if is_aligned and is_near and is_same else ""

    def at_path(self, root: Root, words: Iterable[int]) -> memoryview | None:
        """The allocation that a root and then these words lead to, which is how formats 1 and 2 name it."""
        pointers = {(one.holder, one.word): one.target for one in self.pointers if not one.offset}
        number = pointers.get((~self.roots.index(root), 0)) if root in self.roots else None
        for word in words:
            number = None if number is None else pointers.get((number, word))
        return None if number is None else view(self.starts[number], len(self.first[number]))


class Copy:
    """New memory for some allocations. It has its addresses at once, and its contents when it is filled."""

    def __init__(self, original: Allocations) -> None:
        self._original = original
        aligned = {one.target for one in original.pointers if (original.starts[one.target] + one.offset) % 32 == 0}
        self.starts = [
            _allocate(len(first), start, at in aligned) if first else original.streams[at].copy(self)
            for at, (start, first) in enumerate(zip(original.starts, original.first, strict=True))
        ]
        self.values = dict(zip(original.roots, original.values, strict=True))  # what the roots are to hold
        for holder, _, target, offset, _ in original.pointers:
            if holder < 0:
                self.values[original.roots[~holder]] = self.starts[target] + offset

    def counterpart(self, address: int) -> int:
        """Of an address within the original. Any other is its own."""
        places = zip(self._original.starts, self._original.first, self.starts, strict=True)
        return next((new + address - old for old, first, new in places if 0 <= address - old < len(first)), address)

    def fill(self, moved: Callable[[bytes], bytes] = bytes) -> Allocations:
        """`moved` changes any other addresses in an allocation's contents."""
        original, copy = self._original, Allocations({})
        for start, first in zip(self.starts, original.first, strict=True):
            size = (heap.size_at(start) or 0) if first else 0
            view(start, size)[:] = moved(first).ljust(size, b"\0")
        for holder, word, target, offset, _ in original.pointers:
            if holder >= 0:
                heap.set_word(self.starts[holder] + 8 * word, self.starts[target] + offset)
        vars(copy).update(vars(original), starts=self.starts, values=list(self.values.values()), owner=self)
        sizes = (
            (start, heap.size_at(start) if first else 0)
            for start, first in zip(self.starts, original.first, strict=True)
        )
        copy.first = [view(start, size or 0).tobytes() for start, size in sizes]
        return copy


def _allocate(size: int, like: int, is_aligned: bool) -> int:
    """An allocation in which what was aligned for vector instructions is aligned again."""
    if heap.mapped.get(like):
        return c_mappings.allocate(size)
    if like % 32 == 0:
        return int(libc.memalign(min(like & -like, mmap.PAGESIZE if size >= mmap.PAGESIZE else _ALIGNMENT), size))
    tried = [libc.malloc(size)]
    while is_aligned and (tried[-1] - like) % _ALIGNMENT and len(tried) < 64:
        tried += [libc.malloc(24 + 16 * (len(tried) % 3)), libc.malloc(size)]
    for address in tried[:-1]:
        libc.free(address)
    if not tried[-1]:
        raise MemoryError
    return int(tried[-1])


def _is_pythons(memory: Heap, start: int, size: int, address: int) -> bool:
    """Whether it is an object, maybe after the collector's words, or seems to be a list's or a dict's table."""
    if size <= _PYTHONS_OWN_BYTES:
        return False
    if any(at <= address and memory.is_object(at) for at in range(start, start + 48, 16)):
        return True
    if address == start:
        return False
    places = (start + size * part // 32 * 8 for part in range(4))
    return any(memory.is_object(word_at(place + at)) for place in places for at in (0, 8))


def _are_alike(size: int, other: int) -> bool:
    return abs(size - other) <= _SPARE_BYTES + mmap.PAGESIZE * (min(size, other) >= 128 << 10)


def _left_behind(by_holder: Mapping[int, list[Pointer]], matched: Iterable[int]) -> list[tuple[int, int]]:
    """Each allocation that is not matched, after the matched one or the root that leads to it."""
    found = [(one, one) for one in matched]
    seen, count = {one for _, one in found}, len(found)
    for first, holder in found:  # which grows meanwhile
        new = {one.target for one in by_holder.get(holder, ())} - seen
        seen |= new
        found += [(first, one) for one in new]
    return found[count:]


def _changed_words(saved: Saved) -> dict[int, NDArray[np.intp]]:
    """Their places in each allocation."""
    bounds, places = np.cumsum([0, *saved["sizes"][saved["changed"]]]) // 8, patches.places_of(saved["patch"])
    parts = np.split(places, np.searchsorted(places, bounds[1:]))
    return {number: parts[at] - bounds[at] for at, number in enumerate(saved["changed"].tolist())}


def _written(saved: Saved) -> set[int]:
    sizes, places = saved["sizes"][saved["changed"]], patches.places_of(saved["patch"])
    written = saved["changed"][np.unique(np.searchsorted(np.cumsum(sizes) // 8, places, "right"))]
    return {*written.tolist(), *saved["losses"], *saved["files"]}


def _needed(saved: Saved) -> set[int]:
    """The allocations that have changed, and those through which they were found."""
    needed = _written(saved)
    targets, firsts = np.unique(saved["pointers"][:, 2], return_index=True)
    for target, holder in zip(targets[::-1].tolist(), saved["pointers"][firsts[::-1], 0].tolist(), strict=True):
        if target in needed:
            needed.add(holder)
    return needed
