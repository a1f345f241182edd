import threading

from ebbtide.base.memory import fresh_bytes
from ebbtide.snapshot.buffer import Buffer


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
