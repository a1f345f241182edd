"""A program that an earlier release has submitted can be submitted again, and makes no second job."""

import io
import os
import stat
import zipfile

import pytest
from msgspec import structs

from ebbtide.client import RefusedError
from ebbtide.client.submission import JobConfig, prepare
from ebbtide.client.upload import INLINE_BYTES, DiscardedObjects, with_contents, with_index
from ebbtide.job.values import checksum
from ebbtide.store.bundle import BundleIndex
from ebbtide.store.chunks import ChunkWriter
from tests.job.test_shipping import write


def older_zip(file, top, files, links, has_real_paths):
    """The zip without times, whose checksum those releases compared."""

    def member(name, mode):
        (info := zipfile.ZipInfo(name)).external_attr = mode << 16
        return info

    with zipfile.ZipFile(file, "w") as zipped:
        for path in files:
            name, mode = str(path.relative_to(top)), path.stat().st_mode & ~(0 if has_real_paths else 0o7000)
            if path.is_dir():
                zipped.writestr(member(f"{name}/", mode), b"")
                continue
            (info := member(name, mode)).compress_type = zipfile.ZIP_DEFLATED * (path.stat().st_size <= 1 << 20)
            with zipped.open(info, "w", force_zip64=True) as destination:
                destination.write(path.read_bytes())
        for path, text in sorted(links.items()):
            zipped.writestr(member(str(path.relative_to(top)), stat.S_IFLNK | 0o777), text)
        if has_real_paths:
            zipped.writestr(member(".ebbtide-above", 0o100444), "\0".join(map(str, sorted(files[0].parents))))


def send_as_before(client, folder, files, links, has_real_paths=False):
    """Returns the job, and a call that repeats its submission as this release makes it."""
    config = JobConfig(command=["true"], directory=str(folder), workers=1)
    older = prepare(config).bare()
    if not has_real_paths:
        older = structs.replace(
            older, spec=structs.replace(older.spec, program=structs.replace(older.spec.program, start=""))
        )
    layout = ("/", [folder, *files], links, True) if has_real_paths else (folder, files, links, False)
    older_zip(code := io.BytesIO(), *layout)
    contents = code.getvalue()
    if len(contents) > INLINE_BYTES:
        with ChunkWriter(DiscardedObjects(), "files") as writer:
            older_zip(writer, *layout)
        contents = with_index(b"", BundleIndex([], writer.span))
    older = with_contents(structs.replace(older, code=code.getvalue()[:INLINE_BYTES]), checksum([contents]))
    return client.send(older, folder.name).id, lambda: client.send(prepare(config), folder.name).id


@pytest.mark.parametrize("has_real_paths", [False, True])
@pytest.mark.parametrize("size", [1, INLINE_BYTES])
def test_it_is_the_same_job_unless_a_file_has_changed(client, tmp_path, size, has_real_paths):
    write(tmp_path, {"deck": "1" * size, "mesh/wing": "2", ".ebbtideignore": "*.old"})
    files, links = sorted(tmp_path.rglob("*")), {tmp_path / "latest": "deck", tmp_path / "mesh/used": "../deck"}
    write(tmp_path, {"result.old": "ignored"})
    (tmp_path / "latest").symlink_to("deck")
    (tmp_path / "mesh/used").symlink_to(tmp_path / "latest")
    (tmp_path / "mesh").chmod(0o2755)
    links = {link: os.readlink(link) for link in links} if has_real_paths else links
    job, repeat = send_as_before(client, tmp_path, files, links, has_real_paths)
    assert repeat() == job
    write(tmp_path, {"mesh/wing": "3"})
    with pytest.raises(RefusedError, match="different job"):
        repeat()
