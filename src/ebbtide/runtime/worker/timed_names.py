"""Gives this job's paths to the files of another, if each build makes those paths from the time or by chance.

A file stays where it is if a hook has kept its path in the state, a variable, a link or a text file.
"""

import ast
import os
import re
import stat
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

from msgspec import structs

from ebbtide.job.ranks import saving, sources
from ebbtide.job.ranks.rank import Rank
from ebbtide.protocol.files import CarriedFile
from ebbtide.runtime.worker import time_stamps
from ebbtide.runtime.worker.inherited_files import is_inherited
from ebbtide.store.files import StoredFile

Saved = tuple[memoryview, memoryview | None]  # a block's state and variables

_MOST_SEARCHED_BYTES = 4 << 20  # of each. Their arrays come last.
_LONGEST_PATH = 4096
_DATE_AND_TIME = 12  # digits. Fewer may pass for a part of any name.
_UUID = r"(?<![^\W_])(?=[-\d]*[a-f])[0-9a-f]{8}[-0-9a-f]*(?![^\W_])"  # or its first part


def renamed(
    files: list[CarriedFile], ranks: Mapping[int, Rank], used: Mapping[int, list[str]], values: Mapping[int, Saved]
) -> list[CarriedFile]:
    """`used` has the paths that each block's build has opened or made."""
    modules = [module for rank in ranks.values() if rank.context for module in rank.context.modules.values()]
    reads_clock = sources.may_name(modules, sources.CLOCKS)
    trees = sources.trees(modules)
    calls = [node for tree in trees for node in ast.walk(tree) if isinstance(node, ast.Call)]
    drawn = list(_drawn_by(calls))
    movable = {id(file): file for file in files if is_inherited(file) and not file.entry.is_older}
    linked = _names_in(os.fsdecode(file.data) for file in files if stat.S_ISLNK(file.entry.mode))
    contents, changes = b"".join(file.data for file in files if b"\0" not in file.data), {}
    for block, rank in ranks.items():
        saved = [file.entry for file in movable.values() if block in file.entry.blocks]
        own, built = (
            _names_in(used[block]),
            _names_in(os.fsdecode(one.path if one.built else os.path.dirname(one.path)) for one in saved),
        )
        names = _drawn_names(own, built, drawn)
        if reads_clock:
            names |= _timed_names(own, _names_in(rank.texts()), _names_in(os.fsdecode(one.path) for one in saved))
        if not (names := {old: new for old, new in names.items() if old not in linked}):
            continue
        known, kept = own | _names_in(rank.texts()), _texts_in(*values[block]) + contents
        paths = _new_paths(saved, set(used[block]), names).items()
        changes[block] = {
            old: new
            for old, new in paths
            if old != new and (os.path.basename(new) in known or os.fsencode(os.path.basename(old)) not in kept)
        }
    return [one for file in files for one in (_moved(file, changes) if id(file) in movable else [file])]


def _drawn_by(calls: list[ast.Call]) -> Iterator[tuple[str, str]]:
    """Patterns of what the calls may put in a name: in this process, and in any."""
    called = {sources.last_name(call.func) for call in calls}
    if "getpid" in called:
        yield rf"(?<!\d){os.getpid()}(?!\d)", r"\d+"
    if called & {"uuid1", "uuid4", "token_hex"} and "hexdigest" not in called:
        yield _UUID, _UUID
    for call in calls:
        given = {one.arg: getattr(one.value, "value", None) for one in call.keywords}
        if sources.last_name(call.func) in ("mkdtemp", "mkstemp") and "dir" in given:
            yield (rf"(?<=^{re.escape(str(given.get('prefix', 'tmp')))})\w{{8}}",) * 2


def _texts_in(state: memoryview, variables: memoryview | None) -> bytes:
    pickles = saving.unpack(variables)[0] if variables else b""
    return bytes(state[:_MOST_SEARCHED_BYTES]) + bytes(pickles[:_MOST_SEARCHED_BYTES])


def _names_in(paths: Iterable[str]) -> set[str]:
    return {name for path in paths if len(path) < _LONGEST_PATH for name in path.split("/")}


def _new_paths(saved: list[StoredFile], used: set[str], names: dict[str, str]) -> dict[str, str]:
    """By the old ones. Each move may have begun another file, and then the newest that a build has begun goes on."""
    entries = {os.fsdecode(entry.path): entry for entry in sorted(saved, key=lambda one: one.modified_ns)}
    claims = defaultdict(list)
    for old in entries:
        claims["/".join(names.get(name, name) for name in old.split("/"))].append(old)
    found = {}
    for new, olds in claims.items():
        if new in used:
            olds = [old for old in olds if entries[old].built or entries[old].missed_by][-1:]
        if len(olds) == 1:
            found[olds[0]] = new
    return found


def _drawn_names(used: set[str], built: set[str], patterns: list[tuple[str, str]]) -> dict[str, str]:
    """By each name that only the saved build has used, the one like it that only this build has."""
    found = {}
    for here, anywhere in patterns:
        alike = defaultdict(list)
        for name in used - built:
            if len(parts := re.split(here, name)) > 1:
                alike[anywhere.join(map(re.escape, parts))].append(name)
        for pattern, news in alike.items():
            if len(olds := [old for old in built - used if re.fullmatch(pattern, old)]) == 1 == len(news):
                found[olds[0]] = news[0]
    return found


def _timed_names(used: set[str], held: set[str], saved: set[str]) -> dict[str, str]:
    """By each saved name that differs only in its time from one that the build has used, or has left in a variable."""
    whole, within = defaultdict[str, set[str]](set), defaultdict[str, set[str]](set)
    for name in filter(time_stamps.recent().search, used | held):
        pattern = time_stamps.at_any_time(name)
        find = pattern.search if sum(map(str.isdigit, name)) >= _DATE_AND_TIME else pattern.fullmatch
        matches = list(filter(None, map(find, saved)))
        for match in matches:
            if ((is_whole := match[0] == match.string) and name in used) or all(one[0] == match[0] for one in matches):
                (whole if is_whole else within)[match.string].add(match.string.replace(match[0], name))
    return {old: new.pop() for old, new in (within | whole).items() if len(new) == 1}


def _moved(file: CarriedFile, changes: Mapping[int, dict[str, str]]) -> Iterator[CarriedFile]:
    """Blocks that shared the file may have been built at different times."""
    entry, old = file.entry, os.fsdecode(file.entry.path)
    by_path = defaultdict[str, list[int]](list)
    for block in entry.blocks:
        by_path[changes.get(block, {}).get(old, old)].append(block)
    if by_path.keys() <= {old}:
        yield file
        return
    for place, (path, blocks) in enumerate(by_path.items()):
        one = structs.replace(file, entry=structs.replace(entry, path=os.fsencode(path)))
        if place and (file.staged or entry.writing == "appended"):
            one = CarriedFile(one.entry, "name")
        yield one.for_blocks(blocks)
