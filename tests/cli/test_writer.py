"""Output in a file is neither lost nor doubled even if its writer dies, alone or with the computer."""

import os
import subprocess
import sys
from contextlib import closing
from types import SimpleNamespace

import pytest

from ebbtide.cli import writer
from ebbtide.cli.delivery import Delivery

LINES = "one\ntwo\nthree\n"
# As `attach >> log` does, it writes the lines that are due. Its writer may be one that dies.
COMMAND = f"""
import os, sys
from types import SimpleNamespace as Plain
from ebbtide.cli import delivery
if sys.argv[1]:
    delivery.writer = Plain(__file__=sys.argv[1], recover=delivery.writer.recover)
given = delivery.Delivery(Plain(id="j", submitted_at=0, state="running"), takes_up=True)
offset = given.positions.get((0, 1), (1, 0))[1]
for line in {LINES.encode()!r}[offset:].splitlines(True):
    given.write(1, Plain(rank=0, stream=1, attempt=1, offset=offset, data=line))
    offset += len(line)
given.close()
"""
DYING = """
import os, runpy, signal, sys
writer = runpy.run_path({writer!r})["main"].__globals__
write_some, writer["_FLUSH_EVERY_S"] = writer["write_some"], 3600
def die(descriptor, data):
    if data == {line!r}:
        os.write(descriptor, data[:{count}])
        os.kill(os.getpid(), signal.SIGKILL)
    return write_some(descriptor, data)
writer["write_some"] = die
writer["main"](*sys.argv[1:])
"""


@pytest.fixture
def attach(tmp_path):
    def run(dies_at=None, count=0):
        script = ""
        if dies_at:
            (script := tmp_path / "dying.py").write_text(
                DYING.format(writer=writer.__file__, line=dies_at, count=count)
            )
        with open(tmp_path / "log", "a") as log:
            variables = os.environ | {"XDG_STATE_HOME": str(tmp_path)}
            done = subprocess.run(
                [sys.executable, "-c", COMMAND, script], stdout=log, stderr=subprocess.PIPE, env=variables
            )
        assert (b"has been killed" in done.stderr) if dies_at else not done.returncode, done.stderr
        return (tmp_path / "log").read_text()

    return run


@pytest.mark.parametrize("count", [0, 2, 4])
def test_a_writer_that_is_killed_before_its_record_doubles_nothing(attach, count):
    assert attach(b"two\n", count) == LINES[: 4 + count]
    assert attach() == attach() == LINES


def test_what_another_has_written_in_its_place_hides_nothing(attach, tmp_path):
    (tmp_path / "log").write_text(attach(b"two\n") + "tick\n")
    assert attach() == "one\ntick\ntwo\nthree\n"


@pytest.mark.parametrize("survives", ["", "on", "one\ntwo\n"])
@pytest.mark.parametrize("has_rebooted", [False, True])
def test_a_power_cut_that_takes_the_end_of_the_file_loses_no_line(attach, tmp_path, survives, has_rebooted):
    attach(b"three\n")
    os.truncate(tmp_path / "log", len(survives))
    (flushed,) = tmp_path.glob("ebbtide/delivered/*.flushed")
    if has_rebooted:
        flushed.write_bytes(b"0" * 36 + flushed.read_bytes()[36:])
    assert attach() == LINES


@pytest.mark.parametrize(
    "state, term, has_files", [("completed", 2, True), ("running", 3, False), ("completed", 3, False)]
)
def test_files_have_come_only_for_the_ending_that_they_came_from(tmp_path, state, term, has_files):
    """After a restore from a backup, a job that had completed runs again."""
    job = SimpleNamespace(id=tmp_path.name, submitted_at=0, state="completed", term=2)
    with closing(Delivery(job, takes_up=False)) as delivery:
        delivery.note_files(job)
    os.close(delivery._file)  # as the end of its command would
    job.state, job.term = state, term
    with closing(Delivery(job, takes_up=True)) as delivery:
        assert delivery.has_files == has_files
