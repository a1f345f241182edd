"""Known issues with the files that a job takes from another."""

import pytest

from tests.data.test_extended_files import JOBS, NAMED, run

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
def names_in(folder): return os.listdir(folder)
class KeptAndListed(KeptPaths):
    def result(self, block, state): return names_in(self.folder)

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
    assert "kept.txt" in (second.error or client.result(second.id))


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


UNSEEN = """
class WordInC(HeadingInC):
    def cache(self, block):
        log = super().cache(block)
        self.libc.fputs(b"weno\\n" if self.steps > 2 else b"upwind\\n", log)
        return log
    def result(self, block, state): return "weno" in Path("log.txt").read_text()

class PackedWithPid(Base):
    def cache(self, block):
        (file := gzip.open("run.gz", "wb")).write(bytes([self.steps, 0]) + b"%d" % os.getpid())
        return file
    def write(self, block): block.cache.write(b"1")
    def result(self, block, state): return block.cache.close() or gzip.open("run.gz").read()[0] == 4

class DrawsAndReads(Metadata):
    def cache(self, block): Path("run.json").write_text(json.dumps([Path("SETTING").read_text(), np.random.rand()]))
    def write(self, block): Path("run.json").write_text(Path("run.json").read_text() + " ")
    def result(self, block, state): return super().result(block, state)[0] == "4"
"""


@pytest.mark.xfail(reason="the difference cannot be told from chance", raises=AssertionError, strict=True)
@pytest.mark.parametrize(
    ("name", "params"), [("WordInC", {"steps": 4}), ("PackedWithPid", {"steps": 4}), ("DrawsAndReads", {})]
)
def test_a_new_setting_gets_into_a_file_that_the_steps_also_write(client, tmp_path, name, params):
    source = JOBS + UNSEEN.replace("SETTING", str(setting := tmp_path.with_suffix(".setting")))
    setting.write_text("2")
    first = run(client, tmp_path, name, {}, source)
    setting.write_text("4")
    second = run(client, tmp_path, name, params, source, from_job=first.id)
    assert "--variables" in str(second.error) or client.result(second.id)


DRAWN = """
class DrawnFolder(TimedFolder):
    blocks = 1
    def cache(self, block):
        self.folder = Path(f"run_{int.from_bytes(os.urandom(8))}")
        self.folder.mkdir()
"""


@pytest.mark.xfail(reason="such a number may come from a parameter", raises=AssertionError, strict=True)
def test_a_folder_that_is_named_by_a_random_number_keeps_its_files(client, tmp_path):
    first = run(client, tmp_path, "DrawnFolder", {}, JOBS + DRAWN)
    second = run(client, tmp_path, "DrawnFolder", {"steps": 4}, JOBS + DRAWN, from_job=first.id)
    assert client.result(second.id)[1] == 4


@pytest.mark.xfail(reason="a row is known only by its place, so the job asks for `--variables`", strict=True)
def test_rows_with_no_keys_are_merged(client, tmp_path):
    first = run(client, tmp_path, "ShiftedRows", {})
    assert run(client, tmp_path, "ShiftedRows", {"x": 100}, from_job=first.id).state == "completed"


KEPT_TWICE = """
class KeptTwice(FolderInState):
    def cache(self, block):
        os.mkdir(folder := f"run_{time.time_ns()}")
        return {"out": folder, "text": "1"}
    def setup(self, block): return {"out": block.cache["out"]}
    def step(self, block, state):
        os.makedirs(state["out"], exist_ok=True)
        Path(state["out"], f"part-{block.iteration}").write_text(block.cache["text"])
        return block.iteration + 1 >= self.steps
"""


@pytest.mark.xfail(reason="the earlier files are not in the folder that the state names", raises=AssertionError)
def test_a_timed_folder_that_the_state_and_the_cache_both_name_keeps_its_files(client, tmp_path):
    first = run(client, tmp_path, "KeptTwice", {}, JOBS + NAMED + KEPT_TWICE)
    second = run(client, tmp_path, "KeptTwice", {"steps": 4}, JOBS + NAMED + KEPT_TWICE, from_job=first.id)
    assert list(client.result(second.id)) == [9, 4]
