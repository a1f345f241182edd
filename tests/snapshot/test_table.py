"""Each kind of kernel state is restored, or is refused by name and runs on unharmed."""

import asyncio
import os
import re
import signal
import traceback
from contextlib import suppress
from pathlib import Path

from ebbtide.snapshot.errors import RankGone, Unsavable
from ebbtide.snapshot.host import this_host
from ebbtide.snapshot.setup import Mode
from tests.snapshot.rig import Run, from_another_kernel

CASES = re.findall(r"^CASE\((\w+), (\w+), (\w+)\)", Path(__file__).with_name("states.c").read_text(), re.M)


async def disturb(run):
    await run.checkpoint()
    saved = await run.checkpoint()
    for act in run.move, lambda: run.restore(*saved), lambda: run.move(from_another_kernel), run.move:
        await asyncio.sleep(0.02)
        await act()


async def verdict(states, name, turns, kind):
    async with turns, kind(states, name) as run:
        try:
            async with asyncio.timeout(120):
                await run.until_printed()
                found = "RESTORED"
                try:
                    await disturb(run)
                except Unsavable as refusal:
                    found = f"{refusal.cause.name} {refusal}"
                output = await run.finish()
                return found if output == "right" else output
        except Exception:
            return traceback.format_exc()


async def verdicts(states, names, kind=Run):
    turns = asyncio.Semaphore(3)
    return this_host(), await asyncio.gather(*(verdict(states, name, turns, kind) for name in names))


def test_each_kind_of_state_is_restored_or_refused_by_name(host, states):
    allowed, found = host.run(verdicts, states, [name for name, _, _ in CASES])
    assert allowed.mode is (Mode.PLAIN if host.denied else Mode.NAMESPACES), allowed.why
    wrong = [
        f"{name}: {outcome}"
        for (name, with_namespaces, plain), outcome in zip(CASES, found, strict=True)
        if outcome.partition(" ")[0] != (plain if host.denied else with_namespaces)
    ]
    assert not wrong, "\n".join(wrong)


async def test_each_kind_of_wait_ends_though_the_rank_is_moved_more_often_than_it_lasts(states):
    async with Run(states, "waits") as run:
        (run.folder / "gate").touch()
        with suppress(RankGone):
            for _ in range(1000):
                await asyncio.sleep(0.01)
                with suppress(Unsavable):  # as it ends
                    await run.move()
            raise AssertionError("the waits do not end")
        assert await run.finish() == "right"


async def test_a_freeze_awaits_the_end_of_a_child_that_is_killed_once_it_is_held():
    """Its parent can do that in the moment before it is held itself."""
    async with Run("/bin/sh", "-c", "sleep 600 & echo ready; wait $! 2> /dev/null; echo $?") as run:
        await run.until_printed()
        await run.rank.freeze()
        [child] = set(run.rank.pids()) - {run.rank.pid}
        run.rank._tree.own_kills.expect(child)  # as the parent's call would. A stranger's kill ends the whole rank
        os.kill(child, signal.SIGKILL)
        await run.move()
        assert await run.finish() == "137"
