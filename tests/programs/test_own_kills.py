"""A program that ends itself by a signal has that as its status. One that is killed from outside is rolled back."""

import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from ebbtide import JobError
from ebbtide.base import linux
from tests.conftest import eventually
from tests.launcher.rig import program_spec, run

IN_MPI = f"{sys.executable} -c 'from mpi4py import MPI; import os, signal, time; "
SCRIPTS = {
    "kill $$": signal.SIGTERM,
    "kill -9 $$": signal.SIGKILL,
    f"exec {IN_MPI}signal.raise_signal(signal.SIGTERM)'": signal.SIGTERM,
    f"timeout 100 {IN_MPI}os.kill(os.getppid(), signal.SIGALRM); time.sleep(100)'": 124,
}
PASSES_IT_ON = {
    "by a handler": "signal.signal(15, die); ready(); time.sleep(100)",
    "by sigwait": "signal.pthread_sigmask(signal.SIG_BLOCK, [15]); ready(); signal.sigwait([15]); die()",
    "by a signalfd": "taker = signalfd(); ready(); os.read(taker, 256); os.close(taker); unblock(); die()",
    "by readv": "taker = signalfd(); ready(); os.readv(taker, [bytearray(2), bytearray(200)]); die()",
    "by sigpending": "block(); ready()\nwhile not signal.sigpending(): time.sleep(0.01)\ndie()",
}
READY = """
import ctypes, os, pathlib, signal, time
def block(): signal.pthread_sigmask(signal.SIG_BLOCK, [15])
def unblock(): signal.pthread_sigmask(signal.SIG_UNBLOCK, [15])
def signalfd(): block(); return ctypes.CDLL(None).signalfd(-1, (1 << 14).to_bytes(128, "little"), 0)
def ready(): pathlib.Path("/proc/self/comm").write_text("is-ready")
def die(*_): os.kill(os.getpid(), 9)
"""


@pytest.mark.parametrize("script", SCRIPTS, ids=["kill", "kill -9", "raise", "timeout"])
def test_a_programs_own_signal_is_its_status(tmp_path, script):
    assert run(program_spec(["sh", "-c", script], 1), tmp_path)[0].status == SCRIPTS[script]


@pytest.mark.parametrize(
    "code",
    [
        "signal.pthread_sigmask(signal.SIG_BLOCK, [2]); os.kill(os.getpid(), 15)",
        "block(); os.kill(os.getpid(), 15); unblock()",
        "block(); os.kill(os.getpid(), 15); signal.sigwait([15]); os.kill(os.getpid(), 15); unblock()",
        "taker = signalfd(); os.kill(os.getpid(), 15); os.read(taker, 128); os.kill(os.getpid(), 15); unblock()",
    ],
    ids=["another", "the same", "sigwait", "signalfd"],
)
def test_a_program_that_kills_itself_while_it_blocks_a_signal_has_that_status(tmp_path, code):
    assert run(program_spec([sys.executable, "-c", READY + code], 1), tmp_path)[0].status == signal.SIGTERM


def ready_rank():
    with suppress(OSError):
        own = linux.with_descendants(os.getpid())
        return next((pid for pid in own if Path(f"/proc/{pid}/comm").read_text() == "is-ready\n"), None)


@pytest.mark.parametrize("how", PASSES_IT_ON)
def test_a_signal_from_outside_that_it_passes_on_is_a_kill(tmp_path, how):
    with ThreadPoolExecutor() as pool:
        running = pool.submit(run, program_spec([sys.executable, "-c", READY + PASSES_IT_ON[how]], 1), tmp_path)
        os.kill(eventually(ready_rank, 60), signal.SIGTERM)
        with pytest.raises(JobError, match="rank 0 was killed"):
            running.result()


VICTIM = f"{sys.executable} -c '{READY}ready(); time.sleep(100)'"
AROUND_A_VICTIM = {
    "a stage": (f"{VICTIM}; echo finished", signal.SIGKILL),
    "a pipe's reader": (f"sleep 100 | {VICTIM}", signal.SIGTERM),
    "in the background": (f"{VICTIM} & sleep 100", signal.SIGHUP),
    "after MPI_Finalize": (f"{IN_MPI}MPI.Finalize(){READY}ready(); time.sleep(100)'; true", signal.SIGKILL),
    "passed on": (f"{sys.executable} -c '{READY}{PASSES_IT_ON['by a handler']}'; true", signal.SIGTERM),
}


@pytest.mark.parametrize("case", AROUND_A_VICTIM)
def test_a_kill_of_any_process_is_a_kill_of_the_rank(tmp_path, case):
    script, number = AROUND_A_VICTIM[case]
    with ThreadPoolExecutor() as pool:
        running = pool.submit(run, program_spec(["sh", "-c", script], 1), tmp_path)
        os.kill(eventually(ready_rank, 60), number)
        with pytest.raises(JobError, match="rank 0 was killed"):
            running.result()


ENDS_ITS_HELPERS = """
import ctypes, os, pty, signal, subprocess, time
from concurrent.futures import ThreadPoolExecutor
libc = ctypes.CDLL(None)
def blocked(pid):
    signal.pthread_sigmask(signal.SIG_BLOCK, [15]); os.kill(pid, 9); signal.pthread_sigmask(signal.SIG_UNBLOCK, [15])
for end in [
    lambda pid: os.kill(pid, 15),
    lambda pid: os.killpg(pid, 9),
    lambda pid: signal.pidfd_send_signal(os.pidfd_open(pid), 9),
    lambda pid: libc.sigqueue(pid, 9, None),
    lambda pid: libc.syscall(200, pid, 9),  # tkill
    lambda pid: os.system(f"kill -9 {pid}"),
    blocked,
]:
    end((helper := subprocess.Popen(["sleep", "100"], start_new_session=True)).pid)
    assert helper.wait() < 0

pid, terminal = pty.fork()
if not pid:
    print("ready", flush=True); time.sleep(100)
os.read(terminal, 5); os.close(terminal); os.waitpid(pid, 0)

(ended, held), (is_set, sets) = os.pipe(), os.pipe()
if not os.fork():
    if not os.fork():
        libc.prctl(1, 9); os.write(sets, b"x"); time.sleep(100)  # PR_SET_PDEATHSIG
    os.read(is_set, 1); os._exit(0)
os.close(held); os.read(ended, 1)

leader = subprocess.Popen("sleep 100 &", shell=True, start_new_session=True, stdout=subprocess.PIPE)
leader.wait(); os.killpg(leader.pid, 9); leader.stdout.read()

with ThreadPoolExecutor() as pool:
    started = pool.submit(subprocess.Popen, ["sleep", "100"], preexec_fn=lambda: libc.prctl(1, 9))
assert started.result().wait() == -9

subprocess.run(["unshare", "-Urpf", "sh", "-c", "sleep 100 & sleep 0.2"]); os.system("true")
"""


def test_a_program_may_end_its_own_helpers_in_any_way(tmp_path):
    assert run(program_spec([sys.executable, "-c", ENDS_ITS_HELPERS], 1), tmp_path)[0].status == 0


STOPS_IN_GOOD_ORDER = """
from mpi4py import MPI
told = []
signal.signal(NUMBER, lambda *_: told.append(1))
MPI.COMM_WORLD.rank and ready()
while not MPI.COMM_WORLD.allreduce(len(told)): time.sleep(0.01)
"""


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGUSR1], ids=lambda number: number.name)
def test_a_solver_that_catches_a_signal_from_outside_does_not_complete_early(tmp_path, number):
    code = READY + STOPS_IN_GOOD_ORDER.replace("NUMBER", str(int(number)))
    with ThreadPoolExecutor() as pool:
        running = pool.submit(run, program_spec([sys.executable, "-c", code], 2), tmp_path)
        os.kill(eventually(ready_rank, 60), number)
        with pytest.raises(JobError, match=f"rank 1 was killed by {number.name}"):
            running.result()
