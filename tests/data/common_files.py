"""Jobs whose blocks all open one file."""

import ctypes
import logging.handlers
import os
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import h5py
import numpy as np

import ebbtide

BLOCKS = 6


class Writes(ebbtide.Job):
    """Steps until the file `until` exists."""

    blocks = BLOCKS

    def __init__(self, until, how=""):
        self.until, self.how = until, how

    def setup(self, block):
        return {"sums": np.zeros(8, np.uint8)}

    def step(self, block, state):
        time.sleep(0.01)
        self.write(block, state)
        return block.allreduce(os.path.exists(self.until), "max")


class OneMap(Writes):
    """The blocks' bytes lie between each other's, and often go back to earlier values."""

    def cache(self, block):
        if not os.path.exists("sums") or self.how == "emptied":
            np.memmap("sums", np.uint8, "w+", shape=(8, BLOCKS))
        sums = np.memmap("sums", np.uint8, "r+", shape=(8, BLOCKS))
        if self.how == "filled":
            sums[:, block.index] = 0
        return sums

    def write(self, block, state):
        if block.index == 0 or self.how != "one writer":
            for sums in (block.cache[:, block.index], state["sums"]):
                sums[:] = (sums + np.random.default_rng([block.index, block.iteration]).integers(2, size=8)) % 3
            assert (block.cache[:, block.index] == state["sums"]).all()


class OnceInSteps(Writes):
    def write(self, block, state):
        ebbtide.once(open, "log", "w").write(f"{block.index}-{block.iteration}\n")


class OneLog(Writes):
    def write(self, block, state):
        with open("appended", "a") as file:
            file.write(f"{block.index}-{block.iteration}\n")


class DrawnDatabase(Writes):
    def cache(self, block):
        database = sqlite3.connect(f"{block.index}-{time.time_ns()}.db", isolation_level=None)
        database.executescript("pragma synchronous=off; create table steps(i)")
        return database

    def write(self, block, state):
        block.cache.execute("insert into steps values(1)")


class ReadsDrawnDatabase(Writes):
    def cache(self, block):
        folder = os.path.dirname(self.until) if self.how == "by full path" else "."
        database = sqlite3.connect(f"{folder}/{block.index}-{time.time_ns()}.db")
        database.executescript("pragma synchronous=off; create table steps(i)")
        if self.how == "wal":
            database.executescript("pragma journal_mode=wal; select * from steps")
        database.create_function("twice", 1, lambda number: 2 * number)
        database.row_factory = sqlite3.Row
        return database, database.cursor()

    def write(self, block, state):
        database, cursor = block.cache
        with database:
            cursor.execute("insert into steps values(twice(1))")
        total = database.execute("select sum(i) total from steps").fetchone()["total"]
        assert total == 2 * (block.iteration + 1), total


class ProgramWritesInConstructor(Writes):
    def __init__(self, until, how=""):
        from mpi4py import MPI

        super().__init__(until)
        if MPI.COMM_WORLD.size > 1:  # submitting runs the constructor too, in the tests' own folder
            os.system(f"date +%N > began-{MPI.COMM_WORLD.rank}")

    def write(self, block, state):
        pass


class ClosesTheFolderOfAll(Writes):
    def setup(self, block):
        os.makedirs("out", exist_ok=True)
        open(f"out/{block.index}", "w").close()
        if block.index == int(self.how):
            os.chmod("out", 0o700)
        return {}

    def write(self, block, state):
        assert block.index != int(self.how) or os.stat("out").st_mode & 0o777 == 0o700


class OneWritesTheDatabase(Writes):
    def cache(self, block):
        database = sqlite3.connect("rows.db", isolation_level=None)
        database.executescript("pragma synchronous=off; create table if not exists steps(i)")
        return database

    def write(self, block, state):
        if block.index == 0:
            block.cache.execute("insert into steps values(1)")


class OneLogAndAProgram(OneLog):
    def cache(self, block):
        os.system("true")


class OneLogAndProgramsInSteps(OneLog):
    def write(self, block, state):
        os.system("true")
        super().write(block, state)


class OneLogAndALibrary(OneLog):
    def cache(self, block):
        ctypes.CDLL("libm.so.6")


class DrawnSettings(Writes):
    def cache(self, block):
        open(os.urandom(8).hex(), "w").close()

    def write(self, block, state):
        pass


class DrawnInConstructor(DrawnSettings):
    def __init__(self, until, how=""):
        from mpi4py import MPI

        super().__init__(until)
        if MPI.COMM_WORLD.size > 1:  # submitting runs the constructor too, in the tests' own folder
            open(f"{MPI.COMM_WORLD.rank}-{os.urandom(8).hex()}", "w").close()

    def cache(self, block):
        pass


class ConsumesByFullPath(Writes):
    """Each constructor makes a folder beside `until`, with a file that `setup` uses up."""

    def __init__(self, until, how=""):
        from mpi4py import MPI

        super().__init__(until, how)
        self.own = f"{until}-{MPI.COMM_WORLD.rank}"
        os.mkdir(self.own)
        with open(f"{self.own}/deck", "w") as deck:
            deck.write("1")
        time.sleep(0.1 if how else 0)

    def cache(self, block):
        open(f"local-{block.index}", "x").close()
        os.mkdir(f"{self.until}.cache-{block.index}")

    def setup(self, block):
        os.rename(f"{self.own}/deck", f"{self.own}/used")
        return {}

    def write(self, block, state):
        assert os.listdir(self.own) == [entry.name for entry in os.scandir(self.own)] == ["used"]
        assert not os.path.exists(f"{self.own}/deck")
        if self.how == "a program looks":
            assert os.system(f"cd {self.own}; test -e deck")


class RemakesByFullPath(Writes):
    """Each step makes and removes a file that the constructor has made too."""

    def __init__(self, until, how=""):
        from mpi4py import MPI

        super().__init__(until, how)
        self.path = f"{until}-{0 if how == 'another block' else MPI.COMM_WORLD.rank}"
        open(self.path, "w").close()
        time.sleep(0.1)

    def write(self, block, state):
        if self.how == "a program":
            os.system(f": > {self.path}")
        elif self.how == "h5py":
            h5py.File(self.path, "w").close()
        elif block.index == BLOCKS - 1:
            open(self.path, "w").close()
        block.Barrier()
        assert os.path.exists(self.path)
        block.Barrier()
        if self.path.endswith(str(block.index)):
            os.remove(self.path)


class LocksItsDatabase(Writes):
    def cache(self, block):
        database = sqlite3.connect(f"{block.index}.db", isolation_level=None)
        database.executescript(f"{self.how}; pragma synchronous=off; create table if not exists steps(i)")
        return database

    def write(self, block, state):
        block.cache.execute("insert into steps values(1)")
        assert block.cache.execute("select count(*) from steps").fetchall() == [(block.iteration + 1,)]
        if "exclusive" not in self.how and block.index == BLOCKS - 1:
            count = "print(*one.execute('select count(*) from steps').fetchone())"
            script = f"import sqlite3; one = sqlite3.connect('{block.index}.db'); {count}; one.close()"
            assert int(subprocess.check_output([sys.executable, "-IS", "-c", script])) == block.iteration + 1


class MapUnderItsOtherName(Writes):
    def cache(self, block):
        marks = np.memmap(f"first-{block.index}", np.uint8, "w+", shape=1)
        os.link(f"first-{block.index}", f"other-{block.index}")
        return marks

    def setup(self, block):
        os.remove(f"first-{block.index}")
        return {}

    def write(self, block, state):
        block.cache[0] = block.iteration % 256
        assert np.fromfile(f"other-{block.index}", np.uint8) == block.iteration % 256


class BufferedLog(Writes):
    def cache(self, block):
        if self.how != "c":
            return open(f"log-{block.index}", "w")
        self.libc = ctypes.CDLL(None)
        self.libc.fopen.restype = ctypes.c_void_p
        return self.libc.fopen(b"log-%d" % block.index, b"w")

    def write(self, block, state):
        pass

    def result(self, block, state):
        self.libc.fputs(b"end", ctypes.c_void_p(block.cache)) if self.how == "c" else block.cache.write("end")


class HasASparseFile(BufferedLog):
    def setup(self, block):
        if block.index == 0:
            with open("sparse", "wb") as file:
                file.truncate(20 << 20)
        return {}


class FillsItsDisk(BufferedLog):
    def setup(self, block):
        if block.index == 0:
            logging.raiseExceptions = False
            logging.basicConfig(filename="debug.log", force=True)
            for size in (20, 20, 20, 20, 0):
                logging.error("x" * (size << 20))
        return {}

    def result(self, block, state):
        if self.how == "buffers too":
            super().result(block, state)


class TemporaryTable(Writes):
    def write(self, block, state):
        if block.index == block.iteration == 0:
            with open(f"{tempfile.gettempdir()}/table", "wb") as file:
                file.write(b"x" * 200_000)


class RotatesByFullPath(Writes):
    def cache(self, block):
        with open(script := f"begin{block.index}.sh", "w") as file:
            file.write("mkdir -p $1\nt=$(mktemp -d)\necho 1 > $t/a.dat\nrm $t/*.dat\n")
        subprocess.run(["sh", script, folder := f"{self.until}-out"], check=True)
        return f"{folder}/{block.index}-%d.dat"

    def write(self, block, state):
        with open(block.cache % block.iteration, "w") as file:
            file.write("abc")
        if block.iteration > 1:
            os.remove(block.cache % (block.iteration - 2))


class LogsItsEnd(Writes):
    def write(self, block, state):
        pass

    def cache(self, block):
        return logging.FileHandler(f"log-{block.index}")

    def result(self, block, state):
        block.cache.terminator = ""
        block.cache.emit(logging.makeLogRecord({"msg": "end"}))


class LargeAndLogsItsEnd(LogsItsEnd):
    def setup(self, block):
        if block.index == 0:
            with open("large", "wb") as file:
                file.write(b"x" * (20 << 20))
        return {}


class CountsByFullPath(Writes):
    def write(self, block, state):
        with open(f"{self.until}-{block.index}", "a") as file:
            assert file.tell() == block.iteration
            file.write("x")


class RewritesFields(Writes):
    def write(self, block, state):
        np.save(f"field-{block.index}", np.full(1 << 19, BLOCKS * block.iteration + block.index))


class LinksASymbolicLink(Writes):
    def write(self, block, state):
        one, other = (os.path.join(os.environ.get(self.how, "."), f"{name}-{block.index}") for name in "ab")
        if block.iteration == 0:
            os.symlink("absent", one)
            os.link(one, other, follow_symlinks=False)
        assert os.path.samestat(os.lstat(one), os.lstat(other))
        assert os.readlink(other) == "absent"


class RenamesToAUsedName(Writes):
    """Renames the build's open file in iteration 12. Until then, a scratch file has had the new name."""

    def cache(self, block):
        print("heading", file=(log := open(f"first-{block.index}", "w")), flush=True)  # noqa: SIM115
        return log

    def write(self, block, state):
        first, second = f"first-{block.index}", f"second-{block.index}"
        print(block.iteration, file=block.cache, flush=True)
        if os.path.exists(first):
            open(second, "w").close()
            os.rename(first, second) if block.iteration == 12 else os.remove(second)


class HasANamedPipe(Writes):
    def cache(self, block):
        if not os.path.exists(path := f"pipe-{block.index}"):
            os.mkfifo(path)
        return open(path, "r+b", 0)

    def write(self, block, state):
        block.cache.write(b"x")
        assert block.cache.read(1) == b"x"


class ShortensAList(Writes):
    """Every block writes the list, and the first then cuts it down to `how`."""

    def setup(self, block):
        Path("list").write_text("abc")
        return {}

    def write(self, block, state):
        if block.index == 0:
            assert Path("list").read_text() == (self.how if block.iteration else "abc")
            Path("list").write_text(self.how)


class CopiesTheBest(Writes):
    def write(self, block, state):
        if block.iteration == min(block.index, 1):
            Path(f"own-{block.index}").write_text(str(block.index))
        if (block.iteration, block.index) in ((2, BLOCKS - 1), (3, 0)):
            getattr(shutil, self.how)(f"own-{block.index}", "best")


class RotatesALogByFullPath(Writes):
    def cache(self, block):
        handler = logging.handlers.RotatingFileHandler(f"{self.until}-{block.index}", maxBytes=1, backupCount=1)
        time.sleep(0.1)
        return handler

    def write(self, block, state):
        block.cache.maxBytes = block.iteration % 2
        block.cache.emit(logging.makeLogRecord({"msg": block.iteration}))
        assert Path(block.cache.baseFilename).read_text().split()[-1] == str(block.iteration)


class WritesWithinItsFile(Writes):
    """Its cache hook closes what its constructor has opened, so a later stream gets one of those numbers."""

    def __init__(self, until, how=""):
        super().__init__(until, how)
        self.inputs = [open(__file__) for _ in range(8)]  # noqa: SIM115

    def cache(self, block):
        while self.inputs:
            self.inputs.pop().close()

    def setup(self, block):
        self.rows = open(f"rows-{block.index}", "w+b", 0)  # noqa: SIM115
        self.rows.truncate(1 << 16)
        return {}

    def write(self, block, state):
        assert self.rows.tell() == block.iteration
        self.rows.write(b"x")


class MapsOfAProgram(Writes):
    def cache(self, block):
        names = [os.urandom(8).hex() for _ in range(2)]
        subprocess.run(["truncate", "-s", "8", *names], check=True)
        return [np.memmap(name, int, "r+") for name in names]

    def write(self, block, state):
        block.cache[0][0] += 1
        assert [one[0] for one in block.cache] == [block.iteration + 1, 0]


class KeepsHdf5OpenByFullPath(Writes):
    """This format marks a file for as long as it is open."""

    def cache(self, block):
        return h5py.File(f"{self.until}-{block.index}.h5", "a", libver="latest")

    def write(self, block, state):
        block.cache[str(block.iteration)] = block.iteration
        block.cache.flush()
