"""Gives each block its own settings of OpenMP, and its own `threadprivate` variables in the team's other threads."""

import ctypes
import weakref
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from ctypes import CFUNCTYPE, byref, c_int, c_size_t, c_uint

from ebbtide.job.ranks import fortran, heap, patches, thunks
from ebbtide.job.ranks.allocations import Root
from ebbtide.job.ranks.context import Context, Region, process
from ebbtide.job.ranks.heap import words_of
from ebbtide.job.ranks.losses import LostError

_OUTSIDE = process.current  # stands for every context that is no block's
_runtimes: list[ctypes.CDLL] = []  # the job's libraries that have parallel regions, through which OpenMP is found
_undiverted: list[tuple[ctypes.CDLL, int, Mapping[str, list[int]]]] = []  # with their bases and imports
_teams: list["Team"] = []


def add_library(path: str, base: int, imports: Mapping[str, list[int]], is_runtime: bool) -> None:
    library = fortran.open_loaded(path)
    if any(map(_begins_region, imports)) and not is_runtime:
        _runtimes.append(library)
        _undiverted.append((library, base, imports))
    if any(name.startswith("omp_set_") for name in imports) and hasattr(library, "omp_set_num_threads"):
        fortran.add_region("openmp", library.omp_set_num_threads, _Settings, library)


class _Settings(Region):
    """The number of threads, whether that is dynamic, the schedule's kind and chunk size, and the most levels."""

    def __init__(self, name: str, library: ctypes.CDLL) -> None:
        self._library, self._values = library, (c_int * 5)()
        super().__init__(name, [memoryview(self._values).cast("B")], lambda: self.write(first))
        first = self.read()

    def read(self) -> list[bytes]:
        self._values[:2] = [self._library.omp_get_max_threads(), self._library.omp_get_dynamic()]
        self._library.omp_get_schedule(byref(self._values, 8), byref(self._values, 12))
        self._values[4] = self._library.omp_get_max_active_levels()
        return super().read()

    def write(self, image: list[bytes]) -> None:
        super().write(image)
        self._library.omp_set_num_threads(self._values[0])
        self._library.omp_set_dynamic(self._values[1])
        self._library.omp_set_schedule(*self._values[2:4])
        self._library.omp_set_max_active_levels(self._values[4])


def team_of(path: str, own_parts: Callable[[], list[memoryview]]) -> "Team | None":
    """None while the job has no parallel region. A library may be called from the regions of another."""
    if not _runtimes:
        return None
    begin = CFUNCTYPE(None, c_size_t, c_size_t, c_uint)(_begin_region)
    while _undiverted:
        library, base, imports = _undiverted.pop()
        for name in filter(_begins_region, imports):
            heap.divert(base, imports[name], thunks.gate(library[name], thunks.preceded(library[name], begin), imports))
    library = fortran.open_loaded(path)
    _teams.append(Team(library if hasattr(library, "GOMP_parallel") else _runtimes[0], own_parts))
    return _teams[-1]


def _begins_region(function: str) -> bool:
    return function.startswith("GOMP_parallel") and function != "GOMP_parallel_end"


def _begin_region(_function: int, _data: int, size: int) -> None:
    stale = [(team, its_size) for team in _teams if (its_size := team.size_if_stale(size))]
    for team, _ in stale:  # all of them first, since a smaller team ends the other threads
        team.store()
    for team, its_size in stale:
        team.put_in_place(its_size)


class Team:
    """One library's variables in the threads other than the first. They are swapped as a parallel region begins."""

    def __init__(self, runtime: ctypes.CDLL, own_parts: Callable[[], list[memoryview]]) -> None:
        """`own_parts` gives the variables of the thread that calls it."""
        self._library, self._own_parts = runtime, own_parts
        self._images: weakref.WeakKeyDictionary[Context, dict[int, bytes]] = weakref.WeakKeyDictionary()  # by thread
        self._in_place, self._size = self._images.setdefault(_OUTSIDE, {}), 1  # whose the threads have, and how many
        with ThreadPoolExecutor(1) as pool:
            self._unused = pool.submit(lambda: b"".join(own_parts())).result()
        if process.current.index < 0:  # the caller of `ebbtide.run` may have set some already
            self._size = self._library.omp_get_max_threads()

    def _own_images(self) -> dict[int, bytes]:
        context = process.current if process.current.index >= 0 else _OUTSIDE
        return self._images.setdefault(context, dict(self._images[_OUTSIDE]))

    def size_if_stale(self, asked: int) -> int:
        """That of a region which is about to begin, or 0 if its threads have the right variables."""
        size = asked or self._library.omp_get_max_threads()
        if size == 1 or self._library.omp_get_level():
            return 0
        return size if self._own_images() is not self._in_place or size != self._size else 0

    def put_in_place(self, size: int) -> None:
        self._in_place, self._size = self._own_images(), size
        self._load()

    def _in_each_thread(self, function: Callable[[int], None]) -> None:
        def run(_: int) -> None:
            if thread := self._library.omp_get_thread_num():
                function(thread)

        if self._size > 1:
            self._library.GOMP_parallel(CFUNCTYPE(None, c_size_t)(run), None, self._size, 0)

    def store(self) -> None:
        self._in_each_thread(lambda thread: self._in_place.update({thread: b"".join(self._own_parts())}))

    def _load(self) -> None:
        def load(thread: int) -> None:
            image = memoryview(self._in_place.get(thread, self._unused))
            for part in self._own_parts():
                part[:], image = image[: len(part)], image[len(part) :]

        self._in_each_thread(load)

    def images(self) -> dict[int, bytes]:
        """The current block's."""
        self.store()
        return dict(sorted(self._own_images().items()))

    def start_from(self, context: Context, images: dict[int, bytes]) -> None:
        """Otherwise a block starts with those that were set outside any block."""
        self._images[context] = dict(images)

    def save(self, built: dict[int, bytes], name: str) -> dict[int, patches.Patch] | str:
        saved = {}
        for thread, image in self.images().items():
            if image != (first := built.get(thread, self._unused)):
                saved[thread] = patches.between(words_of(first), words_of(image))
        return patches.holds_address(name) if any(heap.addresses(patch[1]) for patch in saved.values()) else saved

    def restore(self, saved: dict[int, patches.Patch], name: str) -> None:
        built = self.images()
        for thread, patch in saved.items():
            if (image := patches.apply(patch, built.get(thread, self._unused))) is None:
                raise LostError(f"{name} has another size in this build of the library")
            self._own_images()[thread] = image
        self._load()


def roots_of(images: dict[int, bytes], name: str) -> dict[Root, int]:
    words = {thread: words_of(image) for thread, image in images.items()}
    places = [(thread, at) for thread in words for at in heap.candidates(words[thread]).tolist()]
    return {("", f"{name} in thread {thread}", 8 * at): int(words[thread][at]) for thread, at in places}
