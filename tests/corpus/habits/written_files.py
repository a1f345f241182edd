"""Temporary files, logs and databases, closed or kept open."""

import random
import textwrap

from tests.corpus.writing import STEPS, cases, habit, installed, write_probe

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


@habit
@cases("seed", range(4))
def drawn_operations(folder, seed):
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
            return self.files.contents() if block.iteration == {STEPS - 1} else None
    """
    write_probe(folder, body, OPERATIONS)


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


@habit
@cases(
    ("how", "place"), [*((how, "job") for how in READ_BACK), *((how, "other") for how in READ_BACK if how != "program")]
)
def file_read_back(folder, how, place):
    path = "deck" if place == "job" else str(folder.parent / "deck")
    body = f"""
        def cache(self, block):
            assert read_back({path!r} + str(block.index), block.index) == read_back(tempfile.mktemp(), block.index)
        def see(self, block):
            return block.index
    """
    write_probe(folder, body, f"def read_back(path, index):{textwrap.indent(textwrap.dedent(READ_BACK[how]), '    ')}")


@habit
def compressed_table(folder):
    body = """
        def build(self): np.savetxt("table.gz", np.arange(4.0))
        def see(self, block): return len(np.loadtxt("table.gz"))
    """
    write_probe(folder, body)


@habit
@cases("name", ["log", "log.gz"])
@cases("stays_open", [False, True])
def log_with_a_header(folder, name, stays_open):
    body = f"""
        def cache(self, block):
            self.path = f"{folder.parent}/{{block.index}}{name}"
            self.log = opener(self.path, "wt")
            print("header", file=self.log)
            {stays_open} or self.log.close()
        def see(self, block):
            self.log = self.log if {stays_open} else opener(self.path, "at")
            print(block.iteration, file=self.log)
            if block.iteration == {STEPS - 1} or not {stays_open}:
                self.log.close()
                return opener(self.path, "rt").read()
    """
    write_probe(folder, body, "from gzip import open as opener" if name.endswith("gz") else "opener = open")


@habit
@cases("place", ["tempfile.gettempdir()", "ELSEWHERE"])
def log_that_only_a_logger_holds(folder, place):
    body = f"""
        def cache(self, block):
            logging.basicConfig(filename=f"{{{place}}}/{{block.index}}", filemode="w")
        def see(self, block):
            logging.warning(block.iteration)
            return open(f"{{{place}}}/{{block.index}}").read()
    """
    write_probe(folder, body, f"import logging\nELSEWHERE = {str(folder.parent)!r}")


@habit
def database_with_a_drawn_name(folder):
    body = """
        def build(self):
            self.database = sqlite3.connect(f"{os.urandom(4).hex()}.db", isolation_level=None)
            self.database.execute("create table steps(i)")
        def see(self, block): return self.database.execute("insert into steps values(1)").lastrowid
    """
    write_probe(folder, body, "import sqlite3")


@habit
def database_with_a_factory(folder):
    body = """
        def build(self):
            name = f"{os.urandom(4).hex()}.db"
            self.database = sqlite3.connect(name, isolation_level=None, factory=sqlite3.Connection)
            self.database.execute("create table steps(i)")
        def see(self, block): return self.database.execute("insert into steps values(1)").lastrowid
    """
    write_probe(folder, body, "import sqlite3")


@habit
@cases("writes", [True, False])
def open_dataset(folder, writes):
    (installed(folder) / "netCDF4.py").write_text(
        "class Dataset:\n"
        "    def __init__(self, path): self.file = open(path, 'w')\n"
        "    def filepath(self): return self.file.name\n"
        "    def isopen(self): return not self.file.closed\n"
        "    def sync(self): self.file.flush()\n"
        "    def close(self): self.file.close()\n"
        "class Variable: pass"
    )
    body = f"""
        def cache(self, block): return netCDF4.Dataset(f"{{block.index}}.nc")
        def see(self, block): return block.cache.file.write("x" * {writes})
    """
    write_probe(folder, body, "import netCDF4")


@habit
def changed_mode(folder):
    (folder / "deck").touch()
    body = """
        def build(self):
            self.mode = MPI.COMM_WORLD.rank or os.stat("deck").st_mode & 0o100
            os.chmod("deck", 0o700)
        def start(self, block): self.first = [self.mode]
        def see(self, block): return self.first
    """
    write_probe(folder, body, "from mpi4py import MPI")


@habit
@cases("prefixes", ["aa", "ab"])
def two_databases(folder, prefixes):
    body = f"""
        def build(self):
            name = os.urandom(4).hex() + ".db"
            self.steps, self.other = (sqlite3.connect(one + name, isolation_level=None) for one in {prefixes!r})
            self.steps.execute("create table steps(i)")
            self.other.execute("create table other(i)")
        def see(self, block): return self.steps.execute("insert into steps values(1)").lastrowid
    """
    write_probe(folder, body, "import sqlite3")


@habit
def removed_database(folder):
    body = """
        def build(self):
            self.database = sqlite3.connect(path := tempfile.gettempdir() + "/db", isolation_level=None)
            self.database.executescript("pragma journal_mode=memory; create table steps(i)")
            os.remove(path)
        def see(self, block): return self.database.execute("insert into steps values(1)").lastrowid
    """
    write_probe(folder, body, "import sqlite3, tempfile")


@habit
def databases_with_logs(folder):
    body = """
        def build(self):
            self.tables = [sqlite3.connect(os.urandom(4).hex() + ".db") for _ in range(2)]
            for at, one in enumerate(self.tables):
                one.executescript(f"pragma journal_mode=wal; create table t as select {at}")
        def see(self, block): return [one.execute("select * from t").fetchall() for one in self.tables]
    """
    write_probe(folder, body, "import sqlite3")


@habit
def never_closed(folder):
    body = """
        def start(self, block):
            global LOG
            LOG, sys.stdout = open(f"{block.index}.log", "w"), open(f"out{block.index}.log", "w")
            self.log = logging.getLogger("solver")
            self.log.addHandler(logging.handlers.MemoryHandler(100, target=logging.FileHandler(f"held{block.index}")))
            self.archive = zipfile.ZipFile(f"{block.index}.zip", "w")
            atexit.register(self.archive.close)
        def see(self, block):
            print("step", file=LOG), print("step"), self.log.warning("step")
            self.archive.writestr(zipfile.ZipInfo(str(block.iteration)), "whole")
    """
    write_probe(folder, body, "import atexit, logging.handlers, sys, zipfile")
