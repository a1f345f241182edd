"""Python jobs are saved, moved and rolled back at random moments."""

import asyncio
import os
import random
import shutil
import sys

import pytest

from ebbtide.snapshot.errors import Unsavable
from tests.snapshot import programs
from tests.snapshot.rig import Run

SYSTEM_PYTHON = "/usr/bin/python3"  # an ordinary user may be unable to read the one that runs the tests


async def disturbed(argv, seed, acts=9):
    chance, saved = random.Random(seed), None
    async with Run(*argv, ranks=2) as run, asyncio.timeout(200):
        await run.until_printed()
        for act in ["checkpoint", *chance.sample(["checkpoint", "move", "roll back"] * (acts // 3), acts // 3 * 3)]:
            for tries_left in reversed(range(50)):  # a refusal must pass, as when a folder is half listed
                await asyncio.sleep(chance.uniform(0, 0.03))
                try:
                    if act == "checkpoint":
                        saved = await run.checkpoint()
                    else:
                        await (run.move() if act == "move" else run.restore(*saved))
                    break
                except Unsavable:
                    assert tries_left
        return await run.finish()


async def all_disturbed(python, script, names):
    return {name: await disturbed([python, script, name], name) for name in names}


def test_kept_pools_event_loops_and_databases_survive_random_disturbance(host, public):
    if not host.as_root and not os.path.exists(SYSTEM_PYTHON):
        pytest.skip(f"needs {SYSTEM_PYTHON}")
    jobs = programs.STANDARD + programs.WITH_CHILDREN
    if host.as_root:
        jobs = jobs + programs.WITH_PACKAGES + [programs.joblib_pool]
    names, script = [job.__name__ for job in jobs], shutil.copy(programs.__file__, public)
    python = sys.executable if host.as_root else SYSTEM_PYTHON
    assert host.run(all_disturbed, python, script, names) == dict.fromkeys(names, "right")
