"""Jobs that give another answer than they should, or lose work, with no error."""

import pytest

from ebbtide.client.submission import JobConfig
from tests.corpus.writing import build
from tests.known_issues.shown import Shown, expect
from tests.programs.test_run import PATIENCE_S
from tests.rank.test_run import run_script
from tests.snapshot.rig import Run
from tests.snapshot.test_moves import expect_no_difference

PYTHON_JOB = """
import time, numpy, ebbtide
class Job(ebbtide.Job):
    blocks = 1
    def __init__(self, last=0): self.last = last
    def setup(self, block): return {{}}
    def step(self, block, state):
        {}
        return block.iteration >= self.last
    def result(self, block, state): return getattr(numpy, "tally", 0)
"""


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


@pytest.fixture(scope="module")
def client(shared_cluster):
    with shared_cluster.client() as connected:
        yield connected


@pytest.fixture
def case(tmp_path):
    (folder := tmp_path / "case").mkdir()
    return folder


def python_job(folder, step):
    (folder / "job.py").write_text(PYTHON_JOB.format(step))
    return f"{folder}/job.py:Job"


def script_in(folder, script):
    return JobConfig(command=["sh", "-c", script], ranks=1, directory=str(folder))


@known("nothing fences a path that is not saved")
async def test_a_rank_that_wakes_after_its_job_has_ended_leaves_an_unsaved_file_alone(tmp_path):
    script = 'echo ready; until [ -e "$GATE" ]; do sleep 0.02; done; cat "$GATE.name" > "$0"'
    (tmp_path / "gate.name").write_text("newer")
    async with Run("/bin/sh", "-c", script, result := tmp_path / "result", folder=tmp_path) as paused:
        await paused.until_printed()
        saved = await paused.save()
        async with Run(folder=tmp_path) as replacement:
            await replacement.restore(*saved)
            await replacement.finish()
        (tmp_path / "gate.name").write_text("stale")
        paused.rank.thaw()
        await paused.rank.ended
    expect(result.read_text() == "newer", "the replaced rank has written last")


@known("nothing compares the libraries that a rank has yet to load")
async def test_a_rank_does_not_load_another_hosts_version_of_a_library(tmp_path):
    def install(version):
        build(tmp_path, f"int version(void) {{ return {version}; }}")

    install(1)
    await expect_no_difference("", f"print(ctypes.CDLL('{tmp_path}/libk.so').version())", lambda: install(2))


@known("a process has its variables in its own memory")
async def test_a_moved_rank_has_a_home_that_exists_on_its_new_host(tmp_path):
    (home := tmp_path / "first").mkdir()
    script = 'echo ready; until [ -e "$GATE" ]; do sleep 0.02; done; [ -d "$HOME" ] || echo none'
    async with Run("/bin/sh", "-c", script, env={"HOME": str(home)}) as run:
        await run.until_printed()
        saved = await run.save()
        home.rmdir()
        await run.restore(*saved)
        expect(await run.finish() == "", "HOME is that of the first host")


@known("nothing can set a ctime, and the tracer notes only the rank's own changes in the job's folder")
async def test_a_change_of_mode_still_dates_a_temporary_file_after_a_move():
    make = "old = os.environ['TMPDIR'] + '/old'; os.close(os.open(old, os.O_CREAT))"
    await expect_no_difference(
        f"{make}; os.utime(old, (1, 1)); os.chmod(old, 0o600)", "print(os.stat(old).st_ctime > 1)"
    )


@known("blocks run no main block, and a library's settings are not compared")
def test_a_librarys_setting_that_a_main_block_makes_reaches_the_blocks_or_is_named(tmp_path):
    top = "def see(job, block): return decimal.getcontext().prec"
    done = run_script(tmp_path, top, "decimal.getcontext().prec = 5; show(Job)")
    expect("28" not in done.stdout or "main block" in done.stderr, "they have the default, in silence")
    assert done.stdout or "main block" in done.stderr, done.stderr


@known("a package's variables are not watched")
def test_from_names_what_the_other_job_has_kept_in_a_package(client, case):
    job = python_job(case, "numpy.tally = getattr(numpy, 'tally', 0) + 1")
    first = client.wait(client.submit(job, workers=1).id, PATIENCE_S)
    second = client.wait(client.submit(job, {"last": 1}, workers=1, from_job=first.id).id, PATIENCE_S)
    expect(second.state == "failed" or client.result(second.id) == 2, "the tally has begun again")


@known("a repository has no placeholder")
def test_a_script_that_looks_for_its_repository_finds_it_or_is_stopped(client, case):
    (case / ".git").mkdir()
    (case / ".git/HEAD").write_text("main")
    job = client.submit_config(script_in(case, "cat .git/HEAD > version || echo unknown > version")).id
    if client.wait(job, PATIENCE_S).state == "completed" and not client.sync(job, case).failures:
        expect((case / "version").read_text() == "main", "it has gone on without the repository")


@known("what lies above the folder is each machine's own")
def test_a_file_above_the_folder_is_read_as_it_was_submitted_or_the_job_is_stopped(client, case):
    (table := case.parent / "table").write_text("5")
    (gate := case.parent / "gate").mkdir()
    step = f"""while not __import__("os").listdir("{gate}"): time.sleep(0.02)
        numpy.tally = int(open("../table").read()) if __import__("os").path.exists("../table") else 1"""
    job = client.submit(python_job(case, step), workers=1).id
    table.unlink()  # as on a host that lacks it
    (gate / "open").touch()
    status = client.wait(job, PATIENCE_S)
    expect(status.state != "completed" or client.result(job) == 5, "the block has taken its default")
