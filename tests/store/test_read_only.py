"""A folder that cannot be written denies deletions as a bucket does, even of objects that it does not hold."""

import errno
import os
import subprocess
import sys
from pathlib import Path

import pytest

from ebbtide.store.blobs import DeniedError
from ebbtide.store.directory import DirectoryBlobs, create
from tests.cluster.test_read_only_folders import AS_A_USER

PROBE = """
import sys
from ebbtide.store.directory import DirectoryBlobs, DirectorySpec
DirectoryBlobs(DirectorySpec(sys.argv[1])).delete(["jobs/none/probe"])
"""


def test_a_read_only_file_system_is_a_denial(tmp_path, monkeypatch):
    def refuse(*_, **__):
        raise OSError(errno.EROFS, os.strerror(errno.EROFS))

    blobs = DirectoryBlobs(create(tmp_path))
    blobs.put("jobs/a/b", [b"x"])
    with monkeypatch.context() as mount, pytest.raises(DeniedError, match="Read-only file system"):
        mount.setattr(Path, "unlink", refuse)
        blobs.delete(["jobs/a/b"])


def test_deleting_nothing_is_denied_until_the_folder_can_be_written(tmp_path):
    def probe(mode):
        for folder in tmp_path, *tmp_path.iterdir():
            folder.chmod(mode)
        return subprocess.run([*AS_A_USER, sys.executable, "-c", PROBE, tmp_path], capture_output=True, text=True)

    create(tmp_path)
    denied, mended = probe(0o500), probe(0o700)
    assert "DeniedError: cannot delete" in denied.stderr
    assert mended.returncode == 0, mended.stderr
