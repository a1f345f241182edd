"""Refuses the MPI calls that a port has left in its own compiled code, as `mpi_guard` does those in Python.

`MPI_COMM_WORLD` holds one rank, so a reduction over it would cover one block. The engine stops a block whose
callback raises. In a build that no engine runs, the call does nothing, and the build fails when it ends.
"""

import ctypes
import weakref
from collections.abc import Mapping
from typing import Any

from ebbtide.job.api import JobError
from ebbtide.job.ranks import fortran, heap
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

_refused: weakref.WeakKeyDictionary[Context, str] = weakref.WeakKeyDictionary()


def add_library(path: str, base: int, imports: Mapping[str, list[int]]) -> None:
    for symbol, offsets in imports.items():
        if (name := symbol.lower().rstrip("_")) in _COMMUNICATOR_AT or name in _QUESTIONS:
            library = fortran.open_loaded(path)
            if hasattr(library, symbol):
                heap.divert(base, offsets, _guarded(symbol, library, path.rpartition("/")[2]))


def _guarded(symbol: str, library: ctypes.CDLL, file_name: str) -> Any:
    name, is_fortran = symbol.lower().rstrip("_"), symbol.endswith("_")
    function = ctypes.cast(library[symbol], _Call)
    open_mpi = ctypes.cast(getattr(library, "ompi_mpi_comm_world", 0), ctypes.c_void_p).value

    def is_world(argument: int) -> bool:
        if is_fortran:
            return ctypes.c_int.from_address(argument).value in ((0,) if open_mpi else (_MPICH_WORLD, _STANDARD_WORLD))
        return argument == open_mpi if open_mpi else argument & 0xFFFFFFFF in (_MPICH_WORLD, _STANDARD_WORLD)

    def call(*arguments: int) -> int:
        context = process.current
        is_leftover = context.index >= 0 and is_world(arguments[_COMMUNICATOR_AT.get(name, 0)])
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
