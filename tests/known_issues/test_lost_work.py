"""Saved work and printed lines that are lost, though the loss is named."""

import pytest

from ebbtide import JobError
from ebbtide.snapshot.errors import Unsavable
from tests.control.test_logs import LINES, printed, send
from tests.control.world import World
from tests.known_issues.shown import Shown, expect
from tests.snapshot.rig import Run
from tests.upgrade.test_stored_blocks import SOUND, second_half, stored


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


@known("neither store has room for them")
def test_a_leaders_crash_loses_no_lines_of_a_log_though_the_stores_are_full():
    job = (world := World()).start()
    send(world, world.agents[world.tasks(job)[0].machine], job, range(100))
    world.core.outbox.spare_bytes = 0
    world.core.jobs[job].log.save_lines()
    world.flush()
    world.take_over()
    expect(LINES[0].rstrip() in "".join(printed(world, job)), "its first lines are gone")


@known("nothing tells a sound checkpoint of 0.5.0 from a wrong one")
def test_a_sound_job_of_0_5_0_goes_on_from_its_checkpoint():
    try:
        second_half(SOUND, stored(SOUND))
    except JobError as error:
        expect("an earlier release saved the job" not in str(error), str(error))
        raise


@known("any named pipe with one end in the rank is taken to have another outside")
async def test_a_rank_is_saved_while_it_holds_a_named_pipe_that_has_no_writer_and_no_name():
    script = "mkfifo pipe; echo text > pipe & exec 3< pipe; wait; rm pipe; echo ready; exec sleep 1000"
    async with Run("/bin/sh", "-c", script) as run:
        await run.until_printed()
        try:
            await run.save()
        except Unsavable as error:
            expect("named pipe" not in str(error), str(error))
            raise
