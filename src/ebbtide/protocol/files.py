"""The files of the working directory that go with a block, when it moves or is restored."""

import stat
from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import Literal

from msgspec import Struct, structs

from ebbtide.store.files import StoredFile

# "own": the one version that there is. "copy": another worker has it too. "name": it stays with other blocks.
Share = Literal["own", "copy", "name"]
_MOST_FOLDERS = 16


class CarriedFile(Struct, frozen=True, array_like=True):
    """A file, folder or symbolic link on its way into a working directory, for the blocks that its entry names."""

    entry: StoredFile
    share: Share = "own"
    data: bytes = b""
    staged: str = ""  # instead of `data`: the name of a file in the worker's own folder that has the contents

    @property
    def is_folders_name(self) -> bool:
        """Whether it only says that another block has such a folder, so that it can be made if it is needed."""
        return self.share == "name" and stat.S_ISDIR(self.entry.mode) and not self.entry.blocks

    def for_blocks(self, blocks: list[int]) -> "CarriedFile":
        """As it goes to a worker that gets only these of its blocks."""
        missed_by = [block for block in blocks if self.share == "name" or block in self.entry.missed_by]
        positions = {
            block: at for block, at in self.entry.positions.items() if block in blocks and self.share != "name"
        }
        entry = structs.replace(self.entry, blocks=blocks, missed_by=missed_by, positions=positions)
        if self.share == "name":
            entry = structs.replace(entry, spans=[], supersedes=[], built=b"")
        return structs.replace(self, entry=entry)


def folders_by_name(entries: Iterable[StoredFile], blocks: Collection[int]) -> list[CarriedFile]:
    """The topmost folders, each as missed by those of the blocks that have not used it. One often makes it for all."""
    users = defaultdict[bytes, set[int]](set)
    for one in entries:
        if stat.S_ISDIR(one.mode) and one.path.strip(b"./") and not one.is_older:
            users[one.path].update(one.blocks)
    found = []
    for path in sorted(users, key=lambda path: (path.count(b"/"), len(path), path))[:_MOST_FOLDERS]:
        if others := [block for block in blocks if block not in users[path]]:
            found.append(CarriedFile(StoredFile("", 0, 0, 0, "", [], path, stat.S_IFDIR, missed_by=others), "name"))
    return found
