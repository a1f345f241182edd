"""Notices, in private mode, that a rank has needed another rank's file.

Each rank notes how it has used each name, and in which iterations. Two ranks *clash* if one has used a name in a way
that the other's change, in the same iteration or an earlier one, would have affected in a common directory.
`find_clash` decides that from all ranks' notes, with no I/O.

Four things are no clash: writing a name that others write too, as with a common log; making a folder that others make
too; reading back a file that the rank has just written anew, with no message received in between; and using a file
that the others have only *set up*, with the same contents as this rank. A rank sets a file up if it writes it before
its first step, in one go, and with no need of what was there.
"""

import fnmatch
import itertools
import os
import re
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Literal, NamedTuple

import msgspec
from msgspec import Struct

from ebbtide.directory.journal import TOP
from ebbtide.directory.node_names import NodeNotes, find_need

Use = Literal[
    "wrote",  # made or changed a file or link
    "appended",  # which counts as "wrote" too
    "extended",  # appended to contents that it was shipped with
    "altered",  # wrote a file that it had set up
    "made",  # a folder
    "made first",  # and was given to understand that no other rank had
    "gave a mode",  # to a folder, so that its copy counts rather than those of ranks that have only worked in it
    "locked",
    "locked to read",
    "removed",
    "discarded",  # made a file and removed it again, with no message received in between
    "read",  # depended on a file's contents or attributes, or on there being nothing of that name
    "looked first",  # looked at the name, at a time when no rank had made or changed it
    "reading",  # opened the file at such a time, and has not closed it at one
    "linked",  # the file had a second name, under which the rank would have found another's writes
    "replaced",  # removed the name or renamed a file over it, before it had written it
    "wrote into",  # never noted: "wrote" without "replaced", so that another rank's link would have shown it
    "entered",  # depended on there being a folder
    "listed",
    "matched",  # listed a folder only for the names that match a pattern, which is the last part of the path
    "watched",  # hears from then on of every change to a file, or in a folder
    "imported",  # Python listed the folder, in search of a module
    "sought",  # an import looked for a module or package of this name
    "sought anywhere",  # and found none on its whole path, so that a plain folder would have done
    "assumed",  # wrote into a folder that was missing, and was given one, since another rank may have made it
    "detached",  # got its own copy of a large shipped file while it had the machine's one copy open
    "missed",  # found nothing of that name, and did not ask whether another rank had made such a folder
    "spoiled",  # outside the job's directory: appended to a stale file, which so has too much or too little
]
# For each use, the changes by another rank that would have affected it.
_AFFECTED_BY: dict[Use, tuple[Use, ...]] = {
    "read": ("wrote", "made", "removed"),
    "reading": ("wrote", "made", "removed"),
    "linked": ("wrote into",),
    "entered": ("wrote", "removed"),
    "wrote": ("made", "removed"),
    "made": ("wrote", "removed"),
    "missed": ("made",),
    "made first": ("made first",),
    "locked": ("locked",),
    "locked to read": ("locked",),
}
_CHANGES: tuple[Use, ...] = ("wrote", "made", "removed")
_ALL_CHANGES: tuple[Use, ...] = (*_CHANGES, "discarded", "made first", "locked")
_MODULES = (b".py", b".pyc", b".so")
_Children = dict[bytes, dict[str, bytes]]  # by folder and name, the paths that some rank has changed
FOR_EVER = 1 << 62  # in place of an iteration, or of a count of announcements


class Scratch(Struct, array_like=True):
    """In one iteration, a rank has written a name anew in a shared directory."""

    is_read_back: bool = False  # with no message received in between
    checksums: bytes | None = None  # of what it wrote, if that is known
    has_met_writer: bool = False  # it emptied the file while another rank may have been writing it
    is_spoiled: bool = False  # or reading it back; or it has itself opened another's version to read
    locks: set[bytes] = set()  # taken earlier in the iteration; ranks that all take one lock may be taking turns


class Uses(Struct, array_like=True):
    """One rank's notes on its tree, or else on names outside the job's directory."""

    rank: int
    start: str  # the working directory, from which a clash names its file
    spans: dict[Use, dict[bytes, tuple[int, int]]] = {}  # for each use and path, the first and last iteration
    is_polling: bool = False  # in its present iteration it has looked for one name again and again
    set_up: dict[bytes, bytes] = {}  # the checksums that each file had when the rank had set it up
    node: NodeNotes = msgspec.field(default_factory=NodeNotes)
    scratch: dict[int, dict[bytes, Scratch]] = {}  # by iteration and path, once the job has left private mode
    announced_at: dict[bytes, int] = {}  # in a program, the number of each name's announcement; see `first_makers.py`
    listed_at: dict[bytes, int] = {}  # and how many there had been when the rank last listed each folder or pattern
    stamps: dict[bytes, tuple[int, int]] = {}  # as in `Entry`

    def of(self, use: Use) -> dict[bytes, tuple[int, int]]:
        return self.spans.setdefault(use, {})

    def shown(self, path: bytes) -> str:
        return repr(os.path.relpath(f"/{os.fsdecode(path)}", f"/{self.start}"))


class Clash(NamedTuple):
    cause: str
    is_curable: bool  # by a shared directory


def encode_uses(ranks: Iterable[Uses]) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(listed), 1) if (listed := list(ranks)) else b""


def decode_uses(data: bytes) -> list[Uses]:
    return msgspec.msgpack.decode(zlib.decompress(data), type=list[Uses]) if data else []


def find_spoiled(encoded: Iterable[bytes]) -> str | None:
    """Why a job that has run to its end cannot count as completed, if that is so."""
    paths = sorted({path for data in encoded for uses in decode_uses(data) for path in uses.of("spoiled")})
    if not paths:
        return None
    return (
        "the job's work can be fetched, but what it wrote outside its directory could not follow a move or a rollback. "
        f"Lines may be doubled or missing in {', '.join(repr(os.fsdecode(path)) for path in paths)}"
    )


def find_clash(encoded: Iterable[bytes], in_mid_step: bool = False, is_over: bool = True) -> Clash | None:
    """Names a file that one rank needs of another, if there is any.

    Ranks that are `in_mid_step` may yet take notes back, so they are judged only if one seems to wait for a file.
    """
    ranks = sorted((uses for data in encoded for uses in decode_uses(data)), key=lambda uses: uses.rank)
    is_judged = not in_mid_step or any(uses.is_polling or uses.of("watched") for uses in ranks)
    if is_judged and (cause := _clash_in_trees(ranks)):
        return Clash(cause, is_curable=True)
    if not in_mid_step and (cause := _race_for_scratch(ranks)):
        return Clash(cause, is_curable=False)
    is_judged = not in_mid_step or any(uses.node.is_polling for uses in ranks)
    notes = {uses.rank: uses.node for uses in ranks if uses.node.names}
    if is_judged and (cause := find_need(notes, is_over and not in_mid_step)):
        return Clash(cause, is_curable=False)
    return None


def _race_for_scratch(ranks: list[Uses]) -> str | None:
    """Private mode lets ranks use one name for scratch. Once they share a directory, each may read another's file."""
    writers = defaultdict[tuple[int, bytes], list[tuple[Uses, Scratch]]](list)
    for uses in ranks:
        for iteration, files in uses.scratch.items():
            for path, file in files.items():
                writers[iteration, path].append((uses, file))
    for (_, path), found in sorted(writers.items()):
        contents = {file.checksums for _, file in found}
        readers = [uses for uses, file in found if file.is_read_back]
        is_mixed = any(file.has_met_writer for _, file in found) and (None in contents or len(contents) > 1)
        take_turns = set.intersection(*(file.locks for _, file in found))
        if found[1:] and readers and not take_turns and (is_mixed or any(file.is_spoiled for _, file in found)):
            other = next(uses.rank for uses, _ in found if uses is not readers[0])
            return (
                f"rank {readers[0].rank} reads {readers[0].shown(path)} back while rank {other} writes it anew, and "
                "the job has had to go on in one shared directory. Keep scratch files in TMPDIR"
            )
    return None


def _clash_in_trees(ranks: list[Uses]) -> str | None:
    # The two earliest, as (iteration, rank). Ranks that have only set the file up are listed under its checksums.
    changers = defaultdict[tuple[Use, bytes], dict[bytes | None, list[tuple[int, int]]]](dict)
    linked = {path for uses in ranks for path in uses.of("linked")}
    for uses in ranks:
        for change in _ALL_CHANGES:
            for path, (first, _) in uses.of(change).items():
                firsts: dict[bytes | None, int] = {None: first}
                if change == "wrote" and path in uses.set_up:
                    firsts = {uses.set_up[path]: first}
                    if altered := uses.of("altered").get(path):
                        firsts[None] = altered[0]
                tables = [changers[change, path]]
                if change == "wrote" and path in linked and path not in uses.of("replaced"):
                    tables.append(changers["wrote into", path])
                for found, (key, since) in itertools.product(tables, firsts.items()):
                    found[key] = sorted([*found.get(key, ()), (since, uses.rank)])[:2]
    children: _Children = {}
    for path in sorted({path for _, path in changers}):
        folder, _, name = path.rpartition(b"/")
        children.setdefault(folder or TOP, {})[os.fsdecode(name)] = path
    modules = defaultdict[bytes, list[bytes]](list)  # by the path without its suffixes
    for path in {path for _, path in changers if path.endswith(_MODULES)}:
        modules[os.path.join(os.path.dirname(path), os.path.basename(path).partition(b".")[0])].append(path)
    announced_at: dict[bytes, int] = {}
    for uses in ranks:
        for path in (path for change in _CHANGES for path in uses.of(change)):
            announced_at[path] = min(announced_at.get(path, FOR_EVER), uses.announced_at.get(path, 0))
    for uses in ranks:
        for path, last, changes in _needs(uses, children, modules, announced_at):
            for change in changes:
                for key, earliest in changers.get((change, path), {}).items():
                    is_alike = key is not None and key == uses.set_up.get(path)
                    for first, other in earliest:
                        if other != uses.rank and first <= last and not is_alike:
                            return f"rank {uses.rank} needs {uses.shown(path)}, which rank {other} {change}"
        for path in uses.of("assumed"):
            if not changers["made", path]:
                return f"rank {uses.rank} needs to know whether another rank has made {uses.shown(path)}"
        for path in uses.of("extended").keys() & uses.of("wrote").keys():
            own = uses.of("wrote")[path][1], uses.stamps.get(path, (0, 0))[1]
            for one in (one for one in ranks if one is not uses and path in one.of("wrote")):
                if (began := one.stamps.get(path, (0, 0))[0]) and (one.of("wrote")[path][0], began) <= own:
                    return f"rank {uses.rank} needs {uses.shown(path)}, which rank {one.rank} wrote"
        for path in uses.of("detached"):
            return f"rank {uses.rank} changes {uses.shown(path)} while it is open"
    return None


def _needs(
    uses: Uses, children: _Children, modules: dict[bytes, list[bytes]], announced_at: dict[bytes, int]
) -> Iterator[tuple[bytes, int, tuple[Use, ...]]]:
    """Each path that the rank has depended on, until which iteration, and the changes that would have mattered."""
    for use, changes in _AFFECTED_BY.items():
        for path, (_, last) in uses.of(use).items():
            made = uses.of("made").get(path) or uses.of("assumed").get(path)
            then_made = use == "read" and made and made[0] <= last
            yield path, last, _AFFECTED_BY["made"] if then_made else changes
            if use == "read" and path in uses.of("wrote"):
                yield path, last, ("discarded",)
    listings = [(folder, [*children.get(folder, {}).values()], span) for folder, span in uses.of("listed").items()]
    listings += [(pattern, _matches(pattern, children), span) for pattern, span in uses.of("matched").items()]
    for listed, paths, (first_listed, last) in listings:
        for path in (path for path in paths if announced_at.get(path, 0) <= uses.listed_at.get(listed, FOR_EVER)):
            own = uses.of("wrote").get(path) or uses.of("made").get(path) or uses.of("assumed").get(path)
            yield path, last, ("removed",) if own and own[0] < first_listed else _CHANGES
    for watched in uses.of("watched"):
        for path in watched, *children.get(watched, {}).values():
            yield path, FOR_EVER, _AFFECTED_BY["entered"] if path == watched else (*_CHANGES, "discarded")
    for module, (_, last) in uses.of("sought").items():
        for path in module + b"/__init__.py", *modules.get(module, ()):
            if path not in uses.of("wrote"):  # or else the rank has read its own
                yield path, last, _CHANGES
    for module, (_, last) in uses.of("sought anywhere").items():
        if module not in uses.of("made") and module not in uses.of("assumed"):
            yield module, last, ("made",)
    for folder, (_, last) in uses.of("imported").items():
        for path in children.get(folder, {}).values():
            is_own = path in uses.of("wrote") or path in uses.of("made")
            if not is_own and (path.endswith(_MODULES) or "__init__.py" in children.get(path, ())):
                yield path, last, _CHANGES


def _matches(whole_pattern: bytes, children: _Children) -> list[bytes]:
    """Each of many ranks may have a pattern of its own, so its plain parts first rule out most names, cheaply."""
    paths = children.get(os.path.dirname(whole_pattern) or TOP, {})
    names, pattern = list(paths), os.fsdecode(os.path.basename(whole_pattern))
    for part in filter(None, re.split("[*?]", pattern.partition("[")[0])):
        names = [name for name in names if part in name]
    return [paths[name] for name in fnmatch.filter(names, pattern)]
