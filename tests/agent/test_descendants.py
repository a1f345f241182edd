"""Whatever a worker starts or leaves in its folders ends with it, however the worker ends."""

import os
import signal
import threading

import pytest

from ebbtide.agent import children
from tests.agent.rig import is_running, parent_of

# A child, a grandchild, and a daemon that has left the session, cleared its environment and ignores SIGTERM.
STARTS_PROGRAMS = r"""
    import tempfile
    subprocess.Popen(["sh", "-c", "echo pid $$; sleep 600 & echo pid $!; wait"])
    daemon = "trap '' TERM; echo pid $$; exec sleep 600"
    subprocess.run(["sh", "-c", 'env -i setsid sh -c "$0" &', daemon])
    open("written", "w").close()
    print("file", os.path.abspath("written"))
    print("file", tempfile.mkstemp()[1])
"""


async def printed(rig, task, label, count):
    def words():
        found = [line.split()[1] for line in rig.logs.get(task, "").splitlines() if line.startswith(f"{label} ")]
        return found if len(found) == count else None

    return await rig.until(words)


ENDS = {
    "dismissed": lambda rig: rig.order(2),
    "worker killed": lambda rig: os.kill(rig.task(1).pid, signal.SIGKILL),
    "supervisor killed": lambda rig: os.kill(parent_of(rig.task(1).pid), signal.SIGKILL),
    "supervisor stopped": lambda rig: (os.kill(parent_of(rig.task(1).pid), signal.SIGSTOP), rig.order(2)),
    "agent killed": lambda rig: rig.agent.kill(),
    "power cut": lambda rig: os.killpg(rig.agent.pid, signal.SIGKILL),
}


@pytest.mark.parametrize("end", ENDS)
async def test_children_grandchildren_daemons_and_files_end_with_their_worker(rig, end):
    rig.add_job(act=STARTS_PROGRAMS)
    await rig.start()
    rig.order(1, 2)
    own, others = [[int(pid) for pid in await printed(rig, task, "pid", 3)] for task in (1, 2)]
    files = await printed(rig, 1, "file", 2)
    assert all(map(is_running, own + others)) and all(map(os.path.exists, files))

    ENDS[end](rig)
    await rig.until(lambda: not any(map(is_running, own)))
    await rig.until(lambda: not any(map(os.path.exists, files)))
    if end in ("agent killed", "power cut"):
        await rig.until(lambda: not any(map(is_running, others)))
    else:
        await rig.until(lambda: not rig.task(1) or rig.task(1).ended)
        assert all(map(is_running, others)) and not rig.task(2).ended


async def test_shared_memory_that_a_killed_worker_made_is_removed(rig):
    act = """
        from multiprocessing.shared_memory import SharedMemory
        self.memory = SharedMemory(create=True, size=4096)
        time.sleep(0.5)
        print("file", "/dev/shm/" + self.memory.name)
    """
    rig.add_job(act=act)
    await rig.start()
    rig.order(1)
    (file,) = await printed(rig, 1, "file", 1)
    assert os.path.exists(file)
    rig.order()
    await rig.until(lambda: not os.path.exists(file))


def test_the_agent_removes_folders_off_its_event_loop(monkeypatch, tmp_path):
    may_finish, finished = threading.Event(), threading.Event()
    monkeypatch.setattr("shutil.rmtree", lambda *_, **__: may_finish.wait(30) and finished.set())
    children.remove_in_background(tmp_path)
    assert not finished.is_set()
    may_finish.set()
    assert finished.wait(30)
