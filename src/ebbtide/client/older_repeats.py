"""Lets a program be repeated whose submission id an earlier release has used.

The controller compares a checksum of the job's files. Those releases took it from a plain zip without times, which
this module makes again. It is slow, so only a submission that has been refused comes here.
"""

import io
import os
import shutil
import stat
import zipfile
from collections.abc import Iterator
from pathlib import Path
from typing import IO, cast

from msgspec import structs

from ebbtide.client.upload import INLINE_BYTES, DiscardedObjects, Prepared, with_contents, with_index
from ebbtide.job.loading.shipping import HARD_LINK, LINK, SMALL_FILE_BYTES, hard_links, new_member
from ebbtide.job.values import checksum
from ebbtide.protocol import api
from ebbtide.protocol.data import SKIPPED_UPLOAD
from ebbtide.snapshot.setup import WITHHELD
from ebbtide.snapshot.stand_in import ABOVE_MEMBER
from ebbtide.store.bundle import BundleIndex
from ebbtide.store.chunks import ChunkWriter

_MOST_FILES = 100_000  # those releases shipped 20,000, and what was included by name

_Member = tuple[str, int, bytes | Path]  # a name, its mode, and its contents or the file that has them


def older_forms(submission: api.Submission) -> Iterator[api.Submission]:
    """Each can only find the job that was made before, since it names no upload that exists."""
    if not (isinstance(submission, Prepared) and (program := submission.spec.program)):
        return
    if len((plan := submission.plan).plain) > _MOST_FILES:
        return
    bare = structs.replace(submission.bare(), code=b"", upload=SKIPPED_UPLOAD)
    printed_to = {Path(os.path.realpath(f"/proc/self/fd/{descriptor}")) for descriptor in (1, 2)}
    files = [path for path in plan.files if path not in printed_to]

    def regular(top: Path, paths: list[Path], folder_bits: int) -> Iterator[_Member]:
        for name, path in ({str(path.relative_to(top)): path for path in paths} | plan.added).items():
            if stat.S_ISDIR(mode := path.stat().st_mode):
                yield f"{name}/", stat.S_IFDIR | mode & folder_bits, b""
            else:
                yield name, stat.S_IFREG | mode & 0o777, Path(os.devnull) if path in plan.own_logs else path

    twins = hard_links({str(path)[1:]: path for path in files})
    links = plan.links | {path: f"{WITHHELD}{path}" for path in plan.withheld}
    members = [one for one in regular(Path("/"), files, 0o7777) if one[0] not in twins]
    members += [(str(path)[1:], LINK, os.fsencode(text)) for path, text in sorted(links.items())]
    members += [(name, HARD_LINK, first.encode()) for name, first in twins.items()]
    members += [(ABOVE_MEMBER, stat.S_IFREG | 0o444, b"\0".join(map(bytes, plan.above)))]
    yield with_contents(bare, _checksum(members, plan.size))

    # Before bundles had real paths, they held the directory alone, and links were rewritten or followed.
    home = plan.home
    ends = {link: Path(os.path.realpath(link)) for link in sorted(plan.links) if home in link.parents}
    if not plan.withheld and all(end.is_relative_to(home) for end in ends.values()):
        members = list(regular(home, [path for path in files if home in path.parents], 0o777))
        for link, end in ends.items():
            members.append((str(link.relative_to(home)), LINK, os.fsencode(os.path.relpath(end, link.parent))))
        spec = structs.replace(bare.spec, program=structs.replace(program, start=""))
        yield with_contents(structs.replace(bare, spec=spec), _checksum(members, plan.size))


def _checksum(members: list[_Member], size: int) -> str:
    if size <= INLINE_BYTES:
        _write(members, code := io.BytesIO())
        return checksum([code.getvalue()])
    with ChunkWriter(DiscardedObjects(), "files") as writer:
        _write(members, cast(IO[bytes], writer))
    return checksum([with_index(b"", BundleIndex([], writer.span))])


def _write(members: list[_Member], file: IO[bytes]) -> None:
    with zipfile.ZipFile(file, "w") as zipped:
        for name, mode, contents in members:
            member = new_member(name, mode)
            if isinstance(contents, bytes):
                zipped.writestr(member, contents)
                continue
            is_small = contents.stat().st_size <= SMALL_FILE_BYTES
            member.compress_type = zipfile.ZIP_DEFLATED if is_small else zipfile.ZIP_STORED
            with open(contents, "rb") as source, zipped.open(member, "w", force_zip64=True) as destination:
                shutil.copyfileobj(source, destination, SMALL_FILE_BYTES)
