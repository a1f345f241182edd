"""The job that model ranks run. Its answer depends on every rank, message and step."""

import functools
from collections import defaultdict
from typing import NamedTuple

import ebbtide
from ebbtide.job import values
from ebbtide.store.printed import read_printed


def sources(rank, blocks, step, chatty=False):
    """In three steps of four, the ranks of a `chatty` job all hear from each other, as in a collective."""
    if chatty and step % 4:
        return [other for other in range(blocks) if other != rank]
    hop = 1 + step % 3
    return sorted({(rank + side) % blocks for side in (-hop, hop)})


def mix(x, heard):
    return (x * 3.7 + sum(heard)) % 1


def emits(rank, step):
    return step % 5 == rank % 5


def votes_to_stop(rank, step, iterations):
    """Ranks do so at different times, so that whole workers do while the job goes on."""
    return step >= iterations - 1 - rank


def expected_printout(outputs):
    """By rank. Model ranks print whatever `Ring` emits."""
    lines = defaultdict(bytes)
    for _, rank, value in outputs:
        lines[rank] += b"%r\n" % value
    return lines


def stored_printout(checkpoints, ref):
    lines = defaultdict(bytes)
    for printout in read_printed(checkpoints, checkpoints.manifest(ref).printed):
        assert printout.offset == len(lines[printout.rank]), "readers would see a gap or a repeat"
        lines[printout.rank] += printout.data
    return lines


def state_of(x, padding=0):
    return {"x": x, "padding": bytes(padding)}


class Answer(NamedTuple):
    result: float
    outputs: list[tuple[int, int, float]]  # each with its step and rank
    digest: str


@functools.cache
def reference(blocks, iterations, model=None, padding=0, chatty=False):
    """What `Ring` gives, with no runtime at all. A test holds it against `ebbtide.run`."""
    xs, outputs = [1 / (rank + 3) for rank in range(blocks)], []
    for step in range(iterations):
        xs = [mix(x, [xs[other] for other in sources(rank, blocks, step, chatty)]) for rank, x in enumerate(xs)]
        outputs += [(step, rank, x) for rank, x in enumerate(xs) if emits(rank, step)]
    return Answer(xs[0], outputs, values.digest(values.checksum(values.dump_state(state_of(x, padding))) for x in xs))


class Ring(ebbtide.Job):
    """`model` says how model ranks run it: as "python", "state only" or "program". Each step takes one `step_s`."""

    def __init__(self, blocks=12, iterations=60, model="python", padding=0, chatty=False, step_s=0.05):
        self.blocks, self.iterations, self.model = blocks, iterations, model
        self.padding, self.chatty, self.step_s = padding, chatty, step_s

    def answer(self):
        return reference(self.blocks, self.iterations, None, self.padding, self.chatty)

    def setup(self, block):
        return state_of(1 / (block.index + 3), self.padding)

    def step(self, block, state):
        partners = sources(block.index, self.blocks, block.iteration, self.chatty)
        heard = block.exchange(dict.fromkeys(partners, state["x"]))
        state["x"] = mix(state["x"], [heard[partner] for partner in partners])
        if emits(block.index, block.iteration):
            block.emit(state["x"])
        return votes_to_stop(block.index, block.iteration, self.iterations)

    def result(self, block, state):
        return state["x"]
