"""Ranks that run whatever Python a test tells them, one line at a time."""

import ast
import sys
from typing import Any

from tests.fabric.harness import Ranks

_PUPPET = """
import ctypes, os, sys, time
from mpi4py import MPI
world, library = MPI.COMM_WORLD, ctypes.CDLL(None)
def work(seconds): library.ebbtide_add_work(ctypes.c_int64(int(seconds * 1e9)))
def compute(seconds):
    end = time.thread_time() + seconds
    while time.thread_time() < end: pass
for line in iter(input, "end"):
    print(repr(eval(line)), flush=True)
"""


class Puppets(Ranks):
    """They start detached, and through `MPI_Init`."""

    def __init__(self, count: int, environment: dict[str, str] | None = None) -> None:
        super().__init__([sys.executable, "-c", _PUPPET], count, environment)
        self._answers_taken = [0] * count
        self.place([0] * count)
        self.tell_all("None")
        self.answers()
        self.drain()

    def has_answer(self, rank: int) -> bool:
        return self.output[rank].count("\n") > self._answers_taken[rank]

    def answer(self, rank: int) -> Any:
        """The value of the oldest line whose value has not been taken."""
        self.wait_until(lambda: self.has_answer(rank))
        self._answers_taken[rank] += 1
        return ast.literal_eval(self.output[rank].splitlines()[self._answers_taken[rank] - 1])

    def ask(self, rank: int, expression: str) -> Any:
        self.tell(rank, expression)
        return self.answer(rank)

    def tell_all(self, expression: str) -> None:
        for rank in range(self.count):
            self.tell(rank, expression)

    def answers(self) -> list[Any]:
        return [self.answer(rank) for rank in range(self.count)]

    def deliver(self, source: int, destination: int, value: object) -> Any:
        self.tell(source, f"world.send({value!r}, {destination})")
        received = self.ask(destination, f"world.recv(source={source})")
        self.answer(source)
        return received

    def end(self) -> None:
        self.tell_all("end")
        self.finish()
