"""Known issues with the files that a job takes from another."""

import pytest

from tests.data.test_extended_files import JOBS, run

PICKLED = """
import pickle
class Pickled(Base):
    def cache(self, block): Path("run.pickle").write_bytes(pickle.dumps([self.x, 0]))
    def write(self, block):
        x, done = self.result(block, {})
        Path("run.pickle").write_bytes(pickle.dumps([x, done + 1]))
    def result(self, block, state): return pickle.loads(Path("run.pickle").read_bytes())
"""
POSITIONS = """
class Positions(Heading):
    def write(self, block):
        self.last = block.cache.tell()
        super().write(block)
"""


@pytest.mark.xfail(reason="a pickle is not merged, so the job asks for `--variables`", strict=True)
def test_an_extended_job_finds_its_own_setting_and_the_earlier_steps_in_one_pickle(client, tmp_path):
    first = run(client, tmp_path, "Pickled", {}, JOBS + PICKLED)
    second = run(client, tmp_path, "Pickled", {"steps": 4, "x": 100}, JOBS + PICKLED, from_job=first.id)
    assert second.state == "completed", second.error
    assert client.result(second.id) == [100, 4]


KEPT = """
class KeptAndListed(KeptPaths):
    def result(self, block, state): return os.listdir(self.folder)

class AllKept(Base):
    blocks = 2
    def cache(self, block):
        self.folder, self.written = Path(f"run_{datetime.now():%Y-%m-%d_%H%M%S_%f}"), []
        self.folder.mkdir()
    def write(self, block):
        self.written.append(self.folder / str(block.iteration))
        self.written[-1].write_text("1")
    def result(self, block, state):
        assert len(os.listdir(self.folder)) == len(self.written)
        return self.x, sum(int(path.read_text()) for path in self.written)
"""


@pytest.mark.xfail(reason="a saved path is not rewritten, so its file stays in the old folder", strict=True)
def test_a_file_whose_path_a_hook_has_kept_is_in_the_new_timed_folder(client, tmp_path):
    first = run(client, tmp_path, "KeptAndListed", {}, JOBS + KEPT)
    second = run(client, tmp_path, "KeptAndListed", {"steps": 4}, JOBS + KEPT, from_job=first.id)
    assert "kept.txt" in client.result(second.id)


@pytest.mark.xfail(reason="a position that the job has kept would lead to other bytes", strict=True)
def test_an_extended_job_that_asks_for_positions_may_write_a_longer_heading(client, tmp_path):
    first = run(client, tmp_path, "Positions", {}, JOBS + POSITIONS)
    second = run(client, tmp_path, "Positions", {"steps": 4, "x": 100}, JOBS + POSITIONS, from_job=first.id)
    assert second.state == "completed", second.error


@pytest.mark.xfail(reason="a file is under its saved path or its new one, and not both", strict=True)
def test_a_job_finds_its_files_both_by_their_kept_paths_and_in_the_new_timed_folder(client, tmp_path):
    job = None
    for steps, x in (2, 9), (4, 100), (5, 120):
        job = run(client, tmp_path, "AllKept", {"steps": steps, "x": x}, JOBS + KEPT, from_job=job and job.id)
        assert job.state == "completed", job.error
        assert list(client.result(job.id)) == [x, steps]


SHORT = """
class ShortName(TimedFolder):
    blocks = 1
    def cache(self, block):
        self.folder = Path(f"run_{uuid.uuid4().hex[:6]}")
        self.folder.mkdir()
"""


@pytest.mark.xfail(reason="so short a name may come from a parameter", strict=False)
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


@pytest.mark.xfail(reason="the merge takes a wrong guess", raises=AssertionError, strict=True)
@pytest.mark.parametrize("name", ["LooksUpItsKey", "MemberByParameter"])
def test_an_extended_job_is_right_or_stops(client, tmp_path, name):
    first = run(client, tmp_path, name, {}, JOBS + MISLED)
    second = run(client, tmp_path, name, {"steps": 4}, JOBS + MISLED, from_job=first.id)
    assert "--variables" in str(second.error) or [client.result(job.id) for job in (first, second)] == [2, 4]


@pytest.mark.xfail(reason="a build's record has only some of its inputs", raises=AssertionError, strict=True)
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


@pytest.mark.xfail(reason="a compressed file that is not text is taken whole", strict=True)
def test_a_new_setting_in_an_open_compressed_file_is_not_ignored(client, tmp_path):
    first = run(client, tmp_path, "Packed", {}, JOBS + PACKED)
    second = run(client, tmp_path, "Packed", {"steps": 4, "x": 100}, JOBS + PACKED, from_job=first.id)
    assert second.state == "failed" or client.result(second.id) == 100
