"""Brings a job's code bundle from the checkpoint store to the machine's disk."""

import errno
import io
import os
import sys
import tempfile
import time
from collections.abc import Callable
from itertools import chain
from pathlib import Path
from typing import IO

from ebbtide.agent import environments
from ebbtide.base.folders import remove_tree
from ebbtide.base.trouble import Trouble
from ebbtide.job.api import JobError
from ebbtide.job.loading import shipping
from ebbtide.protocol.control import LaunchSpec
from ebbtide.runtime.store_io import RetryingStore
from ebbtide.snapshot.stand_in import ABOVE_MEMBER
from ebbtide.store.bundle import INDEX_MEMBER, beside, read_bundle_index
from ebbtide.store.chunks import CHUNK_BYTES, SpanFile
from ebbtide.store.redundancy import DamagedError, get_checked
from ebbtide.transport.network import Network

# The pause after each try at a bundle that seems missing or damaged. Another replica may have it whole.
PAUSES_S = 0.05, 0.1, 0.2, 0.4, 0.8, 1.6
FURTHER_PAUSES_S = (3,) * 9  # while it is missing, before the job gives up its machines to wait for it
READ_AHEAD_BYTES = 4 * CHUNK_BYTES
_FAULTS_OF_A_BUNDLE = errno.ENAMETOOLONG, errno.ENOTDIR, errno.EISDIR, errno.EEXIST  # no machine would do better


def fetch(launch: LaunchSpec, network: Network, folder: Path, software: str | None = None) -> None:
    """Waits for as long as the store is down. `folder` appears whole or not at all. `software` is for the environment.

    Raises JobError or DamagedError, or OSError for a fault of the machine.
    """
    asker, warned = os.getppid(), False

    def on_trouble(cause: Trouble) -> None:
        nonlocal warned
        if os.getppid() != asker:
            raise JobError("nobody waits for the job's code any longer")
        if not warned:
            print(f"ebbtide: the job's code cannot be fetched for now: {cause}; trying again", file=sys.stderr)
        warned = True

    store = RetryingStore(launch.blobs, network, on_trouble)
    if not folder.is_dir():
        _fetch_files(store, launch, on_trouble, folder)
    if software:  # last, since the agent has then heard of a call to the store, and waits for a long fetch
        environments.fetch(store, Path(software))


def _fetch_files(store: RetryingStore, launch: LaunchSpec, on_trouble: Callable[[Trouble], None], folder: Path) -> None:
    code, staging = _download(store, launch, on_trouble), Path(tempfile.mkdtemp(dir=folder.parent))
    try:
        _unpack(code, staging, launch)
        if files := read_bundle_index(staging).files:
            if any(path.is_symlink() for path in staging.rglob("*")):  # the next files would be written through it
                raise JobError("the job's files cannot be unpacked: a link comes before its large files")
            archive = SpanFile(store.chunk_reader(), beside(launch.code_key, files))
            _unpack(io.BufferedReader(archive, READ_AHEAD_BYTES), staging, launch)
    except DamagedError as error:
        raise DamagedError(f"the job's files are damaged: {error}", error.is_missing) from None
    except OSError as error:
        remove_tree(staging)  # or each try would take more of a disk that is nearly full
        if error.errno in _FAULTS_OF_A_BUNDLE:
            raise JobError(f"the job's files cannot be unpacked: {str(error).replace(f'{staging}/', '')}") from None
        raise
    os.rename(staging, folder)


def _unpack(archive: IO[bytes] | memoryview, folder: Path, launch: LaunchSpec) -> None:
    shipping.unpack(archive, folder)
    stdin = launch.spec.program.stdin if launch.spec.program else None
    for name in filter(None, (INDEX_MEMBER, ABOVE_MEMBER, stdin)):  # workers read these, with their own rights
        path = (folder / name).resolve()
        if path != folder.resolve() / name or not path.is_relative_to(folder.resolve()):
            raise JobError(f"the job's files cannot be unpacked: {name} leads to another file")


def _download(store: RetryingStore, launch: LaunchSpec, on_trouble: Callable[[Trouble], None]) -> memoryview:
    key, pauses_s, further_pauses_s = launch.code_key, iter(PAUSES_S), iter(FURTHER_PAUSES_S)
    while True:
        try:
            return store.retry(lambda: get_checked(store, key, launch.code_checksum))
        except DamagedError as error:
            on_trouble(error.trouble)
            if (pause_s := next(chain(pauses_s, further_pauses_s if error.is_missing else ()), None)) is None:
                raise DamagedError(f"the job's code, {key},{str(error).removeprefix(key)}", error.is_missing) from None
        time.sleep(pause_s)
