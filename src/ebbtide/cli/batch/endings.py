"""Notes how each batch has ended, for those whose `--dependency` names it.

A batch has one file in the user's state folder, with two names: its process id and its SLURM_JOB_ID. Its supervisor
holds a lock on the file, and writes the exit status there last. So a batch that was killed outright has no status.
"""

import fcntl
import os
import re
import signal
import socket
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO, NamedTuple

from xxhash import xxh3_64_hexdigest

from ebbtide.base.tomlfile import ConfigError
from ebbtide.client.state import state_folder

KINDS = "afterok", "afternotok", "afterany"

Dependency = tuple[str, str]  # one of `KINDS`, and the batch that it names


class Awaited(NamedTuple):
    kind: str
    batch: str
    file: int  # the descriptor of that batch's file


class Ending(NamedTuple):
    status: int
    hindrance: str = ""  # why the script, or a task of its array, has not run


def dependencies(text: str) -> list[Dependency]:
    """Reads Slurm's `afterok:1:2,afterany:3`. Raises ValueError."""
    if not text.strip():  # as a template leaves it for the first of a chain
        return []
    found = []
    for kind, *batches in (part.strip().split(":") for part in text.split(",")):
        if kind not in KINDS or not batches or not all(re.fullmatch("[0-9]{1,10}", batch) for batch in batches):
            raise ValueError(f"write {', '.join(KINDS)}, as in afterok:ID:ID, with the ids that --parsable has printed")
        found += [(kind, batch) for batch in batches]
    return found


def _file(name: object) -> Path:
    """Hosts that share a home have the same process ids."""
    return state_folder() / f"batch.{socket.gethostname()}.{name}"


def begin(number: str) -> BinaryIO:
    """The lock lasts for as long as any process has the returned file open."""
    file = open(_file(number), "wb")  # noqa: SIM115
    fcntl.flock(file, fcntl.LOCK_EX)
    return file


def name_by_process(number: str, pid: int) -> None:
    _file(pid).unlink(missing_ok=True)
    _file(pid).hardlink_to(_file(number))


@contextmanager
def once(submission_id: str, request: object, number: str) -> Iterator[str | None]:
    """Yields the number of the batch that this id has started before. If there is none, the block must `begin` one."""
    checksum = xxh3_64_hexdigest(os.fsencode(repr(request)))
    with open(_file(f"id-{xxh3_64_hexdigest(os.fsencode(submission_id))}"), "a+") as note:
        fcntl.flock(note, fcntl.LOCK_EX)
        note.seek(0)
        begun = [words for line in note if _file((words := line.split())[0]).exists()]
        if begun and begun[0][1:] != [checksum]:
            raise ConfigError(f"the id {submission_id!r} was used for a different batch, {begun[0][0]}")
        if not begun:
            print(number, checksum, file=note, flush=True)
        yield begun[0][0] if begun else None


def forget(number: str) -> None:
    """For a batch that could not be started."""
    _file(number).unlink()


def ending_of(batch: str) -> Ending:
    """Waits for its end."""
    with find(batch) as file:
        return _ending(file.fileno()) or Ending(128 + signal.SIGKILL)


def _ending(file: int) -> Ending | None:
    """Waits for the batch's end. None if it was killed outright."""
    fcntl.flock(file, fcntl.LOCK_SH)
    status, _, hindrance = os.fsdecode(os.pread(file, 1 << 16, 0)).partition("\n")
    return Ending(int(status), hindrance) if status else None


def find(batch: str) -> BinaryIO:
    """The file is opened at the submission, since a later batch may get the same process id."""
    try:
        return open(_file(batch), "rb")
    except FileNotFoundError:
        raise ConfigError(
            f"--dependency names {batch}, but you have started no batch with that id on this host"
        ) from None


def end(file: int, ending: Ending) -> None:
    os.write(file, os.fsencode(f"{ending.status}\n{ending.hindrance}"))


def wait_for(awaited: Sequence[Awaited]) -> str | None:
    """Returns why the script must not run, if there is a reason."""
    for one in awaited:
        ending = _ending(one.file)
        has_succeeded = ending is not None and ending.status == 0
        if one.kind != "afterany" and has_succeeded != (one.kind == "afterok"):
            how = f"has ended with status {ending.status}" if ending else "was killed"
            return f"it was to start {one.kind}:{one.batch}, which {how}"
    return None
