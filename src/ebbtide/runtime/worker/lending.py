"""How a large message gets from the memory of one worker to that of another.

The letter itself holds only a `peer.Large`. A receiver on the same machine reads the bytes straight from the sender's
memory, and answers with `peer.Returned`. To any other receiver they are streamed in fragments.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator

from ebbtide.job.loans import Filler, Lent, Loan, OnRead, Spans
from ebbtide.protocol import peer

FRAGMENT_BYTES = 256 << 10  # small enough to stay in the processor's cache while it is encoded and encrypted


# Fills the start of some spans from a table of spans in another worker's memory. Raises OSError if that worker is gone.
ReadMemory = Callable[[int, bytes, Spans, int], None]


def count_fragments(nbytes: int) -> int:
    return -(-nbytes // FRAGMENT_BYTES)


def fragments(iteration: int, number: int, loan: Lent) -> Iterator[peer.Fragment]:
    """Cuts the loan up, and gives it back after the last fragment."""
    pieces: list[memoryview] = []
    room = FRAGMENT_BYTES
    for view in loan.spans.views():
        while len(view) >= room:
            yield peer.Fragment(iteration, number, [*pieces, view[:room]])
            pieces, view, room = [], view[room:], FRAGMENT_BYTES
        if view:
            pieces.append(view)
            room -= len(view)
    if pieces:
        yield peer.Fragment(iteration, number, pieces)
    loan.give_back()


class Streamed(Loan):
    """A large message that comes in fragments. Those that come before the receive has started are kept."""

    def __init__(self, nbytes: int, clock: Callable[[], float]) -> None:
        self.nbytes = self.missing = nbytes
        self._clock, self._copy_s = clock, 0.0
        self._kept: list[memoryview] = []
        self._reader: tuple[Filler, OnRead] | None = None

    def add(self, pieces: list[memoryview]) -> None:
        self.missing -= sum(map(len, pieces))
        self._kept += pieces
        self._pass_on()

    def read_into(self, target: Spans, then: OnRead) -> None:
        self._reader = Filler(target), then
        self._pass_on()

    def _pass_on(self) -> None:
        if self._reader:
            (filler, then), began = self._reader, self._clock()
            for piece in self._kept:
                filler.write(piece)
            self._kept.clear()
            self._copy_s += self._clock() - began
            if not self.missing:
                then(self._copy_s)


class Borrowed(Loan):
    """A large message that lies in another worker's memory."""

    def __init__(self, reads: "Reads", seat: int, large: peer.Large) -> None:
        self._reads, self.seat, self.large, self.nbytes = reads, seat, large, large.nbytes

    def read_into(self, target: Spans, then: OnRead) -> None:
        self._reads.due.append((self, target, then))


class Reads:
    """Loans that are ready to be read. They wait until this worker's letters have left, so both ends copy at once."""

    def __init__(self, clock: Callable[[], float], on_lost: Callable[[int, str], None]) -> None:
        self.due: list[tuple[Borrowed, Spans, OnRead]] = []
        self._clock, self._on_lost = clock, on_lost

    def carry_out(self, read_memory: ReadMemory) -> dict[int, list[int]]:
        """Returns the numbers of the loans that have been read, by lender."""
        read, due = defaultdict(list), self.due[:]
        self.due.clear()
        for loan, target, then in due:
            began = self._clock()
            try:
                read_memory(loan.seat, loan.large.table, target, loan.nbytes)
            except OSError as error:  # the receive never ends, so no block sees what was half read
                self._on_lost(loan.seat, f"reading a message from its memory failed: {error}")
                continue
            read[loan.seat].append(loan.large.number)
            then(self._clock() - began)
        return read
