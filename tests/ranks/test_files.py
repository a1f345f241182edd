"""A block's temporary files, the files that its build writes again, and those that are open or being written."""

import io
import random
import subprocess
import sys
import textwrap

import h5py
import pytest

from ebbtide.job.ranks.hdf5_flags import as_closed
from tests.ranks import moves

OPERATIONS = """
import bz2, gzip, lzma, random, shutil
from concurrent.futures import ThreadPoolExecutor

OPENERS = {"a": open, "w": open, "w+": open, "gz": gzip.open, "bz2": bz2.open, "xz": lzma.open}

def slowly(path, text):
    time.sleep(0.02)
    with open(path, "w") as file:
        file.write(text)

class Files:
    def __init__(self):
        self.folder, self.count = tempfile.mkdtemp(), 0
        self.streams, self.maps, self.plain, self.folders, self.pool = {}, {}, [], ["."], ThreadPoolExecutor(1)

    def path(self, name):
        return os.path.join(self.folder, name)

    def change(self, draw):
        self.count += 1
        name, kind = f"{draw.choice(self.folders)}/{self.count}", draw.randrange(11)
        if kind < 3:
            how = draw.choice(list(OPENERS))
            self.streams[name] = how, OPENERS[how](self.path(name), how if OPENERS[how] is open else "wt")
        elif kind == 3:
            mapped = np.memmap(self.path(name), float, "w+", shape=(2, 3))
            self.maps[name] = mapped.T if draw.random() < 0.5 else mapped
        elif kind == 4:
            os.mkdir(self.path(name))
            self.folders.append(name)
        elif kind == 5 and self.plain:
            draw.choice([os.link, os.symlink])(self.path(draw.choice(self.plain)), self.path(name))
        elif kind == 6 and self.plain:
            with open(self.path(draw.choice(self.plain)), draw.choice("aw")) as file:
                file.write(name)
        elif kind == 7 and self.plain:
            os.rename(self.path(self.plain.pop()), self.path(name))
        elif kind == 8:
            self.pool.submit(slowly, self.path(name), name)
        else:
            with open(self.path(name), "w") as file:
                file.write(name)
            os.chmod(self.path(name), draw.choice([0o600, 0o755]))
            self.plain.append(name)
        for name in self.plain:
            os.utime(self.path(name), (0, 1000 + self.count + len(name)))
        for _, stream in self.streams.values():
            print(self.count, file=stream)
        for mapped in self.maps.values():
            mapped += self.count

    def contents(self):
        self.pool.shutdown()
        found = {}
        for name, (how, stream) in self.streams.items():
            stream.close()
            with OPENERS[how](self.path(name), "rt") as file:
                found[os.path.normpath(name)] = file.read()
        for parent, folders, files in os.walk(self.folder):
            for path in (os.path.join(parent, name) for name in folders + files):
                status = os.lstat(path)
                data = open(path, "rb").read() if os.path.isfile(path) else None
                facts = status.st_mode, data, data and status.st_nlink, min(status.st_mtime, 1e6)
                found.setdefault(os.path.relpath(path, self.folder), facts)
        return sorted(found.items())
"""


@pytest.mark.parametrize("seed", range(4))
def test_random_operations_on_temporary_files_end_as_in_a_process_of_their_own(tmp_path, seed):
    body = f"""
        def build(self):
            self.files, draw = Files(), random.Random({seed})
            for _ in range({random.Random(seed).choice([8, 16])}):
                self.files.change(draw)
            self.files.pool.submit(int).result()
        def see(self, block):
            draw = random.Random(f"{seed} {{block.index}} {{block.iteration}}")
            for _ in range(3):
                self.files.change(draw)
            return self.files.contents() if block.iteration == {moves.STEPS - 1} else None
    """
    moves.write_probe(tmp_path, body, OPERATIONS)
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


READ_BACK = {
    "python": """
        with open(path, "w") as file:
            file.write(str(0.5 if index else 0.123456))
        return open(path).read()
    """,
    "program": """
        with open(path, "w") as file:
            file.write(str(0.5 if index else 0.123456))
        return subprocess.check_output(["cat", path])
    """,
    "compressed": """
        np.savetxt(f"{path}.gz", np.arange(4.0) + index)
        return np.loadtxt(f"{path}.gz").tolist()
    """,
    "hdf5": """
        import h5py
        with h5py.File(path, "w") as file:
            file["x"] = np.arange(4.0 + index)
        with h5py.File(path) as file:
            return file["x"][:].tolist()
    """,
}


@pytest.mark.parametrize(
    ("how", "place"), [*((how, "job") for how in READ_BACK), *((how, "other") for how in READ_BACK if how != "program")]
)
def test_a_build_reads_back_what_it_has_written(tmp_path, how, place):
    (folder := tmp_path / "job").mkdir()
    path = "deck" if place == "job" else str(tmp_path / "deck")
    body = f"""
        def cache(self, block):
            assert read_back({path!r}, block.index) == read_back(tempfile.mktemp(), block.index)
        def see(self, block):
            return block.index
    """
    moves.write_probe(
        folder, body, f"def read_back(path, index):{textwrap.indent(textwrap.dedent(READ_BACK[how]), '    ')}"
    )
    assert moves.moved(folder) == moves.plainly(folder)


def test_a_run_leaves_a_compressed_table_as_its_constructor_wrote_it(tmp_path):
    body = """
        def build(self): np.savetxt("table.gz", np.arange(4.0))
        def see(self, block): return len(np.loadtxt("table.gz"))
    """
    moves.write_probe(tmp_path, body)
    assert moves.by_run(tmp_path) == [moves.plainly(tmp_path)] * 2


@pytest.mark.parametrize("name", ["log", "log.gz"])
@pytest.mark.parametrize("stays_open", [False, True])
def test_a_log_keeps_its_lines_when_a_build_writes_its_header_again(tmp_path, name, stays_open):
    (folder := tmp_path / "job").mkdir()
    body = f"""
        def cache(self, block):
            self.path = f"{tmp_path}/{{block.index}}{name}"
            self.log = opener(self.path, "wt")
            print("header", file=self.log)
            {stays_open} or self.log.close()
        def see(self, block):
            self.log = self.log if {stays_open} else opener(self.path, "at")
            print(block.iteration, file=self.log)
            if block.iteration == {moves.STEPS - 1} or not {stays_open}:
                self.log.close()
                return opener(self.path, "rt").read()
    """
    moves.write_probe(folder, body, "from gzip import open as opener" if name.endswith("gz") else "opener = open")
    assert moves.moved(folder) == moves.plainly(folder)


@pytest.mark.parametrize("folder", ["tempfile.gettempdir()", "ELSEWHERE"])
def test_a_log_that_only_a_logger_holds_goes_on_where_it_was(tmp_path, folder):
    (job := tmp_path / "job").mkdir()
    body = f"""
        def cache(self, block):
            logging.basicConfig(filename=f"{{{folder}}}/{{block.index}}", filemode="w")
        def see(self, block):
            logging.warning(block.iteration)
            return open(f"{{{folder}}}/{{block.index}}").read()
    """
    moves.write_probe(job, body, f"import logging\nELSEWHERE = {str(tmp_path)!r}")
    assert moves.moved(job) == moves.plainly(job)


@pytest.mark.parametrize("user_block", [0, 512])
def test_a_copy_of_an_open_hdf5_file_can_be_read(tmp_path, user_block):
    with h5py.File(tmp_path / "open.h5", "w", libver="latest", userblock_size=user_block) as file:
        file["x"] = [1, 2, 3]
        file.flush()
        copy = (tmp_path / "open.h5").read_bytes()
    assert copy != (closed := (tmp_path / "open.h5").read_bytes()) == as_closed(closed)
    assert as_closed(copy)[: user_block + 48] == closed[: user_block + 48]
    with h5py.File(io.BytesIO(as_closed(copy))) as file:
        assert list(file["x"]) == [1, 2, 3]


WRITERS = """
import gzip, logging.handlers, multiprocessing, queue, threading, time, zipfile
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
import h5py, ebbtide

def slowly(name):
    time.sleep(0.3)
    Path(name).write_text("whole")

def consume(names):
    while True:
        slowly(names.get())

def tick():
    while True:
        time.sleep(0.01)

class Writes(ebbtide.Job):
    blocks = 1
    def __init__(self):
        self.processes, self.pool = ProcessPoolExecutor(1), multiprocessing.Pool(1)
        self.processes.submit(int).result()
        self.threads, self.names = ThreadPoolExecutor(2), queue.Queue()
        self.threads.submit(consume, queue.Queue())
        threading.Thread(target=consume, args=[self.names], daemon=True).start()
        threading.Thread(target=tick, daemon=True).start()
        self.log = logging.getLogger("solver")
        self.log.addHandler(logging.handlers.MemoryHandler(100, target=logging.FileHandler("log")))
        self.text, self.archive = gzip.open("text.gz", "wt"), zipfile.ZipFile("archive.zip", "w")
        self.hdf5 = h5py.File("open.h5", "w", libver="latest")
    def setup(self, block): return {}
    def step(self, block, state):
        self.log.warning("whole")
        self.text.write("whole")
        self.archive.writestr("member", "whole")
        exec(START)
"""
SETTLES = """
import gzip, os, sys, time, zipfile
from ebbtide.job.engine.core import Engine, Stage
from ebbtide.job.loading.program import Program
from ebbtide.job.local import perform
from ebbtide.job.ranks import writers
from ebbtide.job.ranks.rank import ProgramRanks
engine = Engine(ProgramRanks(Program(".", "job.py:Writes").__enter__(), {}), time.time)
for stage in (Stage.SETUP, Stage.STEP):
    perform(stage, 0, {engine: [0]})
try:
    writers.settle(os.getcwd(), False)
    print(open("out").read(), open("log").read(), gzip.open("text.gz", "rt").read())
    writers.settle(os.getcwd(), True)
    print(zipfile.ZipFile("archive.zip").read("member").decode(), open("open.h5", "rb").read()[11], flush=True)
finally:
    engine.held[0].rank.job.pool.terminate()
    for child in sys.modules["multiprocessing"].active_children():
        child.kill()
    os._exit(0)
"""


@pytest.mark.parametrize(
    "start",
    [
        "self.threads.submit(slowly, 'first'), self.threads.submit(slowly, 'out')",
        "self.names.put('first'), self.names.put('out')",
        "threading.Thread(target=slowly, args=['out']).start()",
        "self.processes.submit(slowly, 'out')",
        "self.pool.apply_async(slowly, ['out'])",
        "multiprocessing.Process(target=slowly, args=['out']).start()",
    ],
)
def test_files_are_whole_once_their_writers_have_settled(tmp_path, start):
    (tmp_path / "job.py").write_text(WRITERS.replace("exec(START)", start))
    done = subprocess.run([sys.executable, "-c", SETTLES], cwd=tmp_path, capture_output=True, text=True)
    assert (done.stdout.split(), done.stderr) == (["whole"] * 4 + ["0"], "")


def test_rows_in_a_database_whose_name_each_build_draws_are_a_loss_if_its_first_name_is_taken(tmp_path):
    """No worker clears away the files of a block that leaves here."""
    body = """
        def build(self):
            self.database = sqlite3.connect(f"{os.urandom(4).hex()}.db", isolation_level=None)
            self.database.execute("create table steps(i)")
        def see(self, block): return self.database.execute("insert into steps values(1)").lastrowid
    """
    moves.write_probe(tmp_path, body, "import sqlite3")
    assert "opens a database of another name" in moves.moved(tmp_path)


def test_rows_in_a_database_whose_name_each_build_draws_are_a_loss_if_it_has_a_factory(tmp_path):
    body = """
        def build(self):
            name = f"{os.urandom(4).hex()}.db"
            self.database = sqlite3.connect(name, isolation_level=None, factory=sqlite3.Connection)
            self.database.execute("create table steps(i)")
        def see(self, block): return self.database.execute("insert into steps values(1)").lastrowid
    """
    moves.write_probe(tmp_path, body, "import sqlite3")
    assert "opens a database of another name" in moves.moved(tmp_path)


def write_netcdf_probe(tmp_path, monkeypatch, writes):
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "netCDF4.py").write_text(
        "class Dataset:\n"
        "    def __init__(self, path): self.file = open(path, 'w')\n"
        "    def filepath(self): return self.file.name\n"
        "    def isopen(self): return not self.file.closed\n"
        "    def sync(self): self.file.flush()\n"
        "    def close(self): self.file.close()\n"
        "class Variable: pass"
    )
    monkeypatch.setenv("PYTHONPATH", str(installed), prepend=":")
    (folder := tmp_path / "job").mkdir()
    body = f"""
        def cache(self, block): return netCDF4.Dataset(f"{{block.index}}.nc")
        def see(self, block): return block.cache.file.write("x" * {writes})
    """
    moves.write_probe(folder, body, "import netCDF4")
    return folder


@pytest.mark.parametrize("writes", [True, False])
def test_an_open_netcdf_file_is_a_loss_once_hooks_have_written_it(tmp_path, monkeypatch, writes):
    folder = write_netcdf_probe(tmp_path, monkeypatch, writes)
    outcome = moves.moved(folder)
    assert "holds an open netCDF file" in outcome if writes else outcome == moves.plainly(folder)


def test_block_0_finds_a_shipped_file_with_the_mode_that_a_discarded_build_has_changed(tmp_path):
    (tmp_path / "deck").touch()
    body = """
        def build(self):
            self.mode = MPI.COMM_WORLD.rank or os.stat("deck").st_mode & 0o100
            os.chmod("deck", 0o700)
        def start(self, block): self.first = [self.mode]
        def see(self, block): return self.first
    """
    moves.write_probe(tmp_path, body, "from mpi4py import MPI")
    assert moves.moved(tmp_path)[0] == ["[0]"] * moves.STEPS


def test_a_flush_that_fails_as_the_position_of_a_c_stream_is_saved_is_not_forgotten():
    script = """if True:
        import ctypes
        from ebbtide.job.ranks import c_streams, writers
        file = c_streams.libc.fopen(b"/dev/full", b"w")
        c_streams.libc.fputs(b"line", ctypes.c_void_p(file))
        c_streams.position_of(file, 0)
        writers.refuse_failed_flush()
    """
    assert "No space left" in subprocess.run([sys.executable, "-c", script], capture_output=True, text=True).stderr


@pytest.mark.parametrize("prefixes", ["aa", "ab"])
def test_two_connections_under_drawn_names_are_a_loss(tmp_path, prefixes):
    body = f"""
        def build(self):
            name = os.urandom(4).hex() + ".db"
            self.steps, self.other = (sqlite3.connect(one + name, isolation_level=None) for one in {prefixes!r})
            self.steps.execute("create table steps(i)")
            self.other.execute("create table other(i)")
        def see(self, block): return self.steps.execute("insert into steps values(1)").lastrowid
    """
    moves.write_probe(tmp_path, body, "import sqlite3")
    assert "opens a database of another name" in moves.moved(tmp_path)


def test_a_temporary_database_that_its_build_has_removed_moves(tmp_path):
    body = """
        def build(self):
            self.database = sqlite3.connect(path := tempfile.gettempdir() + "/db", isolation_level=None)
            self.database.executescript("pragma journal_mode=memory; create table steps(i)")
            os.remove(path)
        def see(self, block): return self.database.execute("insert into steps values(1)").lastrowid
    """
    moves.write_probe(tmp_path, body, "import sqlite3, tempfile")
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


def test_two_drawn_databases_with_logs_move_if_hooks_only_read_them(tmp_path):
    body = """
        def build(self):
            self.tables = [sqlite3.connect(os.urandom(4).hex() + ".db") for _ in range(2)]
            for at, one in enumerate(self.tables):
                one.executescript(f"pragma journal_mode=wal; create table t as select {at}")
        def see(self, block): return [one.execute("select * from t").fetchall() for one in self.tables]
    """
    moves.write_probe(tmp_path, body, "import sqlite3")
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)
