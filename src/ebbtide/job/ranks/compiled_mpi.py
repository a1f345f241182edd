"""Refuses the MPI calls that a port has left in its own compiled code, as `mpi_guard` does those in Python.

`MPI_COMM_WORLD` holds one rank, so a reduction over it would cover one block. The engine stops a block whose
callback raises. In a build that no engine runs, the call does nothing, and the build fails when it ends.

An installed library may mean to work within each block. So its calls are refused only if the job hands out the world,
or as `mpi_packages` says.
"""

import atexit
import ctypes
import os
import re
import sys
import weakref
from collections.abc import Iterable, Iterator, Mapping
from contextlib import nullcontext, suppress
from functools import cache, partial
from pathlib import Path
from typing import Any

from ebbtide.job.api import JobError
from ebbtide.job.loading.user_code import callers_frame
from ebbtide.job.ranks import elf, fortran, heap, mpi_packages, sources, thunks
from ebbtide.job.ranks.context import Context, process

# The place of the communicator among the arguments of each call that involves other ranks, or makes a communicator.
_PLACES = {
    0: "comm_dup comm_split comm_split_type comm_create cart_create graph_create dist_graph_create_adjacent file_open",
    2: "probe iprobe",
    4: "bcast ibcast win_create",
    5: "send ssend bsend rsend isend issend recv irecv send_init recv_init allreduce iallreduce scan exscan "
    "reduce_scatter",
    6: "reduce ireduce allgather iallgather alltoall ialltoall",
    7: "gather scatter allgatherv sendrecv_replace",
    8: "gatherv scatterv alltoallv alltoallw",
    10: "sendrecv",
}
_COMMUNICATOR_AT = {f"mpi_{name}": place for place, names in _PLACES.items() for name in names.split()}
_QUESTIONS = ("mpi_comm_rank", "mpi_comm_size")
_MPICH_WORLD, _STANDARD_WORLD = 0x44000000, 0x101
_Call = ctypes.CFUNCTYPE(ctypes.c_int, *[ctypes.c_size_t] * 14)  # none takes more, and none a float
_IS_MPI = re.compile(r"/mpi4py/|/(libmpi|libopen-|mca_)[^/]*$")

_seen: set[str] = set()
_refused: weakref.WeakKeyDictionary[Context, str] = weakref.WeakKeyDictionary()


def add_library(path: str, base: int, imports: Mapping[str, list[int]]) -> None:
    for symbol, library in _calls_of(path, imports):
        heap.divert(base, imports[symbol], _guarded(symbol, library, os.path.basename(path)))


def add_installed(loaded: Mapping[str, int]) -> None:
    """Takes the base of each such library, by its path."""
    for path in loaded.keys() - _seen:
        _seen.add(path)
        if _IS_MPI.search(path) or not (library := fortran.open_loaded(path))._handle:
            continue
        with suppress(OSError):  # it has been deleted since it was loaded
            if hasattr(library, "MPI_Comm_size"):
                _Installed(path, loaded[path], elf.Elf(Path(path).read_bytes()).imports())


def _calls_of(path: str, imports: Iterable[str]) -> Iterator[tuple[str, ctypes.CDLL]]:
    for symbol in imports:
        is_guarded = (name := _name_of(symbol)) in _COMMUNICATOR_AT or name in _QUESTIONS
        if is_guarded and hasattr(library := fortran.open_loaded(path), symbol):
            yield symbol, library


def _name_of(symbol: str) -> str:
    return symbol.lower().rstrip("_")


def _is_on_world(symbol: str, library: ctypes.CDLL, arguments: tuple[int, ...]) -> bool:
    argument, open_mpi = arguments[_COMMUNICATOR_AT.get(_name_of(symbol), 0)], _open_mpis_world(library)
    if symbol.endswith("_"):  # Fortran's
        return ctypes.c_int.from_address(argument).value in ((0,) if open_mpi else (_MPICH_WORLD, _STANDARD_WORLD))
    return argument == open_mpi if open_mpi else argument & 0xFFFFFFFF in (_MPICH_WORLD, _STANDARD_WORLD)


@cache
def _open_mpis_world(library: ctypes.CDLL) -> int:
    return thunks.address_of(getattr(library, "ompi_mpi_comm_world", 0))


class _Installed:
    """Guards one such library, until a step shows that it may work within each block."""

    def __init__(self, path: str, base: int, imports: Mapping[str, list[int]]) -> None:
        self._file_name, self._former = os.path.basename(path), dict[int, int]()
        self._only_combines = mpi_packages.only_combines(set(map(_name_of, imports)) & {*_COMMUNICATOR_AT, *_QUESTIONS})
        for symbol, library in _calls_of(path, imports):
            if not _name_of(symbol).endswith("rank"):
                self._former |= {slot: heap.word_at(slot) for slot in heap.writable_slots(base, imports[symbol])}
                call = _Call(partial(self._call, symbol, library))
                heap.divert(base, imports[symbol], thunks.gate(library[symbol], call, imports))
        atexit.register(self._end)  # its destructors run after the interpreter has gone

    def _end(self) -> None:
        for slot, function in self._former.items():
            heap.set_word(slot, function)

    def _call(self, symbol: str, library: ctypes.CDLL, *arguments: int) -> int:
        if (context := process.current).index >= 0 and context.count > 1 and callers_frame(sys._getframe()):
            context.capture()
            is_given = sources.hands_out(context.modules.values(), "COMM_WORLD")
            if not is_given and not (self._only_combines and mpi_packages.job_means_world()):
                if context.while_current is nullcontext:
                    self._end()
            elif _is_on_world(symbol, library, arguments):
                if_given = (
                    f"the job passes MPI.COMM_WORLD to an installed package, and {self._file_name} calls `{symbol}` on "
                    "it. That holds one rank under Ebbtide, so the call would cover one block. If that is meant, pass "
                    "MPI.COMM_SELF"
                )
                _refused[context] = if_given if is_given else mpi_packages.explain(self._file_name)
                raise_if_refused()
        status: int = ctypes.cast(getattr(library, symbol), _Call)(*arguments)
        return status


def _guarded(symbol: str, library: ctypes.CDLL, file_name: str) -> Any:
    name, function = _name_of(symbol), ctypes.cast(library[symbol], _Call)

    def call(*arguments: int) -> int:
        context = process.current
        is_leftover = context.index >= 0 and _is_on_world(symbol, library, arguments)
        if is_leftover and name not in _QUESTIONS and context.count > 1:
            _refused[context] = (
                f"{file_name} calls `{symbol}` on MPI_COMM_WORLD. Under Ebbtide that communicator holds one rank, so "
                "the answer would be wrong. Call back to the block's own calls (see docs/porting.md)"
            )
            raise_if_refused()
        status: int = function(*arguments)
        if is_leftover and name in _QUESTIONS:
            context.asked_rank = True
            ctypes.c_int.from_address(arguments[1]).value = context.count if name.endswith("size") else context.index
        return status

    return _Call(call)


def raise_if_refused() -> None:
    if text := _refused.get(process.current):
        raise JobError(text)
