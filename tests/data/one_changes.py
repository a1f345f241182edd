"""Jobs in which all blocks come across a file at the start, and one goes on with it."""

import ctypes
import os
import time
from contextlib import suppress
from pathlib import Path

from tests.data.common_files import BLOCKS, Writes

LAST = BLOCKS - 1


class OneAppends(Writes):
    def cache(self, block):
        return open("held", "ab", 0)

    def setup(self, block):
        Path("reopened").write_text("heading")
        return {}

    def write(self, block, state):
        if block.index == LAST:
            with open("reopened", "ab", 0) as reopened:
                for file, start in ((block.cache, 0), (reopened, len("heading"))):
                    file.write(b"x")
                    assert file.tell() == start + block.iteration + 1, file.name


class MakesItsMeshOnce(Writes):
    def setup(self, block):
        if not os.path.exists("mesh"):
            Path("mesh").write_text("mesh")
        return {}

    def write(self, block, state):
        pass

    def result(self, block, state):
        assert Path("mesh").read_text() == "mesh"


class OneRemoves(Writes):
    def setup(self, block):
        for name in ("pending", "rewritten"):
            Path(name).write_text("same")
        return {}

    def write(self, block, state):
        if (block.index, block.iteration) == (LAST, 0):
            os.remove("pending")
            os.remove("rewritten")
        if (block.index, block.iteration) == (0, 1):
            Path("rewritten").write_text("same")
        assert block.index != LAST or not os.path.exists("pending")


class PutsBack(Writes):
    """Its files have other names for five iterations in every ten."""

    def setup(self, block):
        os.makedirs("folder", exist_ok=True)
        for name in ("mesh", "folder/mesh"):
            Path(name).write_text("mesh")
        return {"is_away": False}

    def write(self, block, state):
        if block.index == LAST and block.iteration // 5 % 2 != state["is_away"]:
            state["is_away"] = not state["is_away"]
            for name in ("mesh", "folder"):
                os.rename(name, f"{name}.off") if state["is_away"] else os.rename(f"{name}.off", name)


class WritesEarly(Writes):
    def cache(self, block):
        for index in range(BLOCKS):
            Path(f"status-{index}").write_text("waiting")

    def write(self, block, state):
        if block.iteration == 0:
            Path(f"status-{block.index}").write_text("begun")


class MergesParts(Writes):
    def write(self, block, state):
        Path(f"part-{block.index}").write_text(str(block.index))

    def result(self, block, state):
        if block.index == 0:
            Path("whole").write_text("".join(part.read_text() for part in sorted(Path().glob("part-*"))))


class MakesAStampedTable(Writes):
    def write(self, block, state):
        if not os.path.exists("table"):
            Path("table").write_text(f"made at {time.time_ns()}: 1 2 3")
        assert Path("table").read_text().endswith("1 2 3")


class AppendsAlike(Writes):
    def write(self, block, state):
        with open("log", "a") as file:
            print(block.iteration, file=file)


class CallsFortran(Writes):
    """`how` is the library's path."""

    def cache(self, block):
        return ctypes.CDLL(self.how)

    def write(self, block, state):
        total = ctypes.CFUNCTYPE(ctypes.c_double)(lambda: block.allreduce(1.0))
        block.cache.go_(total, ctypes.byref(ctypes.c_int(block.index)))


class HeadsAnEmptyLog(Writes):
    def write(self, block, state):
        with open("log", "a") as file:
            print("row" if file.tell() else "heading", file=file)


class TakesTheLead(Writes):
    """In each iteration, the block that makes a folder first has the lead. Three come some iterations late."""

    leads = 0

    def write(self, block, state):
        with suppress(FileExistsError):
            os.mkdir(str(max(block.iteration - 2 * max(block.index - 2, 0), 0)))
            self.leads += 1

    def result(self, block, state):
        return block.allreduce(self.leads)
