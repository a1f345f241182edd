"""Reads what a job has saved, in each way that a user can, and compares it with an undisturbed run.

Each function returns the names of the parts that differ, by their encoded bytes. `expected` is an `ebbtide.Outcome`.
"""

import random
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np

from ebbtide.client import Client
from ebbtide.job import values


def differences(client: Client, job: str, expected) -> list[str]:
    """Compares all that a completed job has published."""
    answer = client.answer(job)
    listed = {name: info.iterations for name, info in sorted(client.arrays(job).items())}
    pairs = {
        "digest": (answer.digest, expected.digest),
        "iterations": (answer.iterations, expected.iterations),
        "result": (client.result(job), expected.result),
        "output": (client.outputs(job), [(one.iteration, one.block, one.value) for one in expected.outputs]),
        "list of arrays": (listed, {name: sorted(series) for name, series in sorted(expected.arrays.items())}),
    }
    for name, series in expected.arrays.items():
        for at in series.keys() & listed.get(name, ()):
            pairs[f"{name} of iteration {at}"] = (client.array(job, name, at), series[at])
    return _unequal(pairs)


def differences_so_far(client: Client, job: str, expected, saved: int, draw: random.Random) -> list[str]:
    """Compares a random range of a job that may be running. It must show whole iterations, and at least `saved`."""
    start = draw.randint(-1, max(-1, saved - 1))
    asked = range(start, start + draw.randint(1, 80), draw.choice([1, 1, 2, 5]))
    outputs = client.outputs(job, asked)
    end = max([saved, *(iteration + 1 for iteration, _, _ in outputs)])
    right = [(one.iteration, one.block, one.value) for one in expected.outputs if one.iteration in asked]
    pairs = {f"output in {asked}": (outputs, [one for one in right if one[0] < end])}

    series, found = expected.arrays.get("snapshot", {}), client.arrays(job, asked).get("snapshot")
    listed = found.iterations if found else []
    end = max([saved, *(iteration + 1 for iteration in listed)])
    pairs[f"list of snapshots in {asked}"] = (listed, [at for at in sorted(series) if at in asked and at < end])
    if known := [at for at in listed if at in series]:
        at, region = draw.choice(known), np.s_[draw.randrange(12) : draw.randint(12, 24), draw.randrange(40) :]
        pairs[f"region {region} of snapshot {at}"] = (client.array(job, "snapshot", at, region), series[at][region])
        with tempfile.TemporaryDirectory() as folder:
            client.save(job, path := Path(folder, "a.npy"), array="snapshot", iterations=range(at, at + 1))
            pairs[f"file of snapshot {at}"] = (np.load(path), series[at][np.newaxis])
    return _unequal(pairs)


def differences_in_states(client: Client, job: str, states: list, blocks: list[int]) -> list[str]:
    """Compares the saved states of some blocks of a job that stands still."""
    return _unequal({f"state of block {block}": (client.state(job, block), states[block]) for block in blocks})


def published_from(expected, iteration: int):
    """What a job that starts from another's state at `iteration` must publish."""
    outputs = [one for one in expected.outputs if one.iteration >= iteration]
    arrays = {name: {at: series[at] for at in series if at >= iteration} for name, series in expected.arrays.items()}
    return replace(expected, outputs=outputs, arrays={name: series for name, series in arrays.items() if series})


def _unequal(pairs: dict[str, tuple[object, object]]) -> list[str]:
    return [name for name, (given, right) in pairs.items() if values.dumps(given) != values.dumps(right)]
