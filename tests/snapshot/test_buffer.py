import asyncio
import threading
import weakref

from msgspec.structs import replace

from ebbtide.base.memory import fresh_bytes
from ebbtide.snapshot.buffer import Buffer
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
