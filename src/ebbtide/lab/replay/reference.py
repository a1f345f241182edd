"""Reads a replayed job's parameters as JSON, computes its answer in this one process, and prints it.

It uses none of the runtime that the answer is to judge.
"""

import json
import os
import sys
from typing import Any

import msgspec

from ebbtide.lab.workload import synthetic
from ebbtide.lab.workload.format import Job


def reference_answer(job: dict[str, Any], seed: int, ranks: int) -> str:
    spec = msgspec.convert(job, Job)
    whole = synthetic.Group(synthetic.partners_of(spec, seed), 0, 1)
    states = [synthetic.first_state(spec, seed, block) for block in whole.blocks]
    by_rank = [[states[block] for block in synthetic.span(rank, ranks, spec.blocks)] for rank in range(ranks)]
    for iteration in range(spec.iterations):
        for _ in range(synthetic.EXCHANGES[spec.kind] or 1):
            whole.mix(states, arrived=())
        synthetic.end_iteration(states, synthetic.sum_in_pairs(list(map(synthetic.summand, by_rank))), iteration)
    return synthetic.answer([synthetic.digest(states)])


if __name__ == "__main__":
    os.nice(19)  # it runs beside a replay, whose timings matter
    print(reference_answer(**json.load(sys.stdin)))
