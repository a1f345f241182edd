"""A program's standard input ends only at its true end, and all that it prints arrives."""

import asyncio
import os
import signal
import subprocess
import sys
from pathlib import Path
from subprocess import PIPE
from unittest import mock

import pytest

from ebbtide.client import RefusedError
from ebbtide.launcher.streams import Input
from ebbtide.store import streamed_input
from ebbtide.store.directory import DirectoryBlobs, create
from tests.conftest import eventually
from tests.launcher.rig import BIN
from tests.programs import test_run
from tests.programs.test_run import PATIENCE_S, WAIT, until_printed

case, cluster, go, job, start = test_run.case, test_run.cluster, test_run.go, test_run.job, test_run.start


@pytest.mark.parametrize("reads_on", [True, False])
@pytest.mark.parametrize("stop", ["a signal that also ends the pipe", "a limit"])
def test_a_resumed_job_fails_only_if_it_reads_beyond_a_cut(start, client, job, go, stop, reads_on):
    process = start(f"read first; echo ready; {WAIT}; {'cat' if reads_on else 'true'}", stdin=PIPE, bufsize=0)
    process.stdin.write(b"1\n")
    until_printed(client, job, "ready")
    if stop == "a limit":
        client.set_limits(job, max_time_s=0.1)
    else:
        process.send_signal(signal.SIGTERM)
        process.stdin.close()
    assert b"standard input had not ended" in process.stderr.read()
    go.touch()
    client.resume(job, max_time_s=0)
    ended = client.wait(job, PATIENCE_S)
    assert "cut off after 2 bytes" in ended.error if reads_on else ended.state == "completed"


def test_a_piece_of_input_never_changes(start, client, job):
    process = start("echo ready; head -n 1", stdin=PIPE)
    until_printed(client, job, "ready")
    client.send_input(job, 0, b"1")
    client.send_input(job, 0, b"1")
    with pytest.raises(RefusedError, match="already has other input"):
        client.send_input(job, 0, b"2")
    client.send_input(job, 1, b"\n")
    assert process.stdout.read() == b"ready\n1\n"


def test_a_lost_piece_is_not_taken_for_one_that_has_yet_to_come(tmp_path):
    blobs = DirectoryBlobs(create(tmp_path))
    streamed_input.store_piece(blobs, "job", 0, b"ab")
    assert [streamed_input.read_from(blobs, "job", offset) for offset in (1, 2)] == [b"b", None]
    streamed_input.store_piece(blobs, "job", 4, b"")
    with pytest.raises(streamed_input.NoMoreInputError, match="lost a piece after 2 bytes"):
        streamed_input.read_from(blobs, "job", 2)


def test_input_that_cannot_be_read_is_none(start):
    with open(os.devnull, "wb") as as_under_nohup:
        process = start("wc -c", stdin=as_under_nohup)
    assert (process.communicate(timeout=PATIENCE_S)[0], process.returncode) == (b"0\n", 0)


def test_a_pause_in_a_pipe_that_does_not_block_is_not_its_end(start, client, job):
    theirs, ours = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    with open(theirs, "rb") as stdin, open(ours, "wb", buffering=0) as pipe:
        pipe.write(b"1\n")
        assert b"waiting for the end" in start("wc -l", "--parsable", stdin=stdin).stderr.readline()
        pipe.write(b"2\n")
    until_printed(client, job, "2")


def test_output_too_long_for_a_workers_memory_all_arrives(start, tmp_path):
    """No save can come while the shell has a file of /proc open."""
    script = "seq -f %0999g 280000"
    process = start(f"exec 7< /proc/self/status; {script}")
    got = subprocess.check_output("cksum", stdin=process.stdout)
    assert (process.wait(PATIENCE_S), got) == (0, subprocess.check_output(f"{script} | cksum", shell=True))


def test_long_lines_stay_whole(start, cluster, job):
    process = start("for i in 1 2 3; do printf %01100000d 0 | tr 0 $PMI_RANK; sleep 0.3; done; echo", ranks=2)
    out = process.communicate(timeout=PATIENCE_S)[0]
    for printed in out, subprocess.check_output([BIN / "ebbtide", "logs", "-C", cluster.directory, job]):
        lines = sorted(line for line in printed.splitlines() if not line.startswith(b"ebbtide: "))
        assert [(len(line), bytes(set(line))) for line in lines] == [(3_300_000, b"0"), (3_300_000, b"1")]


def test_wait_prints_the_whole_log_to_a_slow_reader(start, cluster, job):
    start("seq 100000").communicate(timeout=PATIENCE_S)
    with subprocess.Popen([BIN / "ebbtide", "wait", "-C", cluster.directory, job], stderr=PIPE) as waiting:
        with pytest.raises(subprocess.TimeoutExpired):
            waiting.wait(4)
        assert b"\n100000\n" in waiting.stderr.read()


def test_one_signal_after_the_programs_end_does_not_stop_the_return(start, client, job, case):
    process = start("seq 100000 | tee out", bufsize=0)
    first = process.stdout.read(1)  # the rest fills the pipe, and holds the command up
    eventually(lambda: client.job(job).state == "completed")
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(1)
    process.send_signal(signal.SIGTERM)
    assert first + process.communicate(timeout=PATIENCE_S)[0] == (case / "out").read_bytes()
    assert process.returncode == -signal.SIGTERM


def test_a_hang_up_does_not_cut_a_cancellation_short(start, client, job, case):
    process = start(f"echo ready | tee out; {WAIT}")
    until_printed(client, job, "ready")
    process.send_signal(signal.SIGTERM)
    assert any(b"cancelling" in line for line in process.stderr)
    process.send_signal(signal.SIGHUP)
    assert (process.wait(PATIENCE_S), client.job(job).state) == (-signal.SIGTERM, "cancelled")
    assert (case / "out").read_text() == "ready\n"


def test_an_interrupted_submission_leaves_another_job_of_its_id_alone(start, client, job, go):
    assert start(WAIT, "--parsable").wait(PATIENCE_S) == 0
    second = start("true", "--parsable", stdin=PIPE)
    assert b"waiting for the end" in second.stderr.readline()
    second.terminate()
    second.wait(PATIENCE_S)
    go.touch()
    assert client.wait(job, PATIENCE_S).state == "completed"


def test_a_command_that_is_killed_has_cut_its_input(start, client, job):
    process = start("read first; echo ready; cat", stdin=PIPE, bufsize=0)
    process.stdin.write(b"1\n")
    until_printed(client, job, "ready")
    process.kill()
    assert "cut off after 2 bytes" in client.wait(job, PATIENCE_S).error


@pytest.mark.parametrize(
    ("wait", "is_endless"),
    [
        ("select([0], [], [])", True),
        ("(p := poll()).register(0, POLLIN); p.poll()", True),
        ("(p := epoll()).register(0, POLLIN); p.poll()", True),
        ("select([0], [], [], 1000)", False),
        ("import threading as t; (r := t.Thread(target=os.read, args=(0, 1))).start(); r.join(999)", False),
        ("select([0, os.pipe()[0]], [], [])", False),
        ("(p := poll()).register(0, POLLIN); p.poll(10**6)", False),
        ("(p := epoll()).register(0, POLLIN); p.register(os.pipe()[0]); p.poll()", False),
    ],
)
async def test_a_rank_that_selects_on_its_input_alone_is_seen_to_wait_for_it(wait, is_endless):
    fed = Input(lambda _: asyncio.Future(), 0, mock.Mock(run=asyncio.create_task))
    command = [sys.executable, "-uc", f"import os; from select import *; print(); {wait}"]
    with subprocess.Popen(command, stdin=fed.theirs, stdout=PIPE) as rank:
        rank.stdout.readline()
        eventually(lambda: ") S " in Path(f"/proc/{rank.pid}/stat").read_text())
        await asyncio.sleep(0.2 * ("Thread" in wait))  # in which the other thread can begin its read
        is_awaited = await fed.is_awaited()
        fed.close()
    assert is_awaited == is_endless
