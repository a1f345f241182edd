"""What `ebbtide.run` returns."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from numpy.typing import NDArray

from ebbtide.job import values
from ebbtide.job.output import Emitted, Placement
from ebbtide.job.tiles import ReadBytes, TiledArray, bytes_reader, whole


class Output(NamedTuple):
    """One value that a block has emitted."""

    iteration: int
    block: int
    value: Any


@dataclass(frozen=True)
class Outcome:
    """All that `ebbtide.run` has computed."""

    result: Any
    iterations: int
    outputs: list[Output]  # by iteration, then block, then the order emitted
    states: list[Any]  # by block, as they were after the last iteration
    digest: str  # of those states; a run on a cluster reports the same one
    # From `Block.write`, by name and iteration.
    arrays: dict[str, dict[int, NDArray[Any]]] = field(default_factory=dict)


def decode_outputs(emitted: Iterable[Emitted]) -> list[Output]:
    ordered = sorted(emitted, key=lambda item: (item.iteration, item.block))
    return [Output(item.iteration, item.block, values.loads(item.value)) for item in ordered if item.part is None]


def assemble_arrays(emitted: Iterable[Emitted]) -> dict[str, dict[int, NDArray[Any]]]:
    """The arrays that blocks have written in parts: by name, and then by iteration."""
    parts: dict[tuple[str, int], list[tuple[Placement, ReadBytes, int]]] = {}
    for item in sorted(emitted, key=lambda item: (item.iteration, item.block)):
        if item.part:
            part = item.part, bytes_reader(item.value), len(item.value)
            parts.setdefault((item.part.name, item.iteration), []).append(part)
    arrays: dict[str, dict[int, NDArray[Any]]] = {}
    for (name, iteration), its_parts in parts.items():
        array = TiledArray.from_parts(iteration, its_parts)
        arrays.setdefault(name, {})[iteration] = array.read(whole(array.shape))
    return arrays


def decode_outcome(
    result: values.Buffer, iterations: int, emitted: list[Emitted], states: Sequence[values.Buffer]
) -> Outcome:
    digest = values.digest(values.checksum([state]) for state in states)
    decoded = [values.loads(state) for state in states]
    return Outcome(values.loads(result), iterations, decode_outputs(emitted), decoded, digest, assemble_arrays(emitted))
