"""A host that forbids `ptrace` runs no job. It can still build one for its submission, as an untraced rank."""

import asyncio
import errno
import os
import shutil
import signal
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import pytest

from ebbtide.base import linux
from ebbtide.snapshot.host import NEEDS_TRACING
from ebbtide.snapshot.setup import Mode
from tests.conftest import eventually
from tests.data.rig import cluster_for
from tests.snapshot.hosts import Host
from tests.snapshot.rig import Run

JOBS = Path(__file__).parents[1] / "launcher"
STRAYS = {
    "daemon": "echo $(setsid sleep 300 >/dev/null & echo $!)",
    "child with its own group": "setsid sleep 300 & echo $!",
}


async def errors_of_jobs(scratch):
    """With no tracer, the program would read the user's stale file, and a signal could end it early with status 0."""
    os.dup2(os.open(scratch / "log", os.O_WRONLY | os.O_CREAT), 2)
    (case := scratch / "case").mkdir()
    os.chdir(case)
    shutil.copy(JOBS / "jobs.py", ".")
    (case / "restart").write_text("old")
    script = f'trap "exit 0" TERM; touch {scratch}/ran; echo new > restart; cat {case}/restart'
    with cluster_for("shared", scratch) as cluster, cluster.client() as client:
        jobs = [client.run(["sh", "-c", script], 1), client.submit("jobs.py:Until", {"iterations": 1}, workers=1)]
        return [client.wait(job.id, 100).error for job in jobs]


def test_no_rank_of_a_job_starts_and_its_error_says_why(tmp_path):
    errors = Host(True, {"ptrace": errno.EPERM}).run(errors_of_jobs, tmp_path)
    assert all("allows no tracing" in error and NEEDS_TRACING in error for error in errors), errors
    assert not (tmp_path / "ran").exists()


@asynccontextmanager
async def rank_with(stray):
    script = f'{STRAYS[stray]}; echo ready; until [ -e "$GATE" ]; do sleep 0.01; done; exit 3'
    async with Run("/bin/sh", "-c", script, mode=Mode.UNTRACED) as running:
        await running.until_printed()
        handle = linux.pidfd_open(pid := int(running.output.split()[0]))
        try:
            eventually(lambda: linux.thread_name(pid) == b"sleep", 30)  # by then it has left the rank's group
            yield running, pid
        finally:
            with suppress(ProcessLookupError):
                linux.pidfd_send_signal(handle, signal.SIGKILL)
            os.close(handle)


@pytest.mark.parametrize("stray", STRAYS)
async def test_a_process_that_has_left_the_ranks_group_is_metered_and_paused_with_it(stray):
    async with rank_with(stray) as (running, pid):
        assert pid in running.rank.pids()
        await running.rank.freeze()
        eventually(lambda: linux.status_fields(pid)[0] == b"T", 30)
        running.rank.thaw()
        eventually(lambda: linux.is_running(pid), 30)


@pytest.mark.parametrize("stray", STRAYS)
async def test_it_outlives_the_first_process_and_is_killed_with_the_rank(stray):
    async with rank_with(stray) as (running, pid):
        (running.folder / "gate").touch()
        assert (await running.rank.ended).status == 3 and linux.is_running(pid)
        await running.rank.kill()
        eventually(lambda: not linux.is_running(pid), 30)


async def test_a_rank_whose_parent_is_killed_ends_as_killed():
    async with Run("/bin/sh", "-c", "echo ready; exec sleep 300", mode=Mode.UNTRACED) as running:
        await running.until_printed()
        parent = int(linux.status_fields(running.rank.pid)[1])
        assert parent != os.getpid()
        os.kill(parent, signal.SIGKILL)
        async with asyncio.timeout(30):
            assert (await running.rank.ended).status == -signal.SIGKILL
        eventually(lambda: not linux.is_running(running.rank.pid), 30)


async def test_a_program_that_is_missing_is_an_error_and_leaves_nothing(tmp_path):
    before = set(linux.with_descendants(os.getpid()))
    running = Run(tmp_path / "missing", folder=tmp_path, mode=Mode.UNTRACED)
    with pytest.raises(FileNotFoundError):
        await running.__aenter__()
    await running.kill()
    assert set(linux.with_descendants(os.getpid())) <= before
