"""Gives this job's paths to the files of another, if each build makes those paths from the time or by chance.

A file stays where it is if a hook has kept its path in the state, a variable, a link or a text file.
If a hook will then list the new folder, the user must choose.
"""

import ast
import os
import pickle
import re
import stat
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from types import ModuleType, SimpleNamespace

from msgspec import structs

from ebbtide.job.api import JobError
from ebbtide.job.engine.core import HeldBlock
from ebbtide.job.ranks import file_uses, objects, saving, sources
from ebbtide.job.spec import ORIGIN_TERM, Variables
from ebbtide.job.values import loads
from ebbtide.protocol.files import CarriedFile
from ebbtide.runtime.worker import time_stamps
from ebbtide.runtime.worker.inherited_files import is_inherited
from ebbtide.store.files import StoredFile

Saved = tuple[memoryview, memoryview | None]  # a block's state and variables

_MOST_SEARCHED_BYTES = 4 << 20  # of each. Their arrays come last.
_LONGEST_PATH = 4096
_DATE_AND_TIME = 12  # digits. Fewer may pass for a part of any name.
_UUID = r"(?<![^\W_])(?=[-\d]*[a-f])[0-9a-f]{8}[-0-9a-f]*(?![^\W_])"  # or its first part
_SHORT = re.compile(r"[\w.(]*uuid4\(\)(?:\.hex|\))\[:([4-7])\]|[\w.]*token_hex\(([23])\)")
_CHOICE = "Take the name from a parameter, or leave the file where it is with `submit --from JOB --variables saved`"


def renamed(
    files: list[CarriedFile],
    blocks: Mapping[int, HeldBlock],
    used: Mapping[int, list[str]],
    values: Mapping[int, Saved],
    choice: Variables,
) -> list[CarriedFile]:
    """`used` has the paths that each block's build has opened or made. Raises JobError if the user must choose."""
    ranks = {block: held.rank for block, held in blocks.items()}
    modules = [module for rank in ranks.values() if rank.context for module in rank.context.modules.values()]
    reads_clock = sources.may_name(modules, sources.CLOCKS)
    trees = sources.trees(modules)
    calls = [node for tree in trees for node in ast.walk(tree) if isinstance(node, ast.Call)]
    drawn = list(_drawn_by(calls)) + [
        pattern for tree in trees for node in ast.walk(tree) for pattern in _cut_short(node)
    ]
    movable = {id(file): file for file in files if _is_movable(file)}
    linked = _names_in(os.fsdecode(file.data) for file in files if stat.S_ISLNK(file.entry.mode))
    texts = [bytes(file.data) for file in files if stat.S_ISREG(file.entry.mode) and b"\0" not in file.data]
    changes = defaultdict[int, dict[str, str]](dict)
    for block, rank in ranks.items():
        saved = [file.entry for file in movable.values() if block in file.entry.blocks]
        own, built = (
            _names_in(used[block]),
            _names_in(os.fsdecode(one.path if one.built else os.path.dirname(one.path)) for one in saved),
        )
        names = _drawn_names(own, built, drawn)
        if reads_clock:
            names |= _timed_names(own, _names_in(rank.texts()), _names_in(os.fsdecode(one.path) for one in saved))
        if not names:
            continue
        known, kept = own | _names_in(rank.texts()), _texts_in(*values[block])
        pinned = names.keys() & (linked | _folders_in(values[block][0], names, blocks[block], modules))
        view = SimpleNamespace(index=block, count=rank.block.count, cache=blocks[block].cache)
        listed = list(file_uses.patterns_listed(modules, rank.job, view))
        for old, new in _new_paths(saved, set(used[block]), names).items():
            *folders, name = old.split("/")
            is_named = os.path.basename(new) in known
            is_listed = old != new and any(map(Path(new).absolute().match, listed))
            is_in_values = not is_named and (_has_path(kept, old) if is_listed else os.fsencode(name) in kept)
            is_kept = is_in_values or not pinned.isdisjoint(folders) or name in linked & pinned
            if is_kept and is_listed and choice == "changed":
                raise JobError(
                    f"the saved job had kept the path of {old}, which this job would list as {new}. {_CHOICE}"
                )
            words = [os.fsencode(one) for one in (name, *names.keys() & folders)]
            if not is_kept and (is_named or is_listed or not any(all(one in text for one in words) for text in texts)):
                changes[block][old] = new
    return [one for file in files for one in (_moved(file, changes) if id(file) in movable else [file])]


def _is_movable(file: CarriedFile) -> bool:
    entry = file.entry
    is_link = entry.seat < 0 and entry.term == ORIGIN_TERM and stat.S_ISLNK(entry.mode)
    return (is_link or is_inherited(file)) and not entry.is_older


def _folders_in(state: memoryview, names: Mapping[str, str], held: HeldBlock, modules: list[ModuleType]) -> set[str]:
    """The old `names` that the steps take from the state, unless they also take the new ones from the build."""
    start = bytes(state[:_MOST_SEARCHED_BYTES])
    if not any(os.fsencode(name) in start for name in names) or type(entries := loads(state)) is not dict:
        return set()
    olds = {key: Path(one).name for key, one in entries.items() if isinstance(one, str | Path)}
    used = file_uses.names_used(modules, ["step"])
    spaces = {"cache": held.cache}, *map(objects.entries, (held.rank.job, *modules))
    found = {id(one): one for space in spaces for name, one in space.items() if name in used}
    for value in (values := [*found.values()]):  # which grows meanwhile
        is_record = type(value) in (dict, list) or objects.has_only_attributes(value)
        inside = value if issubclass(type(value), tuple) else objects.entries(value).values() if is_record else ()
        values += (found.setdefault(id(one), one) for one in inside if id(one) not in found)
    built = _names_in(str(one) for one in values if issubclass(type(one), str | Path))
    return {olds[key] for key in file_uses.keys_used_by_steps(modules, olds) if names.get(olds[key]) not in built}


def _drawn_by(calls: list[ast.Call]) -> Iterator[tuple[str, str]]:
    """Patterns of what the calls may put in a name: in this process, and in any."""
    called = {sources.last_name(call.func) for call in calls}
    if "getpid" in called:
        yield rf"(?<!\d){os.getpid()}(?!\d)", r"\d+"
    if called & {"uuid1", "uuid4", "token_hex"} and "hexdigest" not in called:
        yield _UUID, _UUID
    elif "uuid4" in called:  # only a whole one can be told from a hash
        yield (rf"(?<![^\W_]){time_stamps.UUID.pattern}(?![^\W_])",) * 2
    for call in calls:
        given = {one.arg: getattr(one.value, "value", None) for one in call.keywords}
        if sources.last_name(call.func) in ("mkdtemp", "mkstemp") and "dir" in given:
            yield (rf"(?<=^{re.escape(str(given.get('prefix', 'tmp')))})\w{{8}}",) * 2


def _cut_short(node: ast.AST) -> list[tuple[str, str]]:
    """As `_drawn_by`, for a few hexadecimal digits. With no letter in either job's, they may be a parameter."""
    if not isinstance(node, ast.Subscript | ast.Call) or sources.names_in(node).isdisjoint(("uuid4", "token_hex")):
        return []
    if not (found := _SHORT.fullmatch(ast.unparse(node))):
        return []
    digits = rf"(?<![^\W_])[0-9a-f]{{{found[1] or 2 * int(found[2])}}}(?![^\W_])"
    return [(with_letter := rf"(?=\d*[a-f]){digits}", digits), (digits, with_letter)]


def _texts_in(state: memoryview, variables: memoryview | None) -> bytes:
    pickles = saving.unpack(variables)[0] if variables else b""
    return bytes(state[:_MOST_SEARCHED_BYTES]) + bytes(pickles[:_MOST_SEARCHED_BYTES])


def _has_path(values: bytes, path: str) -> bool:
    """And not merely the file's last name. A `Path` is pickled name by name, each after its length."""
    *_, folder, name = os.fsencode(f"/{path}").split(b"/")
    return os.path.join(folder, name) in values or (
        b"pathlib" in values and pickle.SHORT_BINUNICODE + bytes([len(name)]) + name in values
    )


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
