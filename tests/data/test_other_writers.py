"""A save loses nothing that another program writes to the file, and SIGKILL leaves no file half written."""

import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import h5py
import pytest

from ebbtide.base import userfiles
from ebbtide.client import ClientError, files
from tests.conftest import eventually

APPEND = """
import h5py, sys
with h5py.File(sys.argv[1], "a") as file:
    print(flush=True)
    input()
    file["theirs"] = 1
"""


@pytest.fixture
def study(tmp_path):
    return files.save({"old": 1}, tmp_path / "study.h5")


def writer(path, locking):
    environment = os.environ | {"HDF5_USE_FILE_LOCKING": str(locking).upper()}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    return subprocess.Popen([sys.executable, "-c", APPEND, path], env=environment, **pipes)


def names(path):
    with h5py.File(path) as file:
        return set(file)


@pytest.mark.parametrize("locking", [True, False])
def test_a_file_that_is_open_for_writing_is_refused(study, locking):
    with writer(study, locking) as other:
        other.stdout.readline()
        with pytest.raises(ClientError, match="open for writing"):
            files.save({"ours": 2}, study)
        other.communicate(b"\n")
    assert names(study) == {"old", "theirs"}


def test_a_writer_that_locks_is_kept_out_until_the_file_is_replaced(study):
    with files.drafting(study) as write:
        write({"ours": 2})
        with writer(study, True) as other:
            other.communicate(b"\n")
    assert other.returncode and names(study) == {"old", "ours"}


@pytest.mark.parametrize("existed", [True, False])
def test_a_save_is_refused_if_a_writer_came_and_went(study, existed):
    if not existed:
        study.unlink()
    with pytest.raises(ClientError, match="written to it meanwhile"), files.drafting(study) as write:
        write({"ours": 2})
        with writer(study, False) as other:
            other.communicate(b"\n")
    assert "theirs" in names(study) and os.listdir(study.parent) == [study.name]


def test_the_old_file_is_put_back_for_a_writer_that_opens_it_as_it_is_replaced(study, monkeypatch):
    rename = Path.rename

    def open_and_rename(path, target):
        monkeypatch.undo()
        with pytest.raises(BlockingIOError):  # without the flag, it would wait for the old file
            os.open(study, os.O_RDWR | os.O_NONBLOCK)
        return rename(path, target)

    monkeypatch.setattr(Path, "rename", open_and_rename)
    before = study.stat().st_ino
    with pytest.raises(ClientError, match="open for writing"):
        files.save({"ours": 2}, study)
    assert study.stat().st_ino == before and os.listdir(study.parent) == [study.name]


def test_sigkill_does_not_stop_the_copy_into_a_file_with_hard_links(tmp_path):
    (path := tmp_path / "a.npy").write_bytes(b"o")
    (tmp_path / "b.npy").hardlink_to(path)
    script = "import sys; from ebbtide.base.userfiles import write_bytes; write_bytes(sys.argv[1], b'n' * (200 << 20))"
    with subprocess.Popen([sys.executable, "-c", script, path], start_new_session=True) as saving, open(path) as file:
        while os.pread(file.fileno(), 1, 0) == b"o":
            time.sleep(0.001)
        os.killpg(saving.pid, signal.SIGKILL)
    eventually(lambda: sorted(os.listdir(tmp_path)) == ["a.npy", "b.npy"])
    assert (tmp_path / "b.npy").read_bytes().count(b"n") == 200 << 20


def test_a_file_that_a_power_cut_left_half_copied_is_named_with_its_whole_contents(study):
    (whole := study.with_name(".study.h5.partial.whole")).write_bytes(b"whole")
    with pytest.raises(OSError, match=f"whole contents are in {whole}"):
        userfiles.write_bytes(study, b"new")
    assert whole.read_bytes() == b"whole" and names(study) == {"old"}


def test_the_callers_own_new_temporary_file_is_no_other_writer(tmp_path):
    with tempfile.NamedTemporaryFile(suffix=".h5", dir=tmp_path) as file:
        assert names(files.save({"ours": 2}, Path(file.name))) == {"ours"}


@pytest.mark.parametrize("options", [{}, {"libver": "latest"}, {"userblock_size": 1024}])
def test_an_idle_writer_is_seen_on_a_file_system_with_no_leases(study, monkeypatch, options):
    def no_leases(_):
        raise OSError("no leases")

    monkeypatch.setattr("ebbtide.base.other_writers._lease_now", no_leases)
    with h5py.File(study, "w", **options) as file:
        file["old"] = 1
    test_a_file_that_is_open_for_writing_is_refused(study, locking=False)
    assert names(files.save({"ours": 2}, study)) == {"old", "theirs", "ours"}
