"""Hosts differ: in what they allow, in their files and processors, and in how long they have been up."""

import asyncio
import ctypes
import errno
import fcntl
import os
import platform
import resource
import shutil
import sys
import tempfile
from pathlib import Path

import msgspec
import pytest

from ebbtide.snapshot import fitness
from ebbtide.snapshot.buffer import Buffer
from ebbtide.snapshot.errors import CannotGoOn, Unfit
from ebbtide.snapshot.host import this_host
from ebbtide.snapshot.setup import Mode
from tests.snapshot.hosts import DOCKER, Host
from tests.snapshot.rig import Run, edited

TRACED = [Mode.NAMESPACES, Mode.PLAIN]
UNSHARE = ("unshare", "--fork") if not os.geteuid() else ("unshare", "--fork", "--map-current-user", "--keep-caps")


async def mode_and_why():
    return this_host().mode, this_host().why


def test_without_ptrace_a_host_is_untraced_and_says_why():
    mode, why = Host(False, {"ptrace": errno.EPERM}).run(mode_and_why)
    assert mode is Mode.UNTRACED and "allows no tracing" in why and "ptrace: Operation not permitted" in why


def test_on_another_processor_ranks_are_untraced(monkeypatch):
    monkeypatch.setattr(platform, "machine", lambda: "aarch64")
    host = this_host.__wrapped__()
    assert host.mode is Mode.UNTRACED and "aarch64" in host.why


async def save_only(states, case, folder):
    async with Run(states, case, folder=folder) as run:
        await run.until_printed()
        image, *rest = await run.save()
        return msgspec.structs.replace(image, pages=bytes(image.pages)), *rest


async def restore_and_finish(saved, folder):
    async with Run(folder=folder) as run, asyncio.timeout(120):
        image, *rest = saved
        await run.restore(msgspec.structs.replace(image, pages=memoryview(image.pages)), *rest)
        await run.move()
        return await run.finish()


@pytest.fixture
def folder(public, request):
    (folder := public / request.node.name).mkdir()
    folder.chmod(0o777)
    return folder


def test_clocks_and_deadlines_go_on_whatever_the_new_hosts_uptime(host, states, folder):
    old = host._replace(wrapper=(*UNSHARE, "--time", "--monotonic=3000000", "--boottime=4000000"))
    first, second = (host, old) if host.as_root else (old, host)
    assert second.run(restore_and_finish, first.run(save_only, states, "deadlines", folder), folder) == "right"


async def save_with_high_ids(states, folder):
    Path("/proc/sys/kernel/ns_last_pid").write_text("70")  # of the test's own namespace
    return await save_only(states, "later_births", folder)


def test_without_namespaces_no_new_task_gets_an_id_that_a_restored_one_remembers(states, folder):
    container = Host(True, DOCKER, (*UNSHARE, "--pid", "--mount-proc", "env", "OPENBLAS_NUM_THREADS=1"))
    assert container.run(restore_and_finish, container.run(save_with_high_ids, states, folder), folder) == "right"


@pytest.mark.parametrize("mode", TRACED)
@pytest.mark.parametrize("upgrade", ["replaced", "removed"])
async def test_a_stored_copy_stands_in_for_a_program_that_the_host_lacks(states, tmp_path, mode, upgrade):
    program = shutil.copy(states, tmp_path / "states")
    async with Run(program, "threads", mode=mode) as run:
        await run.until_printed()
        foreseen = await run.rank.prepare(Buffer())
        image, *rest = await run.checkpoint()
        assert not fitness.lacking_files(image.head)
        program.unlink()
        if upgrade == "replaced":
            shutil.copy("/bin/true", program)
        copies = {file.sha256: str(shutil.copy(file.path, tmp_path / file.sha256)) for file in image.files}
        for _ in range(2):
            assert [file.path for file in fitness.lacking_files(image.head)] == [str(program)]
            assert fitness.lacking_files(foreseen.head) == fitness.lacking_files(image.head)
            await run.restore(image, *rest, stored=lambda file: copies[file.sha256])
            image, *rest = await run.checkpoint()
        assert await run.finish() == "right"


@pytest.mark.parametrize("mode", TRACED)
@pytest.mark.parametrize("upgrade", ["none", "replaced", "removed"])
async def test_stored_code_that_is_also_open_is_read_on_from_its_copy(tmp_path, mode, upgrade):
    """So is a library that the loader of a script's next command has just opened."""
    shell = Path(shutil.copy("/bin/sh", tmp_path / "sh"))
    os.utime(shell, (1, 1))
    waiting = 'echo ready; until [ -e "$GATE" ]; do sleep 0.05; done'
    script = f"exec 3< {shell}; head -c 100 <&3 > /dev/null; {waiting}; cmp -i 0:100 - /bin/sh <&3 && echo right"
    async with Run(shell, "-c", script, mode=mode) as run:
        await run.until_printed()
        image, *rest = await run.checkpoint()
        copies = {file.sha256: str(shutil.copy(file.path, tmp_path / file.sha256)) for file in image.files}
        if upgrade != "none":
            shell.unlink()
        if upgrade == "replaced":
            shutil.copy("/bin/true", shell)
        for _ in range(2):
            await run.restore(image, *rest, stored=lambda file: copies[file.sha256])
            image, *rest = await run.checkpoint()
        assert await run.finish() == "right"


async def test_a_stored_copy_with_other_bytes_is_not_used(states, tmp_path):
    async with Run(program := shutil.copy(states, tmp_path / "states"), "threads") as run:
        await run.until_printed()
        saved = await run.save()
        program.unlink()
        with pytest.raises(Unfit, match=r"stored copy of .*states is damaged"):
            await run.restore(*saved, stored=lambda file: "/bin/true")


async def test_a_program_that_is_upgraded_while_it_runs_goes_into_the_image(states, tmp_path):
    async with Run(program := shutil.copy(states, tmp_path / "states"), "threads") as run:
        await run.until_printed()
        os.replace(shutil.copy("/bin/true", tmp_path / "new"), program)
        await run.move()
        await run.move()
        assert await run.finish() == "right"


def with_more_descriptors(head):
    head.processes[0].limits[resource.RLIMIT_NOFILE] = 1 << 40, 1 << 40


UNFIT = {
    "processor differs in warp_drive": lambda image: edited(
        image, lambda head: setattr(head, "processor", head.processor + " warp_drive")
    ),
    "has the format 99": lambda image: edited(image, lambda head: setattr(head, "version", 99)),
    "has set RLIMIT_NOFILE": lambda image: edited(image, with_more_descriptors),
    "image is damaged": lambda image: msgspec.structs.replace(image, head=image.head[:-9]),
}


async def test_an_unfit_host_says_why_beforehand_and_keeps_nothing(states):
    async with Run(states, "offsets") as run:
        await run.until_printed()
        image, files, output = await run.save()
        for why, spoil in UNFIT.items():
            with pytest.raises(Unfit, match=why):
                fitness.check_fit(spoil(image).head)
            with pytest.raises(Unfit, match=why):
                await run.restore(spoil(image), files, output)
        with pytest.raises(Unfit, match="image is damaged"):
            await run.restore(msgspec.structs.replace(image, pages=image.pages[:-4096]), files, output)
        (run.folder / "empty").mkdir()
        with pytest.raises(Unfit, match="job/o"):
            await run.restore(image, run.folder / "empty", output)
        assert not os.path.exists(run.setup.home)


async def test_a_limit_that_was_only_inherited_yields_to_the_new_host(states):
    def inherit_more(head):
        with_more_descriptors(head)
        head.inherited_limits[resource.RLIMIT_NOFILE] = 1 << 40

    async with Run(states, "threads") as run:
        await run.until_printed()
        await run.move(lambda image: edited(image, inherit_more))
        assert await run.finish() == "right"


async def test_a_rank_with_pipes_moves_to_a_host_whose_user_may_not_size_them(states, monkeypatch):
    def without_sizing(descriptor, command, *rest, real=fcntl.fcntl):
        if command == fcntl.F_SETPIPE_SZ:
            raise PermissionError
        return real(descriptor, command, *rest)

    async with Run(states, "named_pipes") as run:
        await run.until_printed()
        saved = await run.save()
        monkeypatch.setattr(fcntl, "fcntl", without_sizing)
        await run.restore(*saved)
        assert await run.finish() == "right"


async def why_unfit(head):
    with pytest.raises(Unfit) as unfit:
        fitness.check_fit(head)
    return str(unfit.value)


async def test_a_rank_that_has_namespaces_cannot_go_where_there_are_none(states, tmp_path):
    image, *_ = await save_only(states, "threads", tmp_path)
    assert "allows no namespaces" in Host(True, DOCKER).run(why_unfit, image.head)


async def test_a_host_on_which_an_open_input_differs_is_unfit(tmp_path):
    (mesh := tmp_path / "mesh").write_text("one")
    os.utime(mesh, (1, 1))
    async with Run("/bin/sh", "-c", f"exec 3< {mesh}; echo ready; exec sleep 600") as run:
        await run.until_printed()
        image, *_ = await run.save()
    mesh.write_text("one")
    fitness.check_fit(image.head)
    mesh.unlink()
    mesh.write_text("two")
    os.utime(mesh, (1, 1))
    with pytest.raises(Unfit, match=f"reading {mesh}, which is missing or different"):
        fitness.check_fit(image.head)


LATE_MUTEX = """
import ctypes, os, time
print("ready", flush=True)
while not os.path.exists(os.environ["GATE"]):
    time.sleep(0.01)
ctypes.CDLL(None).syscall(202, ctypes.byref(ctypes.c_int(os.getpid())), 6, 0, 0)  # FUTEX_LOCK_PI
"""


async def test_without_namespaces_a_moved_rank_stops_by_name_at_an_inheriting_mutex():
    async with Run(sys.executable, "-c", LATE_MUTEX, mode=Mode.PLAIN) as run:
        await run.until_printed()
        await run.move()
        (run.folder / "gate").touch()
        error = (await run.rank.ended).error
    assert isinstance(error, CannotGoOn) and "priority-inheriting mutex" in str(error)


async def error_of_an_unreadable_program(folder):
    os.chmod(program := shutil.copy("/bin/true", Path(tempfile.mkdtemp(dir=folder), "solver")), 0o111)
    async with Run("/bin/sh", "-c", program, mode=Mode.PLAIN) as run:
        return (await run.rank.ended).error


@pytest.mark.parametrize("host", ["user"], indirect=True)
def test_a_program_that_its_user_may_not_read_stops_the_rank_by_name(host, public):
    error = host.run(error_of_an_unreadable_program, public)
    assert isinstance(error, CannotGoOn) and "solver cannot be traced" in str(error)


async def output_as_a_member_of_a_project(script):
    os.setgroups([5000]), os.setgid(4321), os.setuid(4321)
    ctypes.CDLL(None).prctl(4, 1)  # PR_SET_DUMPABLE
    tempfile.tempdir = "/tmp"
    async with Run("/bin/sh", "-ec", script) as run:
        return await run.finish()


@pytest.mark.skipif(os.geteuid() != 0, reason="it changes its groups")
@pytest.mark.parametrize("host", ["root"], indirect=True)
def test_a_rank_has_all_its_users_groups(host):
    script = "echo 0 > a; chgrp 5000 a; sed -i s/0/1/ a; cp -p a b; cp a c; ! chgrp -f 5001 c; stat -c %g a b c; id -G"
    assert host.run(output_as_a_member_of_a_project, script).split() == ["5000", "5000", "4321", "4321", "5000"]
