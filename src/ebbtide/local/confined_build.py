"""Runs a job's constructor as a rank that is confined to a copy of the shipped files, as a block's is on a cluster.

The process that calls `build_in` becomes the rank's tracer, so it must be one that runs nothing else.
"""

import asyncio
import os
import re
import socket
import subprocess
import threading
from contextlib import suppress
from dataclasses import dataclass
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import Any, NamedTuple

from msgspec import structs

from ebbtide.base import unsaved
from ebbtide.directory.caches import cache_variables
from ebbtide.directory.shipped import MIRRORED_AT
from ebbtide.job.api import JobError
from ebbtide.job.inputs import InputFile, LocalFiles, Opened
from ebbtide.job.loading.project import Project
from ebbtide.job.process import crashes
from ebbtide.rank import first_build
from ebbtide.rank.first_build import Built, InputWanted, Request
from ebbtide.snapshot import home
from ebbtide.snapshot.rank import Rank
from ebbtide.snapshot.setup import Command, Ending, Mode, Setup, is_within
from ebbtide.snapshot.stand_in import ABOVE_MEMBER, StandIn


@dataclass(frozen=True)
class Order:
    project: Project
    import_folders: dict[str, str]  # as in `JobSpec`
    params: dict[str, Any]
    optional: set[str]  # see `Program.build`
    variables: dict[str, str]  # that the rank gets over those of this process
    python: str
    unsaved: list[str]  # what the rank may change outside the copy


class Outcome(NamedTuple):
    built: Built
    inputs: list[InputFile]
    reached: set[str]  # see `StandIn`


def build_in(tree: Path, mode: Mode, order: Order) -> Outcome:
    """`tree` has the shipped files, as a job's directory would. The folder above it is scratch. Raises JobError."""
    copy, project = tree / MIRRORED_AT, order.project
    # The copy is the only one here, so the stand-in learns of the job's removals from its own notes.
    (listing := tree.with_name("listing")).mkdir()
    (listing / ABOVE_MEMBER).hardlink_to(copy / ABOVE_MEMBER)
    stand_in = StandIn(project.names, f"{copy}{project.root}", str(listing))
    record = crashes.CrashRecord(f".*{re.escape(f'/{MIRRORED_AT}{project.root}')}")
    ours, theirs = Pipe()
    given = theirs.fileno(), record.file
    setup = Setup(
        number=0,
        ranks=1,
        mode=mode,
        home=str(tree.with_name("home")),
        job_folder=str(tree),
        given={descriptor: descriptor for descriptor in (0, 1, 2, *given)},
        writable=[os.path.realpath(tree)],
        unsaved=unsaved.on_this_host([*order.unsaved, *unsaved.USUAL]),
        stand_in=stand_in,
    )
    inside = setup.inside(str(copy))
    folder, inputs = f"{inside}{project.root}", _Inputs(inside, copy, project.file.parent)
    environment = os.environ | order.variables | cache_variables(setup.inside(setup.home)) | {"PWD": folder}
    request = Request(inside, folder, project.entry, order.import_folders, order.params, order.optional)
    replies = list[Built | JobError]()
    (server := threading.Thread(target=_serve, args=(ours, request, inputs, replies), daemon=True)).start()
    command = Command([order.python, *first_build.arguments(*given)], environment, folder)
    ending = _run_untraced(setup, command) if mode is Mode.UNTRACED else asyncio.run(_run(setup, command))
    with socket.socket(fileno=os.dup(theirs.fileno())) as channel:
        channel.shutdown(socket.SHUT_RDWR)  # a process that an untraced build has forked may still hold it
    theirs.close()
    server.join()
    match replies:
        case _ if ending.error:
            raise JobError(f"building the job has stopped: {ending.error}")
        case [Built() as built]:
            return Outcome(built, inputs.opened(), stand_in.reached)
        case [JobError() as error]:
            raise JobError(str(error).replace(f"{inside}/", "/"))
    status = ending.status << 8 if ending.status >= 0 else -ending.status
    raise JobError(f"the job's process ended, {crashes.describe(status)}{record.describe()}")


async def _run(setup: Setup, command: Command) -> Ending:
    rank = await Rank.start(setup, command)
    ending = await rank.ended
    await rank.kill()  # and so whatever it has started
    return ending


def _run_untraced(setup: Setup, command: Command) -> Ending:
    """The supervisor of this process ends whatever the build leaves running."""
    home.make(setup.home)
    done = subprocess.run(command.argv, env=command.env, cwd=command.cwd, pass_fds=list(setup.given), process_group=0)
    return Ending(done.returncode)


def _serve(rank: "Connection[Any, Any]", request: Request, inputs: "_Inputs", replies: list[Built | JobError]) -> None:
    with rank, suppress(EOFError, ConnectionError):
        rank.send(request)
        while isinstance(message := rank.recv(), InputWanted):
            try:
                opened = inputs.open(message.path, message.dataset, message.cwd)
                rank.send(opened[:2] if message.box is None else opened.read(message.box))
            except (JobError, OSError) as error:
                rank.send(JobError(str(error)))
        replies.append(message)


class _Inputs:
    """Opens the originals of a job's inputs, unless the job has written them itself."""

    def __init__(self, inside: str, copy: Path, folder: Path) -> None:
        """`inside` is the rank's name for `copy`, and `folder` the user's for the folder of the job's file."""
        self._inside, self._copy = inside, copy
        self._originals, self._written = LocalFiles([folder, Path.cwd()]), LocalFiles([Path(f"{copy}{folder}")])

    def open(self, path: str, dataset: str | None, cwd: str) -> Opened:
        path, cwd = _without(self._inside, path), _without(self._inside, cwd)
        original = os.path.realpath(os.path.join(cwd, path))
        if _version(place := f"{self._copy}{original}") in (None, _version(original)):
            return self._originals.open(path, dataset, cwd)
        return self._written.open(place if os.path.isabs(path) else path, dataset, f"{self._copy}{cwd}")

    def opened(self) -> list[InputFile]:
        return [
            structs.replace(one, names=tuple(_without(str(self._copy), name) for name in one.names))
            for one in (*self._originals.opened, *self._written.opened)
        ]


def _without(top: str, path: str) -> str:
    return path.removeprefix(top) or "/" if is_within(path, top) else path


def _version(path: str) -> tuple[int, int] | None:
    """A copy keeps its original's size and time."""
    return ((status := os.stat(path)).st_size, status.st_mtime_ns) if os.path.isfile(path) else None
