"""A job that goes on from another, with new parameters or code, has the files of one that ran straight through."""

import pytest

JOBS = """
import ctypes, glob, gzip, json, logging, os, pickle, sqlite3, time, uuid, zipfile
from datetime import datetime
from pathlib import Path
import h5py, numpy as np, ebbtide

class Base(ebbtide.Job):
    blocks = 1
    def __init__(self, steps=2, x=9): self.steps, self.x = steps, x
    def setup(self, block): return {}
    def write(self, block): pass
    def step(self, block, state):
        self.write(block)
        return block.iteration + 1 >= self.steps

class Coefficients(Base):
    def cache(self, block):
        file = h5py.File("run.h5", "w")
        file["x"] = self.x
        return file
    def write(self, block): block.cache[str(block.iteration)] = 1
    def result(self, block, state): return int(block.cache["x"][()]), len(block.cache) - 1

class Attributes(Base):
    def cache(self, block):
        rows = h5py.File("run.h5", "w", libver="latest").create_dataset("a/rows", (0,), int, maxshape=(None,))
        rows.attrs.update(x=str(self.x), updated=time.time())
        return rows
    def write(self, block):
        block.cache.resize((len(block.cache) + 1,))
        block.cache.attrs["updated"] = time.time()
    def result(self, block, state): return int(block.cache.attrs["x"]), len(block.cache)

class MoreRoom(Base):
    def cache(self, block):
        with h5py.File("run.h5", "w") as file:
            file.create_dataset("rows", (self.x,), int).attrs.update(x=self.x, count=1)
    def write(self, block):
        with h5py.File("run.h5", "a") as file:
            file["rows"][file["rows"].attrs["count"]] = 1
            file["rows"].attrs["count"] += 1
    def result(self, block, state):
        with h5py.File("run.h5") as file:
            assert len(file["rows"]) == file["rows"].attrs["x"]
            return len(file["rows"]), int(file["rows"][:].sum())

class Metadata(Base):
    def cache(self, block): Path("run.json").write_text(json.dumps([self.x, 0]))
    def write(self, block):
        x, done = self.result(block, {})
        Path("run.json").write_text(json.dumps([x, done + 1]))
    def result(self, block, state): return json.loads(Path("run.json").read_text())

class Lines(Base):
    def cache(self, block): np.savetxt("run.txt", [self.x, 0])
    def write(self, block): np.savetxt("run.txt", np.loadtxt("run.txt") + [0, 1])
    def result(self, block, state): return np.loadtxt("run.txt").tolist()

class Status(Base):
    def cache(self, block): Path("status.txt").write_text("starting")
    def write(self, block): Path("status.txt").write_text(str(block.iteration + 1))
    def result(self, block, state): return self.x, int(Path("status.txt").read_text())

class Progress(Status):
    def cache(self, block): Path("status.txt").write_text(f"0 of {self.x}")

class Input(Base):
    def constant(self, block): np.save("input.npy", [self.x, self.steps])
    def result(self, block, state): return np.load("input.npy").tolist()

class Database(Base):
    def cache(self, block):
        database = sqlite3.connect("run.db", isolation_level=None)
        database.executescript(f"create table settings as select {self.x} x; create table done (iteration)")
        return database
    def write(self, block): block.cache.execute("insert into done values (?)", [block.iteration])
    def result(self, block, state): return block.cache.execute("select x, count(*) from settings, done").fetchone()

class Uncommitted(Base):
    def cache(self, block):
        database = sqlite3.connect("run.db")
        database.executescript('''pragma journal_mode=wal; create table run (x, done, updated); create table log (i);
            create trigger counts after insert on log begin update run set done = done + 1; end''')
        database.execute("insert into run values (?, -1, ?)", [self.x, datetime.now().isoformat()])
        database.execute("insert into log values (?)", [self.x])
        return database
    def write(self, block):
        with block.cache:
            block.cache.execute("insert into log values (0)")
            block.cache.execute("update run set updated = ?", [datetime.now().isoformat()])
    def result(self, block, state): return block.cache.execute("select x, done from run").fetchone()

class SharedDatabase(Base):
    blocks = 3
    def run(self, statement):
        with sqlite3.connect("run.db") as database: rows = database.execute(statement).fetchall()
        database.close()
        return rows
    def cache(self, block):
        self.run("create table if not exists run (block primary key, x, done)")
        self.run(f"insert or replace into run values ({block.index}, {self.x}, -1)")
    def setup(self, block): return self.write(block) or {}
    def write(self, block): self.run(f"update run set done = done + 1 where block = {block.index}")
    def result(self, block, state): return sum(self.run("select distinct x, done from run"), ())

class Heading(Base):
    mode = "w"
    def cache(self, block):
        print("x" * self.x, file=(log := open("log.txt", self.mode)))
        return log
    def write(self, block): print(block.iteration, file=block.cache, flush=True)
    def result(self, block, state):
        heading, *lines = Path("log.txt").read_text().split("\\n")[:-1]
        assert lines == [str(one) for one in range(len(lines))]
        return len(heading) if heading.isalpha() else int(heading[2:]), len(lines)

class ReadableHeading(Heading):
    mode = "w+"

class AppendedHeading(Heading):
    mode = "a"

class HeadingOfOneBlock(Heading):
    blocks = 2
    def cache(self, block):
        print(f"x={self.x}\\n" * (block.index == 0), end="", file=(log := open("log.txt", "w")))
        return log
    def write(self, block): block.index or super().write(block)

class HeadingInC(Heading):
    def cache(self, block):
        self.libc = ctypes.CDLL(None)
        self.libc.fopen.restype = ctypes.c_void_p
        self.libc.fputs(b"x=%d\\n" % self.x, log := ctypes.c_void_p(self.libc.fopen(b"log.txt", b"w")))
        return log
    def write(self, block):
        self.libc.fputs(b"%d\\n" % block.iteration, block.cache)
        self.libc.fflush(block.cache)

class Logger(Heading):
    def cache(self, block):
        logging.basicConfig(filename="log.txt", filemode="w", format="%(message)s")
        logging.error("x" * self.x)
    def write(self, block): logging.error(block.iteration)

class SharedLog(Base):
    blocks = 3
    def log(self, text):
        with open("log.txt", "a") as file: print(text, file=file)
    def cache(self, block): self.log(self.x)
    def setup(self, block): return self.log(0) or {}
    def write(self, block): self.log(0)
    def result(self, block, state): return np.loadtxt("log.txt").sum() / 3, len(np.loadtxt("log.txt")) / 3 - 2

class TimedName(Heading):
    def cache(self, block): return open(f"{time.time_ns()}.txt", "w")
    def result(self, block, state):
        assert glob.glob("*.txt") == [block.cache.name]
        return self.x, len(Path(block.cache.name).read_text().split())

class DrawnName(TimedName):
    def cache(self, block): return open(f"{uuid.uuid4()}.txt", "w")

class ProcessName(TimedName):
    def cache(self, block): return open(f"log{os.getpid()}.txt", "w")

class TimedFolder(Base):
    blocks = 2
    def cache(self, block):
        self.folder = Path(f"run_{datetime.now():%Y-%m-%d_%H%M%S_%f}")
        self.folder.mkdir()
    def write(self, block): (self.folder / f"part-{block.iteration}").write_text("1")
    def result(self, block, state): return self.x, len(os.listdir(self.folder))

class KeptPaths(TimedFolder):
    def setup(self, block): return {"path": str(self.folder / "kept.txt")}
    def step(self, block, state):
        with open(state["path"], "a") as file: file.write("1")
        return super().step(block, state)
    def result(self, block, state): return self.x, len(Path(state["path"]).read_text())

class LatestLink(TimedFolder):
    blocks = 1
    def write(self, block):
        (path := self.folder / f"part-{block.iteration}").write_text("1" * self.result(block, {})[1] + "1")
        os.symlink(path, "next")
        os.replace("next", "latest")
    def result(self, block, state): return self.x, os.path.exists("latest") and len(Path("latest").read_text())

class OpenedInSetup(Base):
    def cache(self, block): self.path = f"{time.time_ns()}.txt"
    def setup(self, block):
        self.log = open(self.path, "w", buffering=1)
        return {}
    def write(self, block): print(1, file=self.log)
    def result(self, block, state): return self.x, len(Path(self.path).read_text().split())

class TimeInVariable(Base):
    def cache(self, block): self.stamp = datetime.now().isoformat()
    def write(self, block):
        with open(f"log-{self.stamp}.txt", "a") as file: file.write("1")
    def result(self, block, state): return self.x, len(Path(f"log-{self.stamp}.txt").read_text())

class ListedFolders(TimedFolder):
    blocks = 1
    def result(self, block, state): return self.x, len(glob.glob("run_*/*"))

class FollowedLog(Heading):
    def setup(self, block):
        block.cache.flush()
        self.reader = open("log.txt")
        self.reader.readline()
        return {}
    def write(self, block):
        super().write(block)
        assert self.reader.readline() == f"{block.iteration}\\n"

class FollowedByDescriptor(Heading):
    def cache(self, block):
        (log := super().cache(block)).flush()
        self.reader = os.open("log.txt", os.O_RDONLY)
        return log
    def setup(self, block): return os.read(self.reader, 999) and {}
    def write(self, block):
        super().write(block)
        assert os.read(self.reader, 999) == b"%d\\n" % block.iteration

class Compressed(Heading):
    def cache(self, block):
        print(self.x, file=(log := gzip.open("log.gz", "wt")))
        return log
    def result(self, block, state):
        block.cache.close()
        return np.loadtxt("log.gz")[0], len(np.loadtxt("log.gz")) - 1

class NumericHeading(Compressed):
    def cache(self, block):
        (log := gzip.open("log.gz", "wt")).writelines(f"{-1 - line}\\n" for line in range(self.steps // 2))
        return log
    def result(self, block, state): return block.cache.close() or int((np.loadtxt("log.gz") >= 0).sum())

class Archive(Base):
    def cache(self, block):
        (archive := zipfile.ZipFile("run.zip", "w")).writestr("x", str(self.x))
        return archive
    def write(self, block): block.cache.writestr(str(block.iteration), "")
    def result(self, block, state): return int(block.cache.read("x")), len(block.cache.namelist()) - 1

class DrawnKey(Base):
    def cache(self, block):
        database = sqlite3.connect("run.db", isolation_level=None)
        database.executescript("create table runs (id text primary key, x); create table done (run, row)")
        database.execute("insert into runs (rowid, id, x) values (7, ?, ?)", [uuid.uuid4().hex, self.x])
        return database
    def write(self, block): block.cache.execute("insert into done select id, rowid from runs")
    def result(self, block, state):
        return block.cache.execute("select x, count(*) from runs join done on run = id and row = runs.rowid").fetchone()

class SecondName(Base):
    def cache(self, block):
        file = h5py.File("run.h5", "w")
        file["b"] = file.create_dataset("a", (self.x,), int)
        return file
    def write(self, block): block.cache["a"][block.iteration] = 1
    def result(self, block, state): return len(block.cache["b"]), int(block.cache["b"][:].sum())

class TimedPickle(Base):
    def cache(self, block): Path("run.pickle").write_bytes(pickle.dumps([time.time()]))
    def write(self, block): Path("run.pickle").write_bytes(pickle.dumps([*self.result(block, {}), 1]))
    def result(self, block, state): return pickle.loads(Path("run.pickle").read_bytes())

class NamedByParameter(TimedName):
    def cache(self, block): return uuid.uuid4() and open(f"Re{self.x}0000.txt", "w")
    def result(self, block, state): return Path(block.cache.name).read_text().split()

class NowZero(Coefficients):
    def cache(self, block): return h5py.File("run.h5", "w").create_dataset("u", data=[self.x % 100, 0])
    def write(self, block): block.cache[1] += 1
    def result(self, block, state): pass

class ShiftedRows(Base):
    def cache(self, block):
        (database := sqlite3.connect("run.db", isolation_level=None)).execute("create table r (probe, step, v)")
        database.executemany("insert into r values (?, ?, 0)", [(one, i) for one in "ab" for i in range(self.x)])
        return database
    def write(self, block): block.cache.execute("update r set v = 1 where step = ?", [block.iteration])

class SameCell(Database):
    def write(self, block): block.cache.execute("update settings set x = x + 1")

class SameAttribute(Attributes):
    def write(self, block): block.cache.attrs["x"] += "0"

class SameLine(Lines):
    def write(self, block): np.savetxt("run.txt", np.loadtxt("run.txt") + 1)
"""
MERGED = """Coefficients Attributes MoreRoom Metadata Lines Status Progress Input Database Uncommitted SharedDatabase
    Heading ReadableHeading AppendedHeading HeadingOfOneBlock HeadingInC Logger SharedLog TimedName TimedFolder
    TimeInVariable DrawnName ProcessName KeptPaths LatestLink OpenedInSetup ListedFolders
    FollowedLog FollowedByDescriptor Compressed Archive DrawnKey SecondName"""


@pytest.fixture
def client(shared_cluster):
    with shared_cluster.client() as connected:
        yield connected


def run(client, folder, name, params, source=JOBS, **options):
    (folder / "job.py").write_text(source)
    job = client.submit(f"{folder}/job.py:{name}", params, workers=1, policy="fixed", **options)
    return client.wait(job.id, 100)


@pytest.mark.parametrize("name", MERGED.split())
def test_an_extended_job_finds_what_its_own_build_and_all_steps_wrote(client, tmp_path, name):
    job = None
    for steps, x in (2, 9), (4, 100), (5, 120):
        job = run(client, tmp_path, name, {"steps": steps, "x": x}, from_job=job and job.id)
        assert job.state == "completed", job.error
        assert list(client.result(job.id)) == [x, steps]


@pytest.mark.parametrize("name", ["Coefficients", "Database", "Heading", "Input"])
def test_so_does_one_whose_code_has_been_edited(client, tmp_path, name):
    first, edited = run(client, tmp_path, name, {}), JOBS.replace("steps=2, x=9", "steps=4, x=100")
    job = run(client, tmp_path, name, {}, edited, from_job=first.id, keep_iterating=True)
    assert job.state == "completed", job.error
    assert list(client.result(job.id)) == [100, 4]


@pytest.mark.parametrize("name", ["SameCell", "SameAttribute", "SameLine", "NowZero", "ShiftedRows"])
def test_a_part_that_both_the_steps_and_the_new_build_have_changed_is_a_conflict(client, tmp_path, name):
    first = run(client, tmp_path, name, {})
    assert "had written run." in str(run(client, tmp_path, name, {"x": 100}, from_job=first.id).error)
    assert run(client, tmp_path, name, {"steps": 4}, from_job=first.id).state == "completed"


def test_an_edit_to_the_steps_is_no_conflict_with_a_file_that_each_build_writes_differently(client, tmp_path):
    first, edited = run(client, tmp_path, "TimedPickle", {}), JOBS.replace(">= self.steps", ">= 4")
    job = run(client, tmp_path, "TimedPickle", {}, edited, from_job=first.id, keep_iterating=True)
    assert client.result(job.id)[1:] == [1] * 4


def test_a_name_from_a_parameter_is_not_taken_for_a_drawn_one(client, tmp_path):
    first = run(client, tmp_path, "NamedByParameter", {})
    job = run(client, tmp_path, "NamedByParameter", {"steps": 4, "x": 8}, from_job=first.id)
    assert client.result(job.id) == ["2", "3"]


def test_a_job_that_took_no_step_passes_on_no_older_setting(client, tmp_path):
    job = run(client, tmp_path, "Metadata", {})
    for _ in range(2):
        job = run(client, tmp_path, "Metadata", {}, JOBS.replace("x=9", "x=100"), from_job=job.id)
        assert client.result(job.id) == [100, 2]


def test_a_longer_heading_of_numbers_takes_the_place_of_no_saved_row(client, tmp_path):
    first = run(client, tmp_path, "NumericHeading", {})
    second = run(client, tmp_path, "NumericHeading", {"steps": 4}, from_job=first.id)
    assert "--variables" in str(second.error) or client.result(second.id) == 4


SHORT = """
class ShortName(TimedFolder):
    blocks = 1
    def cache(self, block):
        while (name := uuid.uuid4().hex[:6]).isdigit(): pass
        self.folder = Path(f"run_{name}")
        self.folder.mkdir()
"""


def test_a_folder_that_is_named_by_six_digits_of_a_uuid_keeps_its_files(client, tmp_path):
    first = run(client, tmp_path, "ShortName", {}, JOBS + SHORT)
    second = run(client, tmp_path, "ShortName", {"steps": 4}, JOBS + SHORT, from_job=first.id)
    assert client.result(second.id)[1] == 4


MISLED = """
class LooksUpItsKey(Base):
    def cache(self, block):
        self.key, database = str(uuid.uuid4()), sqlite3.connect("run.db", isolation_level=None)
        database.executescript("create table runs (id primary key, steps); create table done (iteration)")
        database.execute("insert into runs values (?, ?)", [self.key, self.steps])
        return database
    def write(self, block): block.cache.execute("insert into done values (0)")
    def result(self, block, state): return dict(block.cache.execute("select * from runs")).get(self.key)

class MemberByParameter(Archive):
    def cache(self, block):
        (archive := zipfile.ZipFile("run.zip", "w")).writestr(f"for-{self.steps}", "x")
        return archive
    def result(self, block, state): return len(block.cache.namelist()) - 1

class SettingElsewhere(Metadata):
    def cache(self, block): Path("run.json").write_text(json.dumps([int(Path("SETTING").read_text()), 0]))
"""


@pytest.mark.parametrize("name", ["LooksUpItsKey", "MemberByParameter"])
def test_an_extended_job_is_right_or_stops(client, tmp_path, name):
    first = run(client, tmp_path, name, {}, JOBS + MISLED)
    second = run(client, tmp_path, name, {"steps": 4}, JOBS + MISLED, from_job=first.id)
    assert "--variables" in str(second.error) or [client.result(job.id) for job in (first, second)] == [2, 4]


def test_a_new_setting_that_the_build_reads_elsewhere_gets_into_its_file(client, tmp_path):
    job, source = None, JOBS + MISLED.replace("SETTING", str(setting := tmp_path.with_suffix(".setting")))
    for value in 9, 100:
        setting.write_text(str(value))
        job = run(client, tmp_path, "SettingElsewhere", {}, source, from_job=job and job.id)
    assert "--variables" in str(job.error) or client.result(job.id) == [100, 2]


PACKED = """
class Packed(Base):
    def cache(self, block):
        (file := gzip.open("run.gz", "wb")).write(bytes([self.x, 0]))
        return file
    def write(self, block): block.cache.write(b"1")
    def result(self, block, state): return block.cache.close() or gzip.open("run.gz").read()[0]
"""


def test_a_new_setting_in_an_open_compressed_file_is_not_ignored(client, tmp_path):
    first = run(client, tmp_path, "Packed", {}, JOBS + PACKED)
    second = run(client, tmp_path, "Packed", {"steps": 4, "x": 100}, JOBS + PACKED, from_job=first.id)
    assert second.state == "failed" or client.result(second.id) == 100


NAMED = """
class LoggedPaths(TimedFolder):
    def write(self, block):
        super().write(block)
        with open(f"log{block.index}", "a") as log: print(self.folder / f"part-{block.iteration}", file=log)

class IndexAndLink(TimedFolder):
    def write(self, block):
        super().write(block)
        with open(self.folder / "series.txt", "a") as index: print(f"part-{block.iteration}", file=index)
        (self.folder / f"to-part-{block.iteration}").symlink_to(f"part-{block.iteration}")
    def result(self, block, state):
        names = (self.folder / "series.txt").read_text().split()
        return self.x, sum((self.folder / f"to-{name}").exists() for name in names)

class FolderInState(Base):
    def cache(self, block):
        self.first_folder = f"run_{time.time_ns()}"
        os.mkdir(self.first_folder)
    def setup(self, block): return {"out": self.first_folder}
    def step(self, block, state):
        Path(state["out"], f"part-{block.iteration}").touch()
        return block.iteration + 1 >= self.steps
    def result(self, block, state): return self.x, len(os.listdir(state["out"]))

class FolderOnRecord(TimedFolder):
    def setup(self, block): return {"folder": str(self.folder)}
    def result(self, block, state): return self.x, sum((self.folder / f"part-{i}").exists() for i in range(9))

class TwoLinesInC(HeadingInC):
    def cache(self, block):
        log = super().cache(block)
        self.libc.fputs(b"%d %d\\n" % (self.x, self.steps), log)
        return log
    def result(self, block, state): return [*map(int, Path("log.txt").read_text().split()[1:3])]

class HeadingIfEmpty(Heading):
    def write(self, block): block.cache.tell() == 0 or super().write(block)

class KeptAndListed(KeptPaths):
    def result(self, block, state): return os.listdir(self.folder)
"""


@pytest.mark.parametrize(
    "name", ["LoggedPaths", "IndexAndLink", "FolderInState", "FolderOnRecord", "TwoLinesInC", "HeadingIfEmpty"]
)
def test_an_extended_job_finds_its_files_however_it_has_named_or_headed_them(client, tmp_path, name):
    source = JOBS + NAMED
    first = run(client, tmp_path, name, {}, source)
    second = run(client, tmp_path, name, {"steps": 4, "x": 100}, source, from_job=first.id)
    assert second.state == "completed", second.error
    assert list(client.result(second.id)) == [100, 4]


def test_a_job_stops_if_it_would_list_a_timed_folder_that_lacks_a_file_whose_path_it_has_kept(client, tmp_path):
    first = run(client, tmp_path, "KeptAndListed", {}, JOBS + NAMED)
    second = run(client, tmp_path, "KeptAndListed", {"steps": 4}, JOBS + NAMED, from_job=first.id)
    assert "kept.txt, which this job would list" in str(second.error)
