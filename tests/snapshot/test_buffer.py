import asyncio
import signal
import sys
import threading
import weakref
from functools import partial

from msgspec.structs import replace

from ebbtide.base.memory import fresh_bytes
from ebbtide.snapshot.buffer import Buffer
from ebbtide.snapshot.head import locate
from tests.snapshot.rig import Run


def test_a_copy_that_overtakes_the_preparing_of_its_buffer_keeps_its_bytes(monkeypatch):
    buffer, copied = Buffer(), []

    def copy():
        copied.append(pages := buffer.reserve(4))
        pages[:] = b"rank"

    def slow_fresh_bytes(size):
        monkeypatch.undo()
        copying.start()
        copying.join(0.2)  # it can end this soon only if it does not wait for the preparing
        return fresh_bytes(size)

    copying = threading.Thread(target=copy)
    monkeypatch.setattr("ebbtide.snapshot.buffer.fresh_bytes", slow_fresh_bytes)
    buffer.reserve(4096)
    copying.join()
    assert copied == [b"rank"] == [buffer.reserve(4)]


def test_a_restored_rank_does_not_keep_its_image_in_memory():
    async def is_freed():
        async with Run("/bin/sh", "-c", "echo ready; exec sleep 1000") as run:
            await run.until_printed()
            image, files, output = await run.save()
            image = replace(image, pages=memoryview(bytearray(image.pages)))
            pages = weakref.ref(image.pages)
            await run.restore(image, files, output)
            del image
            return pages() is None

    assert asyncio.run(is_freed())


JOINS_A_WATCHED_MAPPING = """
import ctypes, signal
libc = ctypes.CDLL(None)
libc.syscall.argtypes = [ctypes.c_long] * 7
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
at, size = 1 << 40, 1 << 16
libc.syscall(9, at, size, 3, 0x32, -1, 0), libc.syscall(9, 2 * at, size, 3, 0x32, -1, 0)
ctypes.memset(at, 1, size)
print("ready", flush=True)
signal.sigwait([signal.SIGUSR1])
libc.syscall(25, 2 * at, size, size, 3, at + size, 0)
ctypes.memset(at, 2, size)
print("written", flush=True)
signal.pause()
"""


async def test_a_copy_has_the_writes_to_a_mapping_that_mremap_has_joined_to_another():
    async with Run(sys.executable, "-c", JOINS_A_WATCHED_MAPPING) as run:
        run.copy = partial(run.rank.copy, Buffer())
        await run.until_printed()
        await run.checkpoint()
        run.rank.signal(signal.SIGUSR1)
        await run.until_printed(b"written")
        image, *_ = await run.save()
        parts = (image.pages[at : at + size] for at, size in locate(image.head, [(1 << 40, 1 << 16)]))
        assert set(b"".join(parts)) == {2}
