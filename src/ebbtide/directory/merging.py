"""Reads a checkpoint's trees for a new attempt, and makes one shared tree of them if the job has left private mode.

Ranks' versions of one name, such as the parts of a common log, cannot be made one. The shared tree gets the version
that keeps the name, and the others stay in the store, to be fetched beside it. Those names are still watched: if a rank
reads one, it clashes again, and the job must start over in shared mode.
"""

import os
import stat
from collections.abc import Sequence
from typing import NamedTuple

from msgspec import structs

from ebbtide.directory.errors import CannotKeepFiles
from ebbtide.directory.sharing import Uses, decode_uses
from ebbtide.store.chunks import ChunkReader
from ebbtide.store.trees import SHARED, Entry, SavedTree, versions_by_path


class Parts(NamedTuple):
    """The files that belong to one rank alone."""

    entries: list[Entry]
    uses: Uses


def parts_of(reader: ChunkReader, tree: SavedTree, start: str) -> Parts:
    """A tree of another job, whose working directory may lie at another depth, is moved to lie around `start`."""

    def moved(path: bytes) -> bytes:
        relative = os.path.relpath(b"/" + path, os.fsencode(f"/{tree.start}"))
        return os.path.normpath(os.path.join(os.fsencode(start), relative))

    entries, uses = tree.entries(reader), next(iter(decode_uses(tree.uses)), Uses(tree.rank, start))
    if tree.start != start:
        entries = [structs.replace(entry, path=moved(entry.path)) for entry in entries]
        spans = {use: {moved(path): span for path, span in paths.items()} for use, paths in uses.spans.items()}
        uses = Uses(tree.rank, start, spans)
    for entry in entries:
        if entry.path.split(b"/")[0] == b"..":
            raise CannotKeepFiles(f"{uses.shown(entry.path)} lies too far above this job's working directory")
    return Parts(entries, uses)


def merged(reader: ChunkReader, trees: Sequence[SavedTree], start: str) -> tuple[list[Entry], dict[int, Parts]]:
    """The shared tree's entries; and each rank's parts, unless no rank has any."""
    parts = {tree.rank: parts_of(reader, tree, start) for tree in trees}
    if SHARED in parts:
        return parts.pop(SHARED).entries, parts
    common, inodes = [], dict[tuple[int, int], int]()
    apart = {rank: Parts([], Uses(rank, start)) for rank in parts}
    for path, versions in versions_by_path({rank: one.entries for rank, one in parts.items()}).items():
        rank, entry = versions[0]
        if stat.S_ISDIR(entry.mode):
            entry = structs.replace(entry, modified_ns=max(version.modified_ns for _, version in versions))
        common.append(structs.replace(entry, inode=inodes.setdefault((rank, entry.inode), len(inodes) + 1)))
        files = [(rank, entry) for rank, entry in versions if stat.S_ISREG(entry.mode)]
        for rank, _ in files if files[1:] else ():
            apart[rank].uses.of("wrote")[path] = (-1, -1)
        for rank, entry in files[1:]:
            apart[rank].entries.append(entry)
    return common, apart if any(one.entries for one in apart.values()) else {}
