"""A file that is replaced is the old one or the whole new one, and keeps its links and its mode."""

import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from ebbtide.base.userfiles import replacing, write_bytes


@pytest.fixture
def old(tmp_path):
    (tmp_path / "a.npy").write_text("old")
    return tmp_path / "a.npy"


def contents(folder):
    return {file.name: file.read_text() for file in folder.iterdir()}


def run(script, *arguments):
    script = f"import os, resource, signal, sys\nfrom ebbtide.base.userfiles import *\n{script}"
    return subprocess.run([sys.executable, "-c", script, *map(str, arguments)], capture_output=True, text=True)


@pytest.mark.parametrize("link", [os.symlink, os.link])
@pytest.mark.parametrize("new", ["n", "a longer text"])
def test_links_and_the_mode_stay(old, link, new):
    old.chmod(0o640)
    link(old, other := old.with_name("b.npy"))
    with replacing(other) as draft:
        assert draft.stat().st_mode & 0o777 == 0o640
        draft.write_text(new)
    assert contents(old.parent) == {"a.npy": new, "b.npy": new}
    assert other.samefile(old) and old.stat().st_mode & 0o777 == 0o640


def test_a_new_file_gets_the_usual_mode_even_with_the_longest_name_or_through_a_dangling_link(old):
    (link := old.with_name("link")).symlink_to(new := old.with_name("n" * 255))
    write_bytes(link, b"new")
    assert new.read_text() == "new" and new.stat().st_mode == old.stat().st_mode


def test_a_pipe_is_written_and_not_replaced(tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    with ThreadPoolExecutor() as threads:
        read = threads.submit(pipe.read_bytes)
        write_bytes(pipe, b"new")
    assert read.result() == b"new" and pipe.is_fifo()


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
def test_a_signal_leaves_the_old_file_and_no_lasting_draft(old, number):
    script = """
signal.signal(signal.SIGINT, signal.default_int_handler), signal.signal(signal.SIGHUP, signal.SIG_DFL)
with replacing(sys.argv[1]) as draft:
    draft.write_text("half")
    signal.raise_signal(int(sys.argv[2]))
"""
    assert run(script, old, int(number)).returncode in (-number, 128 + number)
    assert contents(old.parent) == {"a.npy": "old"} | ({".a.npy.partial": "half"} if number == signal.SIGKILL else {})
    write_bytes(old, b"new")
    assert contents(old.parent) == {"a.npy": "new"}


def test_a_write_that_finds_no_room_leaves_the_old_file(old):
    done = run("resource.setrlimit(resource.RLIMIT_FSIZE, (99, 99)); write_bytes(sys.argv[1], bytes(100))", old)
    assert "File too large" in done.stderr and contents(old.parent) == {"a.npy": "old"}


def test_writers_of_one_file_take_turns(old):
    def append(_):
        with replacing(old) as draft:
            draft.write_text(old.read_text() + "+")

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(append, range(100)))
    assert contents(old.parent) == {"a.npy": "old" + "+" * 100}
