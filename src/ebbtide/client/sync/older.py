"""Makes a listing of files that are known only by their names and contents, as those of 0.5.0 and before are."""

import os
import stat
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec import structs

from ebbtide.client.errors import ClientError
from ebbtide.client.sync.contents import read_stored
from ebbtide.directory.journal import pieces_between
from ebbtide.directory.saving import checksum_of
from ebbtide.store.blobs import Buffer
from ebbtide.store.chunks import ChunkReader
from ebbtide.store.files import StoredFile
from ebbtide.store.legacy import maps
from ebbtide.store.legacy.files import StoredFiles
from ebbtide.store.redundancy import DamagedError
from ebbtide.store.trees import PIECE_BYTES, Entry


class OlderFiles:
    """Each file is read once here, for its checksums."""

    def __init__(self, reader: ChunkReader, stored: StoredFiles) -> None:
        self.entries, self.losses = dict[bytes, Entry](), list(stored.losses)
        self._reader, self._merged = reader, dict[bytes, list[Callable[[], memoryview]]]()
        os.umask(umask := os.umask(0o077))
        self._mode = stat.S_IFREG | 0o666 & ~umask
        for file, parts in stored.with_parts():
            if parts:
                self._merged[os.fsencode(file.name)] = maps.merged_reads(reader, stored.maps[file.name])
                with suppress(maps.ClashError):
                    self._add(file)
                    continue
                del self._merged[os.fsencode(file.name)]
            for one in parts or [file]:
                self._add(one)

    def read(self, entry: Entry, start: int, length: int) -> Sequence[Buffer]:
        if not (merged := self._merged.get(entry.path)):
            return read_stored(self._reader, entry, start, length)
        first, skipped = divmod(start, maps.PIECE_BYTES)
        pieces = merged[first : -(-(start + length) // maps.PIECE_BYTES)]
        return [b"".join(read() for read in pieces)[skipped : skipped + length]]

    def _add(self, file: StoredFile) -> None:
        if os.path.isabs(file.name) or ".." in Path(file.name).parts:  # the job's own code could have listed it
            raise ClientError(f"the job lists a file that would lie outside the folder: {file.name!r}")
        entry = Entry(os.fsencode(file.name), self._mode, file.size, file.modified_ns, spans=file.spans)
        read = partial(self.read, entry, length=PIECE_BYTES)
        try:
            sums = b"".join(checksum_of(b"".join(read(one * PIECE_BYTES))) for one in pieces_between(0, entry.size))
            self.entries[entry.path] = structs.replace(entry, inode=-1 - len(self.entries), checksums=sums)
        except DamagedError as error:
            self.losses.append(f"the file {file.name}: {error}")
