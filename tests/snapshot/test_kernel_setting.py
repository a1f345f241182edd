"""MPICH leaves a setting of the kernel's open and half read, wherever the kernel has Yama."""

import sys
from pathlib import Path

import pytest

from ebbtide.snapshot import procfs
from ebbtide.snapshot.setup import Mode
from tests.snapshot.rig import Run
from tests.snapshot.test_starting import UNTIL_THE_GATE_OPENS


@pytest.mark.parametrize("mode", [Mode.NAMESPACES, Mode.PLAIN])
async def test_a_rank_moves_with_the_setting_that_mpich_leaves_open(mode, monkeypatch):
    if not Path(procfs.LEFT_OPEN).exists():  # another setting stands in
        monkeypatch.setattr(procfs, "LEFT_OPEN", "/proc/sys/kernel/ostype")
    code = f"import os, time\nheld = os.open({procfs.LEFT_OPEN!r}, os.O_RDONLY); first = os.read(held, 1)\n"
    code += UNTIL_THE_GATE_OPENS + "print(first + os.read(held, 100))"
    async with Run(sys.executable, "-Ic", code, mode=mode) as run:
        await run.until_printed()
        await run.move()
        await run.move()
        assert await run.finish() == str(Path(procfs.LEFT_OPEN).read_bytes())
