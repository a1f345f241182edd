"""A cluster whose hosts forbid `ptrace` still runs jobs."""

import asyncio
import errno
import os
import shutil
import signal
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import pytest

from ebbtide.base import linux
from ebbtide.snapshot.setup import Mode
from tests.conftest import eventually
from tests.data.rig import cluster_for
from tests.launcher.rig import python_spec, run
from tests.snapshot.hosts import Host
from tests.snapshot.rig import Run

JOBS = Path(__file__).parents[1] / "launcher"
STRAYS = {
    "daemon": "echo $(setsid sleep 300 >/dev/null & echo $!)",
    "child with its own group": "setsid sleep 300 & echo $!",
}


async def run_and_ask_to_grow(scratch):
    os.dup2(os.open(scratch / "log", os.O_WRONLY | os.O_CREAT), 2)
    (scratch / "code").mkdir()
    os.chdir(scratch / "code")
    shutil.copy(JOBS / "jobs.py", ".")
    with cluster_for("shared", scratch) as cluster, cluster.client() as client:
        job = client.submit(
            "jobs.py:Until", {"stop": str(scratch / "stop")}, workers=2, policy="fixed", untraced=True
        ).id
        why = eventually(lambda: client.job(job).unsavable, 100)
        client.scale(job, 3)
        reached = client.job(job).iteration
        running = eventually(lambda: (now := client.job(job)).iteration > reached + 20 and now, 100)
        (scratch / "stop").touch()
        return why, (running.workers, running.saved), client.wait(job, 100).rollbacks, client.result(job)


def test_a_job_runs_unmoved_to_the_right_answer_and_its_status_says_why(tmp_path):
    why, size_and_saved, rollbacks, result = Host(True, {"ptrace": errno.EPERM}).run(run_and_ask_to_grow, tmp_path)
    assert "allows no tracing" in why and size_and_saved == (2, None) and not rollbacks
    assert result == run(python_spec("jobs.py:Until", 3, iterations=result[0]), JOBS)[0].result


async def status_after_sigterm(reaches_parent):
    script = 'trap "exit 0" TERM; echo $PPID ready; while sleep 0.01; do :; done'
    async with Run("/bin/sh", "-c", script, mode=Mode.UNTRACED) as running:
        await running.until_printed()
        for pid in [int(running.output.split()[0])] * reaches_parent + [running.rank.pid]:
            os.kill(pid, signal.SIGTERM)
        return (await running.rank.ended).status


async def test_a_signal_to_every_process_is_a_kill_though_the_rank_catches_it():
    assert await status_after_sigterm(reaches_parent=True) == -signal.SIGTERM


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
