"""The output of `run`, and that of `attach` after a `resume`, together have each line once, and whole."""

import subprocess
import sys

import pytest

from ebbtide.cli.repeats import Repeats
from ebbtide.job.printed import Printout
from tests.cli.scripts import PATIENCE_S, desk_on
from tests.conftest import run_command


@pytest.fixture
def desk(shared_cluster, tmp_path, monkeypatch):
    yield from desk_on(shared_cluster, tmp_path, monkeypatch)


def test_a_failed_job_that_is_resumed_repeats_no_line_and_loses_none_in_its_errors_place(desk):
    script = f"echo step 1; echo step 2; [ -e {desk.top}/go ] || exec sh -c 'echo no mesh; exit 3'; echo step 3"
    first = run_command("run", "-n", 1, "--name", desk.name, "sh", "-c", script, cwd=desk.case, status=3)
    desk.open()
    run_command("resume", desk.name, cwd=desk.case)
    second = run_command("attach", desk.name, cwd=desk.case)
    assert first.stdout + second.stdout == "step 1\nstep 2\nno mesh\nstep 3\n"


def printed_across_a_stop(desk, beginning):
    """Two ranks are each within a line when their job is cancelled. Also returns the first command's remarks."""
    script = f"{beginning}; echo begun $PMI_RANK >&2; {desk.gate()}; echo 4$PMI_RANK"
    words = ["run", "-n", "2", "--name", desk.name, "sh", "-c", script]
    streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-m", "ebbtide", *words], cwd=desk.case, text=True, **streams) as first:
        for rank in 0, 1:
            desk.wait_until_printed(f"begun {rank}")
        run_command("cancel", desk.name, cwd=desk.case)
        printed, remarks = first.communicate(timeout=PATIENCE_S)
    desk.open()
    run_command("resume", desk.name, cwd=desk.case)
    return printed + run_command("attach", desk.name, cwd=desk.case).stdout, remarks


def test_lines_that_a_stop_has_cut_are_not_spliced(desk):
    printed, remarks = printed_across_a_stop(desk, "printf 'rank %s: ' $PMI_RANK")
    assert sorted(printed.splitlines()) == ["rank 0: 40", "rank 1: 41"]
    assert "rank 1 has yet to finish the line: rank 1: " in remarks


def delivered(file, *runs):
    """Each run is a list of what a rank prints from its start, in pieces, until it fails."""
    found = bytearray()
    for pieces in runs:
        repeats, offset = Repeats(file, takes_up=True), 0
        for piece in pieces:
            found += repeats.new_part(Printout(0, 1, offset, piece, 0.0, 0, 0)).data
            offset += len(piece)
        repeats.remember("failed")
    return found


@pytest.mark.parametrize(
    ("runs", "expected"),
    [
        ([[b"a\nb\n"], [b"a\n", b"b\nc\n"]], b"a\nb\nc\n"),
        ([[b"a\ntook 1 s\nb\n"], [b"a\ntook 2 s\n", b"b\n"]], b"a\ntook 1 s\nb\ntook 2 s\nb\n"),
        ([[b"a\n", b"sum: "], [b"a\nsum: 42\n"]], b"a\nsum: 42\n"),
        ([[b"a\nb\n"], [b"a\n"], [b"a\nb\nc\n"]], b"a\nb\nc\n"),
    ],
)
def test_only_lines_that_are_the_same_as_before_are_left_out(tmp_path, runs, expected):
    assert delivered(tmp_path / "tails", *runs) == expected
