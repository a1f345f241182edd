"""The agent as a real process, with real templates and tasks."""

import asyncio
import contextlib
import io
import os
import random
import re
import resource
import signal
import socket
import zipfile
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from ebbtide import JobError
from ebbtide.agent import code
from ebbtide.agent.logs import TASK_BYTES
from ebbtide.job import values
from ebbtide.protocol.agent_settings import ENLISTED_FILE, PREEMPTED_FILE
from ebbtide.protocol.control import Orders
from ebbtide.runtime.mesh import AGENT, BUSY_AGENT
from ebbtide.store import disk
from ebbtide.store.backends import open_blobs
from ebbtide.transport import link, sockets
from ebbtide.transport.network import Network


async def test_tasks_start_listen_and_leave_with_their_orders(rig):
    rig.add_job(
        on_import="print('loading')", act="print(context.order.role, context.machine, os.listdir(context.code))"
    )
    await rig.start(linger_s=1)
    rig.order(1, 2)
    first, second = await rig.running(1), await rig.running(2)
    socket.create_connection(("127.0.0.1", first.port)).close()
    await rig.until(lambda: all("worker m-1 [" in rig.logs.get(task, "") for task in (1, 2)))
    assert "j.py" in rig.logs[2]
    assert "".join(rig.logs.values()).count("loading") == 2
    assert (rig.folder / "machine" / ENLISTED_FILE).exists()

    rig.order(2)
    await rig.until(lambda: not rig.task(1))
    assert rig.family("ebb-worker") == [second.pid]
    assert [(entry["seat"], entry["why"]) for entry in rig.history("seat_ended")] == [
        (1, "dismissed by the controller")
    ]

    rig.order()
    await rig.until(lambda: not rig.report.launch_specs and not rig.family("ebb-template"))
    await rig.until(lambda: not list((rig.folder / "machine" / "jobs").iterdir()))

    (rig.folder / "machine" / PREEMPTED_FILE).touch()
    await rig.until(lambda: rig.report.preempted)


async def test_a_second_notice_counts_if_it_is_shorter(rig):
    await rig.start()
    await rig.until(lambda: rig.report)
    for left_s in 1800, 300:
        disk.replace(rig.folder / "machine" / PREEMPTED_FILE, str(left_s).encode())
        await rig.until(lambda left_s=left_s: left_s / 2 < (rig.report.notice_left_s or 0) <= left_s)


async def test_a_signal_ends_only_the_worker_that_gets_it(rig):
    """SIGINT, SIGTERM and SIGKILL each go to one worker. That one goes and is reported, and nothing else changes."""
    rig.add_job()
    await rig.start()
    rig.order(1, 2, 3, 4)
    for task, number in enumerate([signal.SIGINT, signal.SIGTERM, signal.SIGKILL], start=1):
        os.kill((await rig.running(task)).pid, number)
        assert await rig.ended(task) == f"killed by {number.name}"
    assert rig.family("ebb-worker") == [(await rig.running(4)).pid]
    assert len(rig.history("seat_started")) == 4


async def test_tasks_outlive_their_template_and_the_base_and_new_ones_still_start(rig):
    rig.add_job()
    await rig.start()
    rig.order(1)
    first = await rig.running(1)
    # The go-between that forked the task has its template's name, and may be just about to exit.
    (template,), (base,) = (rig.family(name, parent=rig.agent.pid) for name in ("ebb-template", "ebb-base"))
    for pid in (template, base):
        os.kill(pid, signal.SIGKILL)
    rig.order(1, 2)
    await rig.running(2)
    assert rig.task(1) == first
    os.kill(first.pid, signal.SIGKILL)
    assert await rig.ended(1) == "killed by SIGKILL"


async def test_a_stopped_worker_or_template_is_ended_but_a_frozen_machine_loses_nothing(rig):
    rig.add_job()
    await rig.start(stopped_s=1.5)
    rig.order(1, 2)
    first, second = await rig.running(1), await rig.running(2)
    os.kill(first.pid, signal.SIGSTOP)
    await asyncio.sleep(0.2)  # so that the agent sees one stop before it freezes too
    groups = [rig.agent.pid, os.getpgid(first.pid), os.getpgid(second.pid)]
    for group in groups:
        os.killpg(group, signal.SIGSTOP)
    await asyncio.sleep(3.5)
    for group in groups:
        os.killpg(group, signal.SIGCONT)

    os.kill(second.pid, signal.SIGSTOP)
    os.kill(*rig.family("ebb-template"), signal.SIGSTOP)
    rig.order(1, 2, 3)
    assert "stayed stopped" in await rig.ended(2)
    await rig.running(3)
    assert rig.task(1) == first


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM])
async def test_nothing_outlives_the_agent(rig, number):
    rig.add_job(act="subprocess.Popen(['sleep', '600'])")
    await rig.start()
    rig.order(1, 2)
    await rig.until(lambda: len(rig.family("sleep")) == 2)
    os.kill((await rig.running(1)).pid, signal.SIGSTOP)
    rig.agent.send_signal(number)
    await rig.until(lambda: not rig.family())


async def test_a_damaged_bundle_is_never_run(rig):
    rig.add_job(on_import="print('it ran')")
    rig.launch_specs["j"] = msgspec.structs.replace(rig.launch_specs["j"], code_checksum="0" * 32)
    await rig.start()
    rig.order(1)
    await rig.ended(1)
    assert "jobs/j/code.zip, fails its checksum" in rig.logs[1]
    assert "it ran" not in rig.logs[1]


async def test_the_bundle_is_fetched_once_the_store_is_back(rig):
    rig.add_job()
    stored = next(path for path in Path(rig.blobs.path).rglob("*") if path.is_file() and "code" in path.name)
    stored.rename(rig.folder / "aside")
    stored.mkdir()  # reading it now fails, as it would on a broken disk
    await rig.start()
    rig.order(1)
    await rig.until(lambda: "trying again" in rig.logs.get(1, ""))
    assert rig.task(1).pid == 0
    stored.rmdir()
    (rig.folder / "aside").rename(stored)
    assert (await rig.running(1)).ended is None


async def test_a_worker_inherits_no_credentials_but_its_jobs_and_no_other_sockets(rig):
    rig.add_job("other")
    rig.add_job(act="print('up')")
    await rig.start()
    rig.order(("other", 1), 2)
    await rig.running(1)
    await rig.running(2)
    rig.order(("other", 1), 2, 3)
    pid = (await rig.running(3)).pid
    await rig.until(lambda: rig.logs.get(3))

    files = [os.readlink(path) for path in Path(f"/proc/{pid}/fd").iterdir()]
    assert sum(name.startswith("socket:") for name in files) == 2, files  # its listener and its channel
    assert len(os.listdir(f"/proc/{rig.family('ebb-template')[0]}/task")) == 1
    memory = bytearray()
    with open(f"/proc/{pid}/mem", "rb") as file:
        for start, end in re.findall(r"(\w+)-(\w+) rw-p", Path(f"/proc/{pid}/maps").read_text()):
            file.seek(int(start, 16))
            memory += file.read(int(end, 16) - int(start, 16))
    found = [name for name in ("job-j", "job-other", "launch-1") if rig.authority.secret_for(name).encode() in memory]
    assert found == ["job-j"]


async def test_a_chatty_job_is_not_held_up_and_its_last_output_arrives(rig):
    rig.add_job(
        act="for _ in range(2000): print('x' * 10_000)\nprint('last words', file=sys.stderr)\nraise OSError('boom')"
    )
    await rig.start()
    rig.order(1)
    assert await rig.ended(1) == "exited with status 1: OSError('boom')"
    assert "last words" in rig.logs[1]
    assert "bytes of output dropped" in rig.logs[1]
    assert len(rig.logs[1]) < 20 * TASK_BYTES


async def test_an_abandoned_machine_stays_up_only_while_it_serves_a_job(rig):
    rig.add_job(act="while True: context.serving(); time.sleep(0.1)")
    await rig.start(abandoned_s=4)
    rig.order(1)
    pid = (await rig.running(1)).pid
    rig.answering = False
    await asyncio.sleep(6)
    assert rig.agent.poll() is None
    os.kill(pid, signal.SIGKILL)
    await rig.until(lambda: not rig.family())
    assert rig.agent.wait() == 0
    assert len(rig.history("powering_off")) == 1


async def test_a_released_machine_powers_off_with_all_its_processes(rig):
    rig.add_job()
    await rig.start()
    rig.order(1)
    await rig.running(1)
    rig.link.send(msgspec.msgpack.encode(Orders(2, 1, "", [], released=True)))
    await rig.until(lambda: not rig.family())
    assert rig.agent.wait() == 0
    assert [entry["why"] for entry in rig.history("powering_off")] == ["released by the controller"]


async def test_a_machine_whose_runtime_is_broken_never_enlists(rig, capfd):
    await rig.start(entry="no_such_module:run")
    await rig.until(lambda: rig.agent.poll() is not None)
    assert rig.agent.returncode == 1
    assert "the runtime does not start" in capfd.readouterr().err
    assert rig.report is None
    assert not (rig.folder / "machine" / ENLISTED_FILE).exists()


async def test_reports_stay_true_while_orders_change_and_processes_are_killed_at_random(rig):
    chance = random.Random(1)
    rig.add_job()
    await rig.start(slots=4)
    await rig.until(lambda: rig.report)
    tasks = [0, 1, 2, 3]
    for task in range(4, 60):
        tasks[chance.randrange(4)] = task
        rig.order(*tasks)
        await asyncio.sleep(chance.choice([0, 0.002, 0.01, 0.05]))
        for pid in rig.family("ebb-template") + rig.family("ebb-worker"):
            if chance.random() < 0.1:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
    rig.launch_specs["fresh"] = rig.launch_specs["j"]  # "j" may by now count as a job that dies while loading
    last = [("fresh", task) for task in range(200, 204)]
    rig.order(*last)
    pids = [(await rig.running(task)).pid for _, task in last]
    assert sorted(rig.family("ebb-worker")) == sorted(pids)
    assert len(rig.report.tasks) == 4
    started = [entry["seat"] for entry in rig.history("seat_started")]
    assert len(started) == len(set(started)) == len(rig.history("seat_ended")) + 4


async def test_an_agent_that_fails_gives_its_tasks_the_cause(rig):
    await rig.start()
    rig.add_job()
    rig.order(1)
    await rig.running(1)
    resource.prlimit(rig.agent.pid, resource.RLIMIT_NOFILE, (3, 3))
    rig.order(1, 2)
    assert await rig.ended(1) == await rig.ended(2)
    assert "the agent failed: [Errno 24] Too many open files" in rig.task(1).ended


async def test_a_bundle_that_no_machine_could_unpack_is_the_jobs_error(rig, tmp_path):
    await rig.start()
    archive, blobs = io.BytesIO(), rig.blobs
    with zipfile.ZipFile(archive, "w") as bundle:
        bundle.writestr("a", "a file")
        bundle.writestr("a/b", "and a folder")
    open_blobs(blobs).put("code.zip", [data := archive.getvalue()])
    launch = SimpleNamespace(blobs=blobs, code_key="code.zip", code_checksum=values.checksum([data]))
    with pytest.raises(JobError, match="cannot be unpacked"):
        code.fetch(launch, Network(), tmp_path / "code")


async def test_a_coordinator_is_told_whether_a_worker_that_is_long_in_a_hook_computes_even_in_a_child(rig):
    await rig.start()
    labels, servers = {"busy": [], "asleep": []}, []
    for job, program in ("busy", "while True: pass"), ("asleep", "import time; time.sleep(600)"):
        listener, identity = sockets.listen("127.0.0.1"), rig.authority.issue(f"job-{job}")
        act = f"""
            from ebbtide.job.process.position import Position, tracker
            child = subprocess.Popen([sys.executable, "-c", "print(flush=True)\\n{program}"], stdout=subprocess.PIPE)
            child.stdout.readline()
            context.coordinated_by({sockets.address_of(listener)!r}, 0)
            tracker.show(Position(0, 0, "step"))
            child.wait()
        """
        rig.add_job(job, act)

        def on_link(one, job=job):
            labels[job].append(one.label)
            one.close()

        options = {"target": "1/0", "secret_for": rig.authority.secret_for, "large_records": True}
        servers.append(link.Server(listener, identity, Network(), on_link=on_link, **options))
    rig.order(("busy", 1), ("asleep", 2))
    await rig.until(lambda: f"1/{BUSY_AGENT}" in labels["busy"] and len(labels["asleep"]) >= 2, 90)
    for server in servers:
        server.close()
    assert set(labels["asleep"]) == {f"1/{AGENT}"}


async def test_a_new_agent_removes_the_temporary_folders_that_a_power_cut_has_left(rig):
    rig.add_job(act="print(os.environ['TMPDIR'], os.getppid(), 'known')")
    await rig.start()
    rig.order(1)
    folder, supervisor = (
        await rig.until(lambda: re.search(r"(\S+/ebb-\w+)\S* (\d+) known", rig.logs.get(1, "")))
    ).groups()
    rig.agent.send_signal(signal.SIGSTOP)
    os.waitpid(rig.agent.pid, os.WUNTRACED)
    os.kill(int(supervisor), signal.SIGKILL)
    rig.close()
    assert os.path.exists(folder)
    await rig.start()
    await rig.until(lambda: not os.path.exists(folder))
