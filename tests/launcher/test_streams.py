"""A rank that prints word by word does not wake its worker for each, and one that prints much is never kept waiting."""

import asyncio
import os

from ebbtide.launcher import streams


def reads_of(pieces):
    """How many reads bring the pieces, if the loop has a turn after each."""

    async def run():
        got = []
        output = streams.Output(got.append)
        for piece in pieces:
            os.write(output.theirs, piece)
            for _ in range(3):
                await asyncio.sleep(0)
        output.flush()
        output.close()
        assert b"".join(got) == b"".join(pieces)
        return len(got)

    return asyncio.run(run())


def test_short_lines_are_read_together(monkeypatch):
    monkeypatch.setattr(streams, "READ_GAP_S", 1000)
    assert reads_of([b"%d\n" % number for number in range(100)]) == 3


def test_a_stream_that_could_fill_its_pipe_is_read_at_once(monkeypatch):
    monkeypatch.setattr(streams, "READ_GAP_S", 1000)
    monkeypatch.setattr(streams, "MUCH_FOR_S", 1000)
    assert reads_of([bytes(streams.MUCH_BYTES) + b"\n", *[b"short\n"] * 10]) == 11


def test_a_resting_stream_is_read_again_unless_it_is_throttled():
    async def run():
        lines = asyncio.Queue()
        output = streams.Output(lines.put_nowait)
        for number in range(3):
            os.write(output.theirs, b"%d\n" % number)
            assert await lines.get() == b"%d\n" % number
        output.throttle(True)
        os.write(output.theirs, b"last\n")
        await asyncio.sleep(3 * streams.READ_GAP_S)
        assert lines.empty()
        output.throttle(False)
        assert await lines.get() == b"last\n"
        output.close()

    asyncio.run(run())
