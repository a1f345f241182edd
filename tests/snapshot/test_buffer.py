import ctypes
import threading

from ebbtide.snapshot.buffer import Buffer


def test_a_copy_that_overtakes_the_preparing_of_its_buffer_keeps_its_bytes(monkeypatch):
    buffer, memset, copied = Buffer(), ctypes.memset, []

    def copy():
        copied.append(pages := buffer.reserve(4))
        pages[:] = b"rank"

    def slow_memset(*arguments):
        monkeypatch.undo()
        copying.start()
        copying.join(0.2)  # it can end this soon only if it does not wait for the preparing
        memset(*arguments)

    copying = threading.Thread(target=copy)
    monkeypatch.setattr(ctypes, "memset", slow_memset)
    buffer.reserve(4096)
    copying.join()
    assert copied == [b"rank"]
