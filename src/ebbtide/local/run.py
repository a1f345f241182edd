"""Runs a job on this computer, in processes that cannot outlive the caller."""

import os
import socket
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import chain
from pathlib import Path

import msgspec

from ebbtide.job.api import JobError
from ebbtide.job.process import crashes, supervisor
from ebbtide.job.process.environment import ENVIRONMENT
from ebbtide.job.spec import Ending
from ebbtide.local.messages import MOST_MESSAGE_BYTES, REQUEST_FILE, STORE_FOLDER, Request, Summary
from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import Buffer, DirectorySpec
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.files import ABOVE
from ebbtide.store.manifest import Manifest
from ebbtide.store.printed import read_printed
from ebbtide.store.redundancy import DamagedError
from ebbtide.store.trees import files_to_fetch

_decode = msgspec.msgpack.Decoder(Summary | supervisor.Ended | supervisor.Stopped).decode


@dataclass(frozen=True)
class LocalRun:
    """A job that has ended, and what it has stored."""

    summary: Summary
    reader: CheckpointReader

    @property
    def manifest(self) -> Manifest:
        """The final one. Raises `JobError` if the job has failed."""
        if self.summary.error is not None:
            raise JobError(self.summary.error)
        assert self.summary.saved
        return self.reader.manifest(self.summary.saved)

    @property
    def ending(self) -> Ending | None:
        """That of a program which has run to its end, well or badly."""
        return self.summary.saved.ending if self.summary.saved else None

    def printed(self) -> dict[tuple[int, int], bytes]:
        """What each rank has printed to each stream, without what was rolled back."""
        parts = defaultdict[tuple[int, int], list[bytes]](list)
        for printout in read_printed(self.reader, self.manifest.printed):
            if isinstance(printout, DamagedError):
                raise printout
            parts[printout.rank, printout.stream].append(printout.data)
        return {source: b"".join(parts[source]) for source in sorted(parts)}

    def files(self) -> dict[str, Iterator[Buffer]]:
        """The contents of each file that the job has written, by its path from the working directory."""
        chunks = self.reader.chunks
        written = files_to_fetch(chunks, self.manifest.trees)
        return {_with_dots(file.name): chain.from_iterable(map(chunks.stream, file.spans)) for file in written}


def _with_dots(name: str) -> str:
    return "/".join(".." if part == ABOVE else part for part in name.split("/"))


def visible_temporary() -> str:
    """A temporary folder that traced ranks can see. Each has a /dev/shm of its own."""
    usual = tempfile.gettempdir()
    return "/tmp" if Path(usual).resolve().is_relative_to("/dev/shm") else usual


@contextmanager
def run_locally(
    request: Request, on_progress: Callable[[Summary], None] = lambda summary: None, output: int = 2
) -> Iterator[LocalRun]:
    """Runs the job to its end. Its store can be read within the `with`, and is then removed.

    What the workers print goes to the descriptor `output` as it happens, also if it is rolled back later.
    """
    folder = Path(tempfile.mkdtemp(prefix="ebbtide-run-", dir=visible_temporary()))  # the supervisor removes it
    (folder / REQUEST_FILE).write_bytes(msgspec.msgpack.encode(request))
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with theirs:
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", "ebbtide.local", str(theirs.fileno()), str(folder)],
            stdin=subprocess.DEVNULL,
            stdout=output,
            env=os.environ | ENVIRONMENT,
            pass_fds=[theirs.fileno()],
        )
    with process, ours:
        summary = _follow(ours, on_progress)
        yield LocalRun(summary, CheckpointReader(open_blobs(DirectorySpec(str(folder / STORE_FOLDER)))))


def _follow(conductor: socket.socket, on_progress: Callable[[Summary], None]) -> Summary:
    while message := conductor.recv(MOST_MESSAGE_BYTES):
        match _decode(message):
            case Summary(is_over=True) as summary:
                return summary
            case Summary() as summary:
                on_progress(summary)
            case supervisor.Ended(status):
                raise JobError(f"the process that conducts the job has ended: it {crashes.describe(status)}")
    raise JobError("the process that was to conduct the job did not start")
