"""SQLite databases with a write-ahead log move, and stay locked."""

import sqlite3
import subprocess
import sys

import pytest

from ebbtide.job.ranks import sqlite_locks, writers
from tests.data.test_drawn_files import SUSPEND, disturb
from tests.data.test_files_in_checkpoints import save_again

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
    (folder / "job.py").write_text(JOB.format(path=path, step=step))
    with cluster.client() as client:
        job = client.submit(f"{folder}/job.py:Job", {"until": f"{folder}/until"}, workers=2, policy="fixed").id
        try:
            disturb(client, job, [*events, *[lambda: save_again(client, job)] * saves])
        finally:
            (folder / "until").touch()
        status = client.wait(job, 100)
        assert (status.state, status.rollbacks) == ("completed", 0), status.error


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
    step = f"block.iteration or subprocess.Popen([sys.executable, '-Sc', {WATCH!r}, self.path, self.until])"
    run(shared_cluster, tmp_path, OWN, step, (), saves=2)
    assert not (tmp_path / "until-unlocked").exists()


@pytest.mark.parametrize("mode", ["wal", "delete"])
def test_an_open_transaction_keeps_other_writers_out_while_its_files_are_read(tmp_path, mode):
    def other_writes():
        script = "import sqlite3, sys; sqlite3.connect(sys.argv[1], 0).executescript('insert into steps values(2)')"
        return not subprocess.run([sys.executable, "-Sc", script, path], capture_output=True).returncode

    database = sqlite3.connect(path := tmp_path / "steps.db")
    database.executescript(f"pragma journal_mode={mode}; create table steps(i); begin; insert into steps values(1)")
    with sqlite_locks.kept(tmp_path):
        assert any([file.read_bytes() for file in tmp_path.iterdir()])
        assert not other_writes()
    assert not other_writes()
    database.commit()
    assert other_writes()
    assert database.execute("select i from steps").fetchall() == [(1,), (2,)]
    database.close()
    assert [*tmp_path.iterdir()] == [path]


def test_a_temporary_database_stays_the_file_of_its_name(shared_cluster, tmp_path):
    path = "tempfile.mktemp() if block.index else tempfile.gettempdir() + '/steps.db'"
    count = (
        "other = sqlite3.connect(self.path); ((count,),) = other.execute('select count(*) from steps'); other.close()"
    )
    run(shared_cluster, tmp_path, path, f"{count}; assert count == block.iteration + 1", [3, SUSPEND])


def test_an_arriving_blocks_database_can_be_closed_though_a_checkpoint_has_opened_it_too(tmp_path):
    database = sqlite3.connect(path := tmp_path / "steps.db")
    database.executescript("pragma journal_mode=wal; create table steps(i)")
    own = writers.open_descriptors(tmp_path)
    with sqlite_locks.connection_to(str(path)):
        pass
    with sqlite_locks.logs_kept(but=own):
        database.close()
    assert [*tmp_path.iterdir()] == [path]
