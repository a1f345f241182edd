"""Kills that a rank brings about without naming the victim, and that must not pass for kills from outside."""

import os
import signal
import sys

import pytest
from msgspec import structs

from ebbtide.snapshot.errors import RankGone
from ebbtide.snapshot.setup import Mode
from ebbtide.snapshot.tracer import Tracer
from tests.snapshot.rig import Run

pytestmark = pytest.mark.parametrize("mode", [Mode.NAMESPACES, Mode.PLAIN])

PRELUDE = """
import os, resource, signal, subprocess, time
def start(script):
    child = subprocess.Popen(script, shell=True, stdout=subprocess.PIPE, start_new_session=True)
    child.stdout.readline()
    return child
"""
FORKING_GROUP = """
for number in [signal.SIGKILL, signal.SIGTERM] * 25:
    child = start("for i in 1 2 3 4; do (while :; do (:); done) & done; echo; wait")
    time.sleep(0.02)
    os.killpg(child.pid, number)
    child.communicate()
"""
GROUP_WITHOUT_ITS_LEADER = """
(child := start("sleep 60 & echo")).wait()
os.killpg(child.pid, signal.SIGKILL)
child.communicate()
"""
LIMITED = 'assert start("ulimit -t 1; echo; while :; do :; done").wait() == -signal.SIGKILL'


@pytest.mark.parametrize("code", [FORKING_GROUP, GROUP_WITHOUT_ITS_LEADER, LIMITED], ids=["forks", "orphans", "limit"])
async def test_a_rank_may_end_its_own_helpers(code, mode):
    async with Run(sys.executable, "-c", PRELUDE + code, mode=mode) as run:
        await run.finish()
        assert run.rank.outside_kill is None


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM])
async def test_neither_a_limit_nor_an_earlier_signal_to_the_group_excuses_a_kill_from_outside(number, mode):
    script = "ulimit -t 50; trap : TERM; kill 0; sh -c 'echo $$ ready; exec sleep 60'; exit 0"
    async with Run("/usr/bin/setsid", "-w", "sh", "-c", script, mode=mode) as run:
        await run.until_printed()
        (sleeper,) = (pid for pid in run.rank.pids() if run.rank.inner_id(pid) == int(run.output.split()[0]))
        os.kill(sleeper, number)
        assert (await run.rank.ended).status == -signal.SIGKILL
        assert run.rank.outside_kill == -number


async def test_the_rest_of_a_rank_does_not_go_on_without_a_helper_that_a_stranger_has_ended(mode):
    script = "sh -c 'echo $$ ready >&2; exec sleep 600' | { read line; echo cut short > result; }"
    async with Run("/bin/sh", "-c", script, mode=mode) as run:
        await run.until_printed()
        signal_the_helper(run)
        await run.rank.gone
        assert run.rank.outside_kill == -signal.SIGTERM and not os.listdir(run.setup.job_folder)


PENDING = """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
if helper := os.fork():
    {send}
    print(helper, "ready", flush=True)
    print(os.wait()[1], flush=True), os._exit(0)
while not os.path.exists(os.environ["GATE"]): time.sleep(0.02)
signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
"""


def signal_the_helper(run):
    (helper,) = (pid for pid in run.rank.pids() if run.rank.inner_id(pid) == int(run.output.split()[0]))
    os.kill(helper, signal.SIGTERM)


@pytest.mark.parametrize("is_own", [True, False])
async def test_a_blocked_signal_is_saved_only_if_it_is_the_ranks_own_and_then_stays_so(is_own, mode):
    code = PENDING.format(send="os.kill(helper, signal.SIGTERM)" * is_own)
    async with Run(sys.executable, "-c", PRELUDE + code, mode=mode) as run:
        await run.until_printed()
        if not is_own:
            signal_the_helper(run)
        await run.move()
        await run.move()
        assert int((await run.finish()).split()[-1]) == signal.SIGTERM * is_own
        assert run.rank.outside_kill is None


async def test_a_kill_from_outside_during_a_save_is_not_saved(mode):
    code = PENDING.format(send="").replace("SIG_BLOCK", "SIG_UNBLOCK")
    async with Run(sys.executable, "-c", PRELUDE + code, mode=mode) as run:
        await run.until_printed()
        await run.rank.freeze()
        signal_the_helper(run)
        await run.move()
        await run.finish()
        assert run.rank.outside_kill is None


async def test_a_signal_from_an_older_image_is_not_dropped_as_a_strangers(mode):
    code = PENDING.format(send="os.kill(helper, signal.SIGTERM)")
    async with Run(sys.executable, "-c", PRELUDE + code, mode=mode) as run:
        await run.until_printed()
        await run.move(as_older)
        await run.move()
        await run.move()
        assert int((await run.finish()).split()[-1]) == signal.SIGTERM


def as_older(image):
    return structs.replace(image, head=image.head.replace(b"has_only_own_signals", b"an_unknown_field_now"))


async def test_a_kill_of_a_helper_that_the_tracer_has_yet_to_meet_is_from_outside(mode, monkeypatch):
    def adopt(tracer, tid):
        os.kill(tid, signal.SIGKILL)
        raise ProcessLookupError

    code = 'print("ready", flush=True)\nwhile not os.path.exists(os.environ["GATE"]): time.sleep(0.02)\n'
    async with Run(sys.executable, "-c", PRELUDE + code + "os.fork() and os.wait()", mode=mode) as run:
        await run.until_printed()
        monkeypatch.setattr(Tracer, "_adopt", adopt)
        (run.folder / "gate").touch()
        assert (await run.rank.ended).status == -signal.SIGKILL
        assert run.rank.outside_kill == -signal.SIGKILL


TAKERS = """
import ctypes, select
libc = ctypes.CDLL(None)
def block(): signal.pthread_sigmask(signal.SIG_BLOCK, [NUMBER]); return (1 << NUMBER - 1).to_bytes(128, "little")
def ready(): print("ready", flush=True)
def until(condition):
    while not condition(): time.sleep(0.01)
def handle(): signal.signal(NUMBER, lambda *_: told.append(1))
told = []
"""
WAYS_TO_CATCH = {
    "a handler": "handle(); ready(); until(lambda: told)",
    "after its own": "handle(); os.kill(os.getpid(), NUMBER); told.pop(); ready(); until(lambda: told)",
    "sigwait": "block(); ready(); signal.sigwait([NUMBER])",
    "sigwaitinfo with no info": "mask = block(); ready(); assert libc.sigwaitinfo(mask, None) == NUMBER",
    "a signalfd": "taker = libc.signalfd(-1, block(), 0); ready(); os.read(taker, 256)",
    "a poll of a signalfd": "taker = libc.signalfd(-1, block(), 0); ready(); select.select([taker], [], [])",
    "sigpending": "block(); ready(); until(signal.sigpending)",
}


def catcher(way, number, mode):
    code = TAKERS + WAYS_TO_CATCH[way] + "\nprint('acted', flush=True); open('result', 'w')"
    return Run(sys.executable, "-c", PRELUDE + code.replace("NUMBER", str(int(number))), mode=mode)


async def assert_it_counts_as_a_kill(run, number):
    os.kill(run.rank.pid, number)
    assert (await run.rank.ended).status == -signal.SIGKILL
    assert run.rank.outside_kill == -number and not run.rank.has_killed_itself
    assert not os.listdir(run.setup.job_folder)


@pytest.mark.parametrize("moves", [0, 1])
@pytest.mark.parametrize("way", WAYS_TO_CATCH)
async def test_a_signal_from_outside_is_a_kill_however_the_rank_learns_of_it(way, moves, mode):
    async with catcher(way, signal.SIGTERM, mode) as run:
        await run.until_printed()
        for _ in range(moves):
            await run.move()
        await assert_it_counts_as_a_kill(run, signal.SIGTERM)


@pytest.mark.parametrize("name", ["INT", "HUP", "QUIT", "USR1", "USR2", "XCPU", "ALRM", "RTMIN"])
async def test_each_signal_that_could_end_a_process_is_a_kill_if_it_comes_from_outside(name, mode):
    async with catcher("a handler", number := signal.Signals[f"SIG{name}"], mode) as run:
        await run.until_printed()
        await assert_it_counts_as_a_kill(run, number)


@pytest.mark.parametrize("trap", ["trap 'exit 0' USR2", ":"])
async def test_sigusr2_from_outside_counts_as_a_kill_of_a_shell(trap, mode):
    async with Run("/bin/sh", "-c", f"{trap}; echo ready; sleep 1000 & wait", mode=mode) as run:
        await run.until_printed()
        await assert_it_counts_as_a_kill(run, signal.SIGUSR2)


async def test_a_rank_that_may_have_seen_a_strangers_signal_by_its_signalfd_is_not_saved(mode):
    code = TAKERS + "libc.signalfd(-1, block(), 0); ready(); signal.pause()"
    async with Run(sys.executable, "-c", PRELUDE + code.replace("NUMBER", "15"), mode=mode) as run:
        await run.until_printed()
        os.kill(run.rank.pid, signal.SIGTERM)
        with pytest.raises(RankGone):
            await run.save()
        assert run.rank.outside_kill == -signal.SIGTERM


@pytest.mark.parametrize("moves", [0, 1])
@pytest.mark.parametrize("way", WAYS_TO_CATCH)
@pytest.mark.parametrize("send", ["os.kill(os.getppid(), 10)", "libc.sigqueue(os.getppid(), 10, None)"])
async def test_a_rank_may_catch_a_signal_from_a_helper_that_has_ended_since(send, way, moves, mode):
    helper = f"\nif not os.fork(): until(lambda: os.path.exists(os.environ['GATE'])); {send}; os._exit(0)\n"
    code = TAKERS + helper + WAYS_TO_CATCH[way]
    async with Run(sys.executable, "-c", PRELUDE + code.replace("NUMBER", "10"), mode=mode) as run:
        await run.until_printed()
        for _ in range(moves):
            await run.move()
        await run.finish()
        assert run.rank.outside_kill is None


async def test_a_signal_from_outside_that_is_ignored_changes_nothing(mode):
    async with Run("/bin/sh", "-c", 'trap "" HUP; echo ready; until [ -e "$GATE" ]; do :; done', mode=mode) as run:
        await run.until_printed()
        for number in signal.SIGHUP, signal.SIGWINCH:
            os.kill(run.rank.pid, number)
        await run.finish()
        assert run.rank.outside_kill is None
