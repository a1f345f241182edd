"""Known issues of a batch's launchers, and of the output of a resumed job."""

import subprocess

import pytest

from ebbtide.cli.repeats import MOST_KEPT_BYTES
from tests.cli.scripts import desk_on
from tests.cli.test_batch_launchers import STARTER
from tests.cli.test_resumed_output import delivered, printed_across_a_stop
from tests.known_issues.shown import Shown, expect


@pytest.fixture
def desk(shared_cluster, tmp_path, monkeypatch):
    yield from desk_on(shared_cluster, tmp_path, monkeypatch)


@pytest.mark.xfail(strict=True, raises=Shown, reason="neither the caller nor the launcher loads the library")
def test_a_static_program_does_not_reach_a_launcher_that_is_a_script(desk):
    subprocess.run(["gcc", "-static", "-xc", "-", "-o", desk.case / "static"], input=STARTER, text=True, check=True)
    desk.put("module/mpirun", "#!/bin/sh\necho real")
    desk.put("job.sh", "PATH=$PWD/module:$PATH ./static mpirun > said")
    desk.through("job.sh")
    expect("(Ebbtide)" in desk.text("said"), desk.text("said"))


@pytest.mark.xfail(strict=True, raises=Shown, reason="only the last of the delivered output is kept")
def test_a_resumed_failure_repeats_nothing_however_much_it_has_printed_since_its_save(tmp_path):
    pieces = [b"x" * 1023 + b"\n"] * (MOST_KEPT_BYTES // 1024 + 1)
    length = len(delivered(tmp_path / "tails", pieces, pieces))
    expect(length == sum(map(len, pieces)), f"{length} bytes")


@pytest.mark.xfail(strict=True, raises=Shown, reason="a very long line is delivered in parts")
def test_very_long_lines_that_a_stop_has_cut_are_not_spliced(desk):
    printed, _ = printed_across_a_stop(desk, "printf '%02000000d' 0")
    expect(sorted(printed.split()) == ["0" * 2_000_000 + end for end in ("40", "41")], "they are spliced")
