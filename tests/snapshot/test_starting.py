"""What a rank starts with, whether it is executed or forked from a template, and how it ends."""

import asyncio
import json
import os
import signal
import sys

import pytest

from ebbtide.snapshot import head
from ebbtide.snapshot.buffer import Buffer
from ebbtide.snapshot.errors import RankGone
from ebbtide.snapshot.setup import Mode
from ebbtide.snapshot.template import Template
from tests.snapshot.rig import Run
from tests.snapshot.test_hosts import TRACED
from tests.snapshot.test_python import SYSTEM_PYTHON

UNTIL_THE_GATE_OPENS = """
print("ready", flush=True)
while not os.path.exists(os.environ["GATE"]):
    time.sleep(0.01)
"""
SURROUNDINGS = """
import json, os
descriptors = sorted(os.listdir("/proc/self/fd"))
print(json.dumps([descriptors, sorted(os.environ), os.getcwd(), os.listdir(os.environ["TMPDIR"])]))
"""


@pytest.mark.parametrize("mode", Mode)
async def test_a_rank_gets_only_what_it_is_given(mode, monkeypatch):
    monkeypatch.setenv("SECRET", "1")
    with open(os.devnull) as private:
        os.set_inheritable(private.fileno(), True)
        async with Run(sys.executable, "-c", SURROUNDINGS, env={"LANG": "C.UTF-8"}, mode=mode) as run:
            found, folder = json.loads(await run.finish()), run.setup.inside(run.setup.job_folder)
    assert found == [["0", "1", "2", "3"], ["GATE", "LANG", "PATH", "TMPDIR"], folder, []]  # 3 is the listing's
    async with Run("/bin/grep", "-E", "Sig(Blk|Ign)", "/proc/self/status", mode=mode) as run:
        _, blocked, _, ignored = (await run.finish()).split()
    assert not int(blocked, 16) and not int(ignored, 16) & 1 << signal.SIGPIPE - 1


@pytest.mark.parametrize("mode", TRACED)
async def test_nothing_of_the_workers_memory_is_in_an_image(states, mode, monkeypatch):
    monkeypatch.setenv("SECRET", secret := os.urandom(16).hex())
    (used := Buffer()).reserve(4 << 20)[:] = secret.encode() * (4 << 15)
    async with Run(states, "temporary_file", mode=mode) as run:
        await run.until_printed()
        await run.move()
        await run.rank.freeze()
        await run.rank.capture()
        image = await run.rank.copy(used)
    assert b"GATE=" in bytes(image.pages) and secret.encode() not in image.head + image.pages


@pytest.mark.parametrize("mode", Mode)
async def test_endings(mode, tmp_path):
    with pytest.raises(FileNotFoundError, match="no-such-program"):
        async with Run("/no-such-program", mode=mode, folder=tmp_path):
            pass
    for script, status in ("exit 3", 3), ("kill -TERM $$", -signal.SIGTERM):
        ends = {}
        async with Run("/bin/sh", "-c", script, mode=mode, on_process_end=ends.__setitem__) as run:
            await run.rank.gone
            assert run.rank.ended.result().status == status and ends == {run.rank.pid: status}
            assert not os.path.exists(run.setup.home)


@pytest.mark.parametrize("mode", TRACED)
async def test_a_daemon_outlives_the_first_process_until_the_rank_is_killed(mode):
    exits = []
    async with Run("/bin/sh", "-c", "setsid sleep 600 &", mode=mode, before_process_end=exits.append) as run:
        await run.rank.ended
        [daemon] = run.rank.pids()
        assert exits == [run.rank.pid]
        with pytest.raises(RankGone):
            await run.save()
    assert not os.path.exists(f"/proc/{daemon}")


@pytest.mark.parametrize("mode", TRACED)
async def test_a_script_in_the_jobs_folder_finds_its_neighbours_after_a_move(mode, tmp_path):
    (tmp_path / "solver").write_text(f"#!{sys.executable}\nimport os, time{UNTIL_THE_GATE_OPENS}import helper")
    (tmp_path / "helper.py").write_text("print('found')")
    async with Run("/bin/sh", "-c", f'cp {tmp_path}/* . && chmod +x solver && exec "$PWD/solver"', mode=mode) as run:
        await run.until_printed()
        old = run.setup.job_folder
        await run.move()
        os.rename(old, f"{old}.gone")
        assert await run.finish() == "found"


STATE = f"""
import ctypes, mmap, os, time
memory = mmap.mmap(-1, 5 * 4096, mmap.MAP_PRIVATE)
memory[4000:4200], memory[16384:16387] = bytes(range(200)), b"end"
print(ctypes.addressof(ctypes.c_char.from_buffer(memory)), ctypes.cast(ctypes.CDLL(None).puts, ctypes.c_void_p).value)
{UNTIL_THE_GATE_OPENS}"""


async def test_memory_is_read_out_of_an_image_that_fits_the_prepared_buffer():
    async with Run(sys.executable, "-c", STATE) as run:
        await run.until_printed()
        await run.rank.prepare(buffer := Buffer())
        image, _, output = await run.save()
    assert len(image.pages) <= len(buffer) <= 2 * len(image.pages)
    data, code = map(int, output.split()[:2])
    places = head.locate(image.head, [(data + 3999, 12388), (data + 4001, 2)])
    found = b"".join(bytes(size) if at is None else image.pages[at : at + size] for at, size in places)
    assert found == b"\0" + bytes(range(200)) + bytes(12184) + b"end" + b"\1\2"
    for address in code, 8:
        with pytest.raises(LookupError):
            head.locate(image.head, [(address, 1)])


TEMPLATE = f"""
import ctypes, json, os, random, runpy, signal, sys, threading, time
loaded = os.urandom(8).hex()
exec(sys.argv[1])
serve_forks()
open("mine", "w").close()
{UNTIL_THE_GATE_OPENS}
signal.pthread_kill(threading.get_ident(), signal.SIGWINCH)  # which needs the C library to know its new id
assert os.system("exit 3") == 3 << 8 and os.listdir() == ["mine"] and len(os.listdir("/proc/self/fd")) == 4
assert not os.getuid() or "CapEff:\\t0000000000000000" in open("/proc/self/status").read()
print(json.dumps([loaded, sys.argv, os.environ.get("OF_TEMPLATE"), os.getpid(), random.random()]))
"""


async def forked_ranks(source):
    async def one(number):
        async with Run("job", number, template=template, number=number) as run:
            await run.until_printed()
            for _ in range(number):
                await run.move()
            return json.loads(await run.finish())

    template = Template([SYSTEM_PYTHON, "-c", TEMPLATE, source], {"OF_TEMPLATE": "1"})
    try:
        return await asyncio.gather(*map(one, range(3)))
    finally:
        template.close()


def test_ranks_are_forked_from_a_template_into_their_own_surroundings(host):
    from ebbtide.snapshot import forking

    with open(forking.__file__) as source:
        loaded, argvs, inherited, pids, drawn = zip(*host.run(forked_ranks, source.read()), strict=True)
    assert len(set(loaded)) == 1 and inherited == (None,) * 3 and argvs == tuple(["job", str(n)] for n in range(3))
    assert len(set(pids)) == len(set(drawn)) == 3


async def test_a_template_that_fails_says_why(tmp_path):
    template = Template([sys.executable, "-c", "import no_such_library"], {})
    for _ in range(2):
        with pytest.raises(OSError, match="no_such_library"):
            async with Run("job", template=template, folder=tmp_path):
                pass
    template.close()


async def test_templates_are_laid_out_alike_so_that_their_pages_are_stored_once():
    code, addresses = "from ebbtide.snapshot.forking import serve_forks; serve_forks(); print(id(None))", set()
    for _ in range(2):
        async with Run("job", template=(template := Template([sys.executable, "-c", code], {}))) as run:
            addresses.add(await run.finish())
        template.close()
    assert len(addresses) == 1
