"""Flushes the files that a Python job holds open.

What lies in a buffer is in a rank's image, but not in the files that are fetched or that another job starts from. So
buffers are flushed after every hook. A flush only at checkpoints would make the files depend on when those come.
"""

import ctypes
import gc
import io
import sys
import threading
import weakref
from contextlib import suppress
from typing import IO, Any

_written = weakref.WeakKeyDictionary[IO[Any], None]()  # unlike a set, it keeps the order
_process = ctypes.CDLL(None)
_HDF5_PATIENCE_S = 10.0
_is_flush_queued = threading.Event()  # for h5py's lock


def note_open_file(stream: IO[Any]) -> None:
    if stream.seekable():  # a pipe's flush could wait for ever
        _written[stream] = None


def flush_open_files() -> None:
    """Compressed streams are left alone, since a flush would change their bytes."""
    for reference in _written.keyrefs():
        with suppress(OSError, ValueError):  # it is closed; or the job's next write will meet the same error
            if stream := reference():
                stream.flush()
    _process.ebbtide_flush_c_streams()
    if hasattr(h5py := sys.modules.get("h5py"), "File"):
        _flush_hdf5(h5py)


def finish_open_files() -> None:
    """At its exit, Python would close a compressed stream's file before the stream had written its end."""
    flush_open_files()
    if any(isinstance(stream, io.BufferedWriter) and not stream.closed for stream in list(_written)):
        streams = [one for one in gc.get_objects() if type(one) is io.TextIOWrapper or _is_compressed(one)]
        for stream in sorted(streams, key=_is_compressed):
            with suppress(OSError, ValueError):
                if _is_compressed(stream) or _is_compressed(stream.buffer):
                    stream.close()


def _is_compressed(stream: object) -> bool:
    return type(stream).__name__ in ("GzipFile", "BZ2File", "LZMAFile")


def _flush_hdf5(h5py: Any) -> None:
    """Holds h5py's lock, so that no thread closes a file meanwhile.

    A thread keeps that lock while it runs a callback, and may wait there for the next step. The lock has no timeout,
    and polling never gets it from a thread that reads in a loop. So a thread of ours queues for it.
    """
    lock = h5py._objects.phil
    if lock.acquire(False):
        try:
            _flush_hdf5_files(h5py)
        finally:
            lock.release()
    elif not _is_flush_queued.is_set():  # or else that flush will also cover this hook
        _is_flush_queued.set()
        flusher = threading.Thread(target=_flush_hdf5_in_turn, args=[h5py], name="ebbtide-hdf5", daemon=True)
        flusher.start()
        flusher.join(_HDF5_PATIENCE_S)


def _flush_hdf5_in_turn(h5py: Any) -> None:
    with h5py._objects.phil:
        _is_flush_queued.clear()
        _flush_hdf5_files(h5py)


def _flush_hdf5_files(h5py: Any) -> None:
    """A file stays open for as long as any of its members. With MPI's driver, all ranks would have to flush it."""
    members = h5py.h5f.get_obj_ids(types=h5py.h5f.OBJ_FILE | h5py.h5f.OBJ_GROUP | h5py.h5f.OBJ_DATASET)
    for file in map(h5py.h5i.get_file_id, {member.fileno: member for member in members}.values()):
        if file.get_intent() & h5py.h5f.ACC_RDWR and file.get_access_plist().get_driver() == h5py.h5fd.SEC2:
            h5py.h5f.flush(file)
