"""Sees a folder as it was before a job's syncs, for the submissions that must not take that job's files for inputs.

One is the job's own repeat. The other is the next job of a chain, which gets the files as that job finally leaves them.
"""

import os
import stat
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec
from msgspec import Struct
from xxhash import xxh3_64_intdigest, xxh3_128_hexdigest

from ebbtide.client.state import state_file, state_folder
from ebbtide.client.sync import own_folder
from ebbtide.client.sync.contents import own_look, status
from ebbtide.client.sync.hard_links import LINKED
from ebbtide.client.sync.notes import Note, Notes, Shipped, read_notes, version_of
from ebbtide.job.inputs import InputFile
from ebbtide.job.loading.plain_files import read_small
from ebbtide.job.loading.shipping import SMALL_FILE_BYTES
from ebbtide.job.loading.whole_folder import Plan, size_of
from ebbtide.protocol import api
from ebbtide.store.trees import PIECE_BYTES


class Sent(Struct):
    """What a submission has shipped."""

    contents: str  # the checksum by which the controller knows a repeat
    versions: dict[int, int]  # a digest of each file, by a digest of its path


def without_syncs_of(job: api.JobStatus, plan: Plan, scratch: Path) -> Plan | None:
    """None if the plan has nothing that the job's syncs have brought so far. Once it has all, that stays."""
    if not ((notes := _notes_of(job)) and not notes.heading.is_final):
        return None
    root, made, copies = own_folder.own_folder(job), set[Path](), dict[str, str]()
    for path, note in _left_by_syncs(root, notes):
        if not (plan.ships(path) and status(path)):
            continue
        if not Shipped(*note.shipped).mode:
            made.update([path] if note.own and not note.away else [])
        elif path.is_file() and not path.is_symlink() and (original := _original(root, path, note, scratch)):
            copies[str(path)] = str(original)
    staying = (path for path in (*plan.files, *plan.links, *plan.placeholders, *plan.withheld) if path not in made)
    made -= {folder for parent in {path.parent for path in staying} for folder in (parent, *parent.parents)}
    if not (made or copies):
        return None
    return replace(
        plan,
        plain={path: seen for path, seen in plan.plain.items() if Path(path) not in made},
        others=[path for path in plan.others if path not in made],
        links={path: text for path, text in plan.links.items() if path not in made},
        size=plan.size - sum(map(size_of, made)),
        copies=plan.copies | copies,
        packed={},
    )


def remember(job: api.JobStatus, plan: Plan, inputs: Sequence[InputFile], contents: str) -> None:
    """The jobs of an array share one record."""
    with suppress(OSError):
        if not (record := state_folder() / f"{xxh3_128_hexdigest(contents.encode())}.sent").exists():
            record.write_bytes(msgspec.msgpack.encode(Sent(contents, _versions(plan, inputs))))
        record.touch()
        state_file(job, "sent").hardlink_to(record)


def contents_as_sent(jobs: Sequence[api.JobStatus], plan: Plan, inputs: Sequence[InputFile]) -> str | None:
    """The checksum with which the first job was sent, if the files differ from those only by these jobs' syncs."""
    try:
        sent = msgspec.msgpack.decode(state_file(jobs[0], "sent").read_bytes(), type=Sent)
        now = _versions(plan, inputs)
    except (OSError, msgspec.DecodeError):
        return None
    synced = set[int]()
    for job in jobs:
        if notes := _notes_of(job):
            synced.update(_key(path) for path, _ in _left_by_syncs(own_folder.own_folder(job), notes))
    changed = {key for key in sent.versions.keys() | now.keys() if sent.versions.get(key) != now.get(key)}
    return sent.contents if changed <= synced else None


def _notes_of(job: api.JobStatus) -> Notes | None:
    root = own_folder.own_folder(job)
    return read_notes(own_folder.existing_notes_file(job, root)) if own_folder.is_own_folder(job, root) else None


def _left_by_syncs(root: Path, notes: Notes) -> Iterator[tuple[Path, Note]]:
    """The names that are just as a sync has left them, or to which the job has only appended."""
    for name, note in notes.by_name.items():
        if name.startswith(LINKED):
            continue
        if not (found := status(path := Path(os.path.normpath(root / os.fsdecode(name))))):
            is_as_left = bool(note.away or (note.synced and not note.synced.mode))
        else:
            is_as_left = note.has_ranges or note.version == version_of(found) or bool(own_look(note, path, found))
        if is_as_left:
            yield path, note


def _original(root: Path, path: Path, note: Note, scratch: Path) -> Path | None:
    """A file that has what was shipped under this name, if one can be had."""
    shipped = Shipped(*note.shipped)
    if note.own and len(note.away) == 1:
        kept = root / os.fsdecode(note.away[0])
        return kept if (found := status(kept)) and stat.S_ISREG(found.st_mode) else None
    if not note.has_ranges or note.version != version_of(path.lstat()):  # or others have added to it too
        return None
    with open(path, "rb") as source, open(copy := scratch / f"{_key(path)}", "wb") as file:
        for at in range(0, shipped.size, PIECE_BYTES):
            file.write(source.read(min(PIECE_BYTES, shipped.size - at)))
    copy.chmod(stat.S_IMODE(shipped.mode))
    os.utime(copy, ns=(shipped.modified_ns, shipped.modified_ns))
    return copy


def _versions(plan: Plan, inputs: Sequence[InputFile]) -> dict[int, int]:
    """Of all that `shipping.write` compares. A script may write its small inputs anew, so those go by contents."""
    versions: dict[str, object] = {path: (seen.mode, seen.digest) for path, seen in plan.plain.items()}
    versions |= {str(path): text for path, text in plan.links.items()}
    versions |= dict.fromkeys(map(str, (*plan.above, *plan.withheld)))
    others = {str(path): plan.copies.get(str(path), str(path)) for path in plan.others}
    others |= {name: str(path) for name, path in plan.added.items()} | {repr(one): one.path for one in inputs}
    for name, path in others.items():
        found, data = read_small(path, SMALL_FILE_BYTES)
        by_time = None if stat.S_ISDIR(found.st_mode) else (found.st_size, found.st_mtime_ns)
        versions[name] = found.st_mode, by_time if data is None else xxh3_64_intdigest(data)
    for log in plan.own_logs:
        versions.pop(str(log), None)
    return {_key(name): _key(repr(version)) for name, version in versions.items()}


def _key(text: str | Path) -> int:
    return xxh3_64_intdigest(os.fsencode(text))
