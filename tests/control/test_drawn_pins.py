"""Under drawn requests, takeovers and visits to the archive, a job's pin is what docs/api.md says."""

import random
from contextlib import suppress

import pytest

from ebbtide.control.core.commands import ConflictError
from ebbtide.protocol.api import LimitsChange
from tests.control.test_archive import archive
from tests.control.world import World


@pytest.mark.parametrize("seed", range(4))
def test_the_pin_is_the_last_requests_or_else_the_last_granted_one_that_no_limit_has_excluded(seed):
    draw, world = random.Random(seed), World()
    job, granted, waiting = world.start(), None, None
    for _ in range(80):
        verb = draw.choice(["scale"] * 3 + ["limits", "resume"] * 2 + ["unpin", "suspend", "cancel", "take_over"])
        with suppress(ConflictError), world.restoring(job):
            if verb == "scale":
                request = world.scale(job, draw.randint(2, 7))
                waiting = waiting if request.state == "refused" else request
            elif verb == "limits":
                least, most = draw.randint(1, 4), draw.randint(4, 8)
                world.commands.change_limits(world.now, world.key(), job, LimitsChange(least, most))
                granted = granted if granted and least <= granted <= most else None
            elif verb != "take_over":
                getattr(world.commands, verb)(world.now, world.key(), job)
                granted, waiting = (None, None) if verb == "unpin" else (granted, waiting)
        if verb == "take_over":
            world.take_over()
        world.run(draw.choice([0.05, 0.05, 3]))
        if waiting and (fate := world.core.keys.known[waiting.key].scale.state) != "queued":
            granted, waiting = waiting.workers if fate == "granted" else granted, None
        if world.status(job).state == "cancelled" and draw.random() < 0.3:
            archive(world, job)
        assert world.status(job).pinned == (waiting.workers if waiting else granted)
