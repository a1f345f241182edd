"""Known issues of `logs`, `check` and repeated submissions."""

import pytest

from ebbtide.client import RefusedError
from ebbtide.client.splicer import Splicer
from tests.control.test_logs import LINES, STDOUT, LogChunk, Printout
from tests.control.world import World
from tests.known_issues.shown import Shown, expect
from tests.upgrade.test_repeated_programs import send_as_before


@pytest.mark.xfail(strict=True, raises=Shown, reason="the controller keeps only the newest output")
def test_all_unsaved_output_can_be_read():
    world = World()
    job = world.core.jobs[world.start()]
    loud = [Printout(0, STDOUT, 1000 * n, line.encode(), world.now, 1, 1) for n, line in enumerate(LINES * 6)]
    job.log.printed(world.now, job.tasks.machines()[0], "", LogChunk(job.id, 1, "", 1 << 30, loud))
    (splicer := Splicer()).hold([line.printout for _, line in job.log.lines if line.rank is not None])
    read = [line.text for line in splicer.release(0, everything=True)]
    assert read[-1] == LINES[-1]
    expect(read == LINES * 6, read[0])


@pytest.mark.xfail(strict=True, raises=RefusedError, reason="links that lead out were followed then")
def test_a_program_with_a_link_that_was_submitted_before_bundles_had_real_paths_can_be_repeated(client, tmp_path):
    (tmp_path / "deck").touch()
    (case := tmp_path / "case").mkdir()
    (case / "latest").symlink_to("../deck")
    job, repeat = send_as_before(client, case, [case / "latest"], {})
    assert repeat() == job
