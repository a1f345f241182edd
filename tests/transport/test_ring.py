"""Rings, and reads of another process's memory, between real processes."""

import os
import random
import signal
import subprocess
import sys

import numpy as np
import pytest

from ebbtide.job.engine.rendezvous import Spans
from ebbtide.transport import ring
from ebbtide.transport.remote_memory import RemoteMemory

WRITER = """
import os, random, sys
import numpy as np
from ebbtide.transport import remote_memory, ring

remote_memory.allow_siblings()
writer, numbers, chance = ring.RingWriter(), np.arange(1 << 16), random.Random(0)
print(writer.descriptor, writer.name, numbers.ctypes.data, flush=True)
while True:
    message = chance.randbytes(chance.choice([1, 50, 3000, 200_000]))
    while not writer.put(message):
        os.sched_yield()
"""


@pytest.fixture
def writer():
    with subprocess.Popen([sys.executable, "-c", WRITER], stdout=subprocess.PIPE, text=True) as process:
        descriptor, process.name, address = process.stdout.readline().split()
        process.descriptor, process.address = int(descriptor), int(address)
        yield process
        process.kill()


@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP])
def test_messages_arrive_whole_and_in_order_even_from_a_writer_that_is_struck_while_it_writes(writer, blow):
    reader, chance, taken = ring.RingReader(writer.pid, writer.descriptor, writer.name), random.Random(0), 0

    def take():
        count, data = reader.take() if reader.words[0] != reader.seen else (0, b"")
        assert data == b"".join(chance.randbytes(chance.choice([1, 50, 3000, 200_000])) for _ in range(count))
        return count

    while taken < 2000:
        taken += take()
    writer.send_signal(blow)
    os.waitid(os.P_PID, writer.pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
    take()
    assert take() == 0


def test_a_file_that_is_not_the_offered_ring_is_not_opened(writer):
    for descriptor, name in ((writer.descriptor, "ebbtide-ring-other"), (1, writer.name), (999, writer.name)):
        with pytest.raises(FileNotFoundError):
            ring.RingReader(writer.pid, descriptor, name)


def test_a_ring_uses_the_front_of_its_memory_again_and_leaves_nothing_open():
    before = os.listdir("/proc/self/fd")
    writer = ring.RingWriter()
    reader = ring.RingReader(os.getpid(), writer.descriptor, writer.name)
    for number in range(10_000):
        assert writer.put(b"%1000d" % number) and reader.take() == (1, b"%1000d" % number)
    assert os.fstat(writer.descriptor).st_blocks * 512 <= 2 << 20  # one page, though it may be a huge one
    del writer, reader
    assert len(os.listdir("/proc/self/fd")) <= len(before)


def test_a_sleeping_reader_is_woken_once_for_each_sleep():
    writer = ring.RingWriter()
    reader = ring.RingReader(os.getpid(), writer.descriptor, writer.name)
    for number, wakes in ((0, False), (1, True), (1, False), (0, False), (2, True)):
        reader.set_asleep(number)
        assert writer.must_wake() == wakes


def test_memory_is_read_in_more_stretches_than_the_kernel_takes_at_once_and_never_from_a_dead_process(writer):
    memory, got = RemoteMemory(writer.pid), np.zeros((3000, 7), np.int64)
    source = np.array([(writer.address + 8 * 20 * row, 8 * 3) for row in range(3000)], np.uint64)
    memory.read(source, Spans([row[:5].data.cast("B") for row in got]).table(), 3000 * 3 * 8)
    assert (got[:1800, :5].ravel() == np.arange(60_000).reshape(3000, 20)[:, :3].ravel()).all()
    assert not got[1800:].any() and not got[:, 5:].any()
    writer.kill()
    writer.wait()
    with pytest.raises(ProcessLookupError):
        memory.read(source[:1], Spans([bytearray(24)]).table(), 24)
