"""SQLite databases with a write-ahead log move, and stay locked."""

from tests.data.rig import SUSPEND, complete, save_again

JOB = """
import os, sqlite3, subprocess, sys, tempfile, time, ebbtide
class Job(ebbtide.Job):
    blocks = 3
    def __init__(self, until): self.until = until
    def cache(self, block):
        self.path = {path}
        database = sqlite3.connect(self.path, isolation_level=None)
        database.executescript("pragma journal_mode=wal; pragma synchronous=off; create table if not exists steps(i)")
        return database
    def setup(self, block): return {{}}
    def step(self, block, state):
        time.sleep(0.01)
        assert block.cache.execute("insert into steps values(1)").lastrowid == block.iteration + 1
        {step}
        return block.allreduce(os.path.exists(self.until), "max")
"""
OWN = "f'{block.index}.db'"


def run(cluster, folder, path, step, events, saves=0):
    (project := folder / "project").mkdir()  # a job would not see `until` appear in its own folder
    (project / "job.py").write_text(JOB.format(path=path, step=step))
    with cluster.client() as client:
        job = client.submit(f"{project}/job.py:Job", {"until": f"{folder}/until"}, workers=2, policy="fixed").id
        complete(client, job, folder / "until", [*events, *[lambda: save_again(client, job)] * saves])


def test_a_database_with_a_drawn_name_in_the_temporary_folder_moves(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, "tempfile.mktemp()", "pass", [SUSPEND])


def test_a_database_moves_after_a_step_has_changed_its_journal_mode(cluster, tmp_path):
    run(cluster, tmp_path, OWN, "block.cache.execute('pragma journal_mode=delete').fetchall()", [SUSPEND])


WATCH = """
import fcntl, os, sys, time
with open(sys.argv[1], "rb+") as file:
    while not os.path.exists(sys.argv[2]):
        time.sleep(0.001)
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 510, 0x4000_0002)  # as SQLite does when it closes
        except OSError:
            continue
        open(sys.argv[2] + "-unlocked", "w").close()
        break
"""


def test_a_database_stays_locked_while_a_checkpoint_copies_it(shared_cluster, tmp_path):
    step = f"block.iteration or subprocess.Popen([sys.executable, '-ISc', {WATCH!r}, self.path, self.until])"
    run(shared_cluster, tmp_path, OWN, step, (), saves=2)
    assert not (tmp_path / "until-unlocked").exists()


def test_a_temporary_database_stays_the_file_of_its_name(shared_cluster, tmp_path):
    path = "tempfile.mktemp() if block.index else tempfile.gettempdir() + '/steps.db'"
    count = (
        "other = sqlite3.connect(self.path); ((count,),) = other.execute('select count(*) from steps'); other.close()"
    )
    run(shared_cluster, tmp_path, path, f"{count}; assert count == block.iteration + 1", [3, SUSPEND])
