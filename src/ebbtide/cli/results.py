"""The result command, and how a job's values are shown and saved."""

import json
import math
import pprint
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import click

from ebbtide.cli import output
from ebbtide.cli.options import OutFile, job_argument, json_option, with_client
from ebbtide.client import Client, ClientError


def jsonable(value: Any) -> Any:
    """JSON has no arrays, complex numbers, bytes, infinities or keys other than text."""
    import numpy as np

    if isinstance(value, np.ndarray | np.generic):
        plain = value.tolist()
        return str(value) if isinstance(plain, np.generic) else jsonable(plain)
    if isinstance(value, dict):
        return {key if isinstance(key, str) else str(key): jsonable(item) for key, item in value.items()}
    if isinstance(value, list | tuple | set | frozenset):
        return [jsonable(item) for item in value]
    if isinstance(value, complex):
        return {"real": jsonable(value.real), "imag": jsonable(value.imag)}
    if isinstance(value, bytes | bytearray):
        return value.hex()
    if value is None or isinstance(value, str | int) or (isinstance(value, float) and math.isfinite(value)):
        return value
    return str(value)


def format_value(value: Any) -> str:
    import numpy as np

    with np.printoptions(legacy="1.25"):  # 0.5 rather than np.float64(0.5)
        return output.plain(value if isinstance(value, str) else pprint.pformat(value, width=100, sort_dicts=False))


def _columns(name: str, value: Any) -> Iterator[tuple[str, Any]]:
    """A dict gives an array for each key, and so does a list of like dicts. Nested keys are joined with dots."""
    rows = value if isinstance(value, list) else []
    if rows and all(isinstance(row, dict) and row.keys() == rows[0].keys() for row in rows):
        value = {key: [row[key] for row in rows] for key in rows[0]}
    if isinstance(value, dict):
        for key, part in value.items():
            yield from _columns(f"{name}.{key}" if name else str(key), part)
    else:
        yield name or "result", value


def _save(value: Any, path: Path) -> None:
    import numpy as np

    if path.suffix == ".json":
        path.write_text(json.dumps(jsonable(value)) + "\n")
        return
    parts = list(_columns("", value))
    if path.suffix == ".npy" and [name for name, _ in parts] != ["result"]:
        raise ClientError("this value has several parts; save it as .npz or .json")
    try:
        arrays: dict[str, Any] = {name: np.asarray(part) for name, part in parts}
        fits = len(arrays) == len(parts) and not any(array.dtype.hasobject for array in arrays.values())
    except ValueError:
        fits = False
    if not fits:
        raise ClientError("this value is not made of plain arrays; save it as .json")
    if path.suffix == ".npy":
        np.save(path, arrays["result"])
    else:
        np.savez(path, **arrays)


@click.command()
@job_argument
@click.option("--block", type=click.IntRange(min=0), help="The final state of this block, instead.")
@click.option("--outputs", is_flag=True, help="What the job has emitted up to its last saved iteration, instead.")
@click.option("--digest", is_flag=True, help="The checksum of the final state, instead: equal bits give equal digests.")
@click.option("--save", type=OutFile(), help="Write it to a .npy, .npz or .json file.")
@json_option
@with_client
def result(
    client: Client, job: str, block: int | None, outputs: bool, digest: bool, save: Path | None, as_json: bool
) -> None:
    """Print or save the result of a completed job."""
    if (block is not None) + outputs + digest > 1:
        raise click.UsageError("give only one of --block, --outputs and --digest")
    if save and save.suffix not in (".npy", ".npz", ".json"):
        raise click.UsageError("--save takes a name that ends in .npy, .npz or .json")
    value: Any
    if digest:
        value = client.answer(job).digest
    elif outputs:
        value = [{"iteration": step, "block": index, "value": item} for step, index, item in client.outputs(job)]
    else:
        value = client.result(job) if block is None else client.state(job, block)
    if save:
        _save(value, save)
        output.remark(f"Wrote {save}")
    elif as_json:
        click.echo(json.dumps(jsonable(value)))
    else:
        click.echo(format_value(value))
