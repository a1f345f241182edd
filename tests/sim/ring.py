"""The job that model ranks run. Its answer depends on every rank, message and step."""

from collections import defaultdict

import ebbtide
from ebbtide.store.printed import read_printed


def sources(rank, blocks, step):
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


class Ring(ebbtide.Job):
    """Gives the right answer. `model` says whether model ranks run it as a Python job, or as a program."""

    def __init__(self, blocks=6, iterations=60, model="python"):
        self.blocks, self.iterations, self.model = blocks, iterations, model

    def setup(self, block):
        return {"x": 1 / (block.index + 3)}

    def step(self, block, state):
        partners = sources(block.index, self.blocks, block.iteration)
        heard = block.exchange(dict.fromkeys(partners, state["x"]))
        state["x"] = mix(state["x"], [heard[partner] for partner in partners])
        if emits(block.index, block.iteration):
            block.emit(state["x"])
        return votes_to_stop(block.index, block.iteration, self.iterations)

    def result(self, block, state):
        return state["x"]
