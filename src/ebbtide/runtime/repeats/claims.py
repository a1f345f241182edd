"""Lets only a few workers of a wide job make the same kind of repeat.

Workers with the same residue run the same code on it, so a few of them can stand for all. A worker whose residue is
unlike the others', as when only one block keeps a counter, makes a claim of its own kind, which is always granted. The
repeats that a move or a restore requires are never claimed, but looking into a difference that they show is.
"""

from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress

from ebbtide.protocol.peer import Claim, ClaimAnswer

WIDE_WORKERS = 8  # in a job with no more than this, every worker repeats without asking
GRANTS = 4  # for each kind
ANSWER_S = 10.0  # an answer can be lost while the coordinator moves, so after this long the worker goes ahead


class Claims:
    """The coordinator's side: the first few claims of each kind are granted."""

    def __init__(self) -> None:
        self._counts: Counter[str] = Counter()

    def answer(self, claim: Claim) -> ClaimAnswer:
        self._counts[claim.kind] += 1
        return ClaimAnswer(claim.number, self._counts[claim.kind] <= GRANTS)


class Claimant:
    """A worker's side. `send` takes a claim to the coordinator, and may be called from any thread."""

    def __init__(self, seat: int, send: Callable[[Claim], object]) -> None:
        self._seat, self._send = seat, send
        self._waiting: dict[int, Future[bool]] = {}

    def ask(self, number: int, kind: str) -> bool:
        """Waits for the answer, on the thread of the examination with this number."""
        answer = self._waiting[number] = Future()
        self._send(Claim(self._seat, number, kind))
        with suppress(TimeoutError):
            return answer.result(ANSWER_S)
        return True

    def hear(self, answer: ClaimAnswer) -> None:
        self._waiting.pop(answer.number).set_result(answer.granted)
