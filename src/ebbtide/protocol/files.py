"""The files of the working directory that go with a block, when it moves or is restored."""

from typing import Literal

from msgspec import Struct, structs

from ebbtide.store.files import StoredFile

# "own": the one version that there is. "copy": another worker has it too. "name": it stays with other blocks.
Share = Literal["own", "copy", "name"]


class CarriedFile(Struct, frozen=True, array_like=True):
    """A file, folder or symbolic link on its way into a working directory, for the blocks that its entry names."""

    entry: StoredFile
    share: Share = "own"
    data: bytes = b""
    staged: str = ""  # instead of `data`: the name of a file in the worker's own folder that has the contents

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
