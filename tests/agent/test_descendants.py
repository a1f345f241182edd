"""Whatever a rank starts or leaves in its folders ends with its worker, however that ends."""

import contextlib
import os
import signal
import threading
from functools import partial
from pathlib import Path

import pytest

from ebbtide.agent import children
from ebbtide.base import linux
from tests.agent.rig import is_running, parent_of

# A child, a grandchild, and a daemon that has left the session, cleared its environment and ignores SIGTERM.
STARTS_PROGRAMS = r"""
    import tempfile
    subprocess.Popen(["sh", "-c", "sleep 600 & wait"])
    subprocess.run(["sh", "-c", 'env -i setsid sh -c "$0" &', "trap '' TERM; exec sleep 600"])
    open("left-here", "w").close()
    tempfile.mkstemp(prefix="left-")
    print("started")
"""

# The workers are tasks 2 and 3.
ENDS = {
    "dismissed": lambda rig: rig.order(3),
    "worker killed": lambda rig: os.kill(rig.task(2).pid, signal.SIGKILL),
    "supervisor killed": lambda rig: os.kill(parent_of(rig.task(2).pid), signal.SIGKILL),
    "supervisor stopped": lambda rig: (os.kill(parent_of(rig.task(2).pid), signal.SIGSTOP), rig.order(3)),
    "agent killed": lambda rig: rig.agent.kill(),
    "power cut": lambda rig: os.killpg(rig.agent.pid, signal.SIGKILL),
}


def family_once_asleep(worker):
    """All that descends from the worker's supervisor, once two of them run `sleep`."""
    family = list(linux.with_descendants(parent_of(worker.pid)))[1:]
    with contextlib.suppress(OSError):  # a shell has just ended
        return family if [Path(f"/proc/{pid}/comm").read_text() for pid in family].count("sleep\n") == 2 else None


@pytest.mark.parametrize("end", ENDS)
async def test_children_grandchildren_daemons_and_files_end_with_their_worker(machine, end):
    machine.act("j", STARTS_PROGRAMS, workers=2)
    await machine.until(lambda: all("started" in machine.logs.get(task, "") for task in (2, 3)))
    own, others = [await machine.until(partial(family_once_asleep, machine.task(task))) for task in (2, 3)]
    files = list((machine.folder / "machine").rglob("left-*"))
    assert all(map(is_running, own + others)) and len(files) == 4

    ENDS[end](machine)
    await machine.until(lambda: not any(map(is_running, own)))
    if end in ("agent killed", "power cut"):
        await machine.until(lambda: not any(map(is_running, others)) and not any(map(os.path.exists, files)))
    else:
        await machine.until(lambda: sum(map(os.path.exists, files)) == 2)
        await machine.until(lambda: not machine.task(2) or machine.task(2).ended)
        assert all(map(is_running, others)) and not machine.task(3).ended


@pytest.mark.parametrize("end", ENDS)
async def test_processes_that_no_tracer_holds_end_with_their_worker_too(rig, end):
    """As on a host without ptrace."""
    rig.add_job(act=STARTS_PROGRAMS)
    await rig.start()
    rig.order(2, 3)
    own, _ = [await rig.until(partial(family_once_asleep, await rig.running(task))) for task in (2, 3)]
    ENDS[end](rig)
    await rig.until(lambda: not any(map(is_running, own)))


async def test_shared_memory_that_a_killed_workers_rank_made_is_removed(machine):
    act = """
        from multiprocessing.shared_memory import SharedMemory
        self.memory = SharedMemory(create=True, size=4096)
        time.sleep(0.5)
        print(self.memory.name)
    """
    (worker,) = machine.act("j", act).workers
    name = (await machine.until(lambda: machine.logs.get(worker))).strip()
    family = list(linux.with_descendants(machine.task(worker).pid))

    def copies():
        """A rank may have a /dev/shm of its own, which lies in its worker's folder."""
        seen = [f"{root}/dev/shm/{name}" for root in ("", *(f"/proc/{pid}/root" for pid in family))]
        return [*filter(os.path.exists, seen), *(top for top, _, files in os.walk(machine.folder) if name in files)]

    assert copies()
    machine.cancel("j")
    await machine.until(lambda: not copies())


def test_the_agent_removes_folders_off_its_event_loop(monkeypatch, tmp_path):
    may_finish, finished = threading.Event(), threading.Event()
    monkeypatch.setattr("shutil.rmtree", lambda *_, **__: may_finish.wait(30) and finished.set())
    children.remove_in_background(tmp_path)
    assert not finished.is_set()
    may_finish.set()
    assert finished.wait(30)
