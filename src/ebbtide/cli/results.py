"""The result command, and how a job's values are shown and saved."""

import json
import math
import os
import pprint
from collections.abc import Callable, Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import click

from ebbtide.base import userfiles
from ebbtide.base.text import some_of
from ebbtide.cli import output
from ebbtide.cli.options import OutFile, job_argument, json_option, with_client
from ebbtide.client import Client
from ebbtide.client.errors import ClashError, ClientError, DamagedDataError, UnreachableError
from ebbtide.client.selections import ArrayInfo, Iterations

PRINTED_BYTES = 64 << 20  # a larger result is fetched only when it is asked for
NAMED_FILES = 20


def jsonable(value: Any) -> Any:
    """JSON has no arrays, complex numbers, bytes, infinities or keys other than text."""
    if value is None or isinstance(value, str | int) or (isinstance(value, float) and math.isfinite(value)):
        return value
    import numpy as np

    from ebbtide.job import numerics

    if isinstance(value, np.ndarray | np.generic):
        if value.dtype.names or (value.ndim and value.dtype.kind in "mM"):
            return [*map(jsonable, np.asarray(value)[()])]
        plain = value.tolist()  # which leaves a long double as it is, and gives some times without their unit
        unitless = value.dtype.kind in "mM" and isinstance(plain, int)
        return str(value) if unitless or isinstance(plain, np.generic) else jsonable(plain)
    if isinstance(value, dict):
        if len(table := {str(key): jsonable(item) for key, item in value.items()}) < len(value):
            raise ClientError(f"JSON cannot tell all these keys apart: {list(value)!r:.200}")
        return table
    if isinstance(value, list | tuple):
        return [jsonable(item) for item in value]
    if isinstance(value, complex):
        return {"real": jsonable(value.real), "imag": jsonable(value.imag)}
    if isinstance(value, bytes | bytearray):
        return value.hex()
    if numerics.is_sparse(value):
        return jsonable({"format": value.format, "shape": value.shape, **numerics.sparse_fields(value)})
    if numerics.is_generator(value):
        return jsonable(numerics.generator_fields(value))
    return jsonable(vars(value)) if isinstance(value, SimpleNamespace) else str(value)


def format_value(value: Any) -> str:
    import numpy as np

    with np.printoptions(legacy="1.25"):  # 0.5 rather than np.float64(0.5)
        return output.plain(value if isinstance(value, str) else pprint.pformat(value, width=100, sort_dicts=False))


def show_short_result(client: Client, job: str, most_lines: int) -> None:
    """Prints the result of a job that has just completed, unless it would scroll the job's log away."""
    small = client.result_size(job) <= PRINTED_BYTES
    value = client.result(job) if small else None
    if small and value is None:
        _remark_on_arrays(client, job)
    elif small and (text := format_value(value)).count("\n") < most_lines:
        click.echo(text)
    else:
        output.remark(f"Its result is long. Print it with `ebbtide result {job}`, or keep it with --save FILE.")


def remark_on_files(client: Client, job: str) -> None:
    try:
        if names := list(client.with_patience(0).files(job)):
            output.remark(f"It wrote {_some(names)}. Fetch that with `ebbtide result {job} --files FOLDER`.")
    except ClientError as error:  # which must not change the command's exit status
        output.remark(f"Any files that it wrote cannot be listed: {error}")


def _some(names: Sequence[object]) -> str:
    return output.one_line(some_of([str(name) for name in names], NAMED_FILES))


def _remark_on_arrays(client: Client, job: str) -> None:
    if names := list(client.arrays(job, client.job(job).iteration)):
        output.remark(f"Its blocks wrote {', '.join(names)}. Fetch that with `ebbtide result {job} --save FILE`.")


def _iterations(ctx: click.Context, param: click.Parameter, text: str | None) -> Iterations:
    if text is None:
        return None
    try:
        numbers = [int(part) if part.strip() else None for part in text.split(":")]
        return slice(*numbers) if len(numbers) > 1 else int(text)
    except (TypeError, ValueError):
        raise click.BadParameter(f"write N, or FIRST:END[:STEP] as in Python, not {text!r}", ctx, param) from None


def _fetch_arrays(client: Client, job: str, name: str, iterations: Iterations) -> Any:
    if isinstance(iterations, range | slice):
        series = _fetch_listed(client, job, iterations, lambda each, number: number if each == name else None)
        if not series:
            there = ", ".join(client.arrays(job, iterations)) or "none"
            raise ClientError(f"job {job} has saved no array called {name} in those iterations. They have: {there}")
        return series
    return client.array(job, name, iterations)


def _fetch_listed(
    client: Client, job: str, iterations: Iterations, key_of: Callable[[str, int], Any]
) -> dict[Any, Any]:
    """The arrays to whose name and iteration `key_of` gives a key. After damage, the error holds the rest of them."""
    losses: dict[str, None] = {}

    def intact(call: Callable[..., Any], *arguments: Any) -> Any:
        try:
            return call(job, *arguments)
        except DamagedDataError as error:
            losses.update(dict.fromkeys(error.losses))
            return error.intact

    fetched = {
        key: array
        for name, info in (intact(client.arrays, iterations) or {}).items()
        for number in info.iterations
        if (key := key_of(name, number)) is not None and (array := intact(client.array, name, number)) is not None
    }
    if losses:
        raise DamagedDataError(list(losses), fetched or None)
    return fetched


def _as_rows(outputs: Any) -> list[dict[str, Any]]:
    return [{"iteration": step, "block": index, "value": item} for step, index, item in outputs]


def _show(value: Any, save: Path | None, as_json: bool) -> None:
    if save:
        userfiles.write_bytes(save, f"{json.dumps(jsonable(value))}\n".encode())
    else:
        click.echo(json.dumps(jsonable(value)) if as_json else format_value(value))


def _list_arrays(arrays: dict[str, ArrayInfo]) -> None:
    for name, (shape, dtype, numbers) in arrays.items():
        when = (
            f"{len(numbers)} iterations from {numbers[0]} to {numbers[-1]}"
            if numbers[1:]
            else f"iteration {numbers[0]}"
        )
        click.echo(f"{name}: {dtype}, shape {shape}, in {when}")


@click.command()
@job_argument
@click.option("--block", type=click.IntRange(min=0), help="The last saved state of this block, instead.")
@click.option("--outputs", is_flag=True, help="What the job has emitted up to its last saved iteration, instead.")
@click.option(
    "--array", metavar="NAME", help="An array that the blocks wrote, instead; by default the last of its name."
)
@click.option("--arrays", is_flag=True, help="A list of the arrays that the blocks wrote, instead.")
@click.option("--digest", is_flag=True, help="The checksum of the final state, instead: equal bits give equal digests.")
@click.option(
    "--iterations",
    metavar="FIRST:END[:STEP]",
    callback=_iterations,
    help="Only these iterations' outputs or arrays, from FIRST to before END; or one iteration.",
)
@click.option("--save", type=OutFile(), help="Write it to a .npy, .npz, .h5 or .json file.")
@click.option(
    "--files",
    "folder",
    type=click.Path(file_okay=False, writable=True, path_type=Path),
    metavar="FOLDER",
    help="Fetch the files that the job wrote in its working directory into this folder, instead.",
)
@json_option
@with_client
def result(
    client: Client,
    job: str,
    block: int | None,
    outputs: bool,
    array: str | None,
    arrays: bool,
    digest: bool,
    iterations: Iterations,
    save: Path | None,
    folder: Path | None,
    as_json: bool,
) -> None:
    """Print or save a completed job's result, or what any job has saved so far.

    With a pattern such as 'case-*', it prints each job's result or digest, or fetches each job's files. Those go to
    the job's own directory if that lies in FOLDER, and otherwise to FOLDER/NAME.
    """
    from ebbtide.client import files

    if (block is not None) + outputs + (array is not None) + arrays + digest + (folder is not None) > 1:
        raise click.UsageError("give only one of --block, --outputs, --array, --arrays, --digest and --files")
    if folder and save:
        raise click.UsageError("give --files or --save, not both")
    if iterations is not None and not (outputs or arrays or array is not None):
        raise click.UsageError("--iterations goes with --outputs, --array or --arrays")
    if save and save.suffix not in (*files.SUFFIXES, ".json"):
        raise click.UsageError("--save takes a name that ends in .npy, .npz, .h5, .hdf5 or .json")
    if (chosen := client.select(job)) != [job]:
        if block is not None or outputs or array is not None or arrays or (save and save.suffix != ".json"):
            raise click.UsageError("a pattern goes only with --files, --digest, --json and --save FILE.json")
        return (
            _fetch_all(client, chosen, folder, as_json) if folder else _show_all(client, chosen, digest, save, as_json)
        )
    job = client.job(job).id  # its name may pass to another job between two requests
    if folder:
        missed, paths = _fetch(client, job, folder)
        output.remark(f"Wrote {_some(paths)}" if paths else f"Job {job} has stored no files.")
        if as_json:
            output.print_json(list(map(str, paths)))
        if missed:
            output.remark("\n".join(f"Warning: {sentence}" for sentence in missed))
            raise SystemExit(os.EX_IOERR)
        return
    to_arrays = save is not None and save.suffix != ".json"
    try:
        if save and to_arrays and (digest or arrays):
            files.save(client.digest(job) if digest else _described(client.arrays(job, iterations)), save)
        elif save and to_arrays:
            client.save(job, save, array=array, outputs=outputs, block=block, iterations=iterations)
        elif digest:
            _show(client.digest(job), save, as_json)
        elif arrays and not (save or as_json):
            _list_arrays(client.arrays(job, iterations))
        elif arrays:
            _show(_described(client.arrays(job, iterations)), save, as_json)
        elif array is not None:
            _show(_fetch_arrays(client, job, array, iterations), save, as_json)
        elif outputs:
            _show(_as_rows(client.outputs(job, iterations)), save, as_json)
        elif block is not None:
            _show(client.state(job, block), save, as_json)
        else:
            if (value := client.result(job)) is None and save:
                value = _fetch_listed(client, job, client.job(job).iteration, lambda name, _: name) or None
            _show(value, save, as_json)
            if value is None:
                _remark_on_arrays(client, job)
            remark_on_files(client, job)
    except DamagedDataError as error:
        if to_arrays and error.intact:
            output.remark(f"Wrote all that is intact to {save}")
        elif error.intact is not None:
            if save:
                error.refuse_to_replace(save)
            _show(_as_rows(error.intact) if outputs else error.intact, save, as_json)
        raise
    if save:
        output.remark(f"Wrote {save}")


def _fetch(client: Client, job: str, folder: Path) -> tuple[list[str], list[Path]]:
    """Returns why the files may be wrong, in sentences, and their paths."""
    missed = client.missed_files(job)
    try:
        return missed, client.save_files(job, folder)
    except ClashError as error:
        return missed + error.clashes, error.paths


def _fetch_all(client: Client, jobs: list[str], folder: Path, as_json: bool) -> None:
    """One job's failure does not keep the others' files away."""
    fetched, status = dict[str, list[str]](), 0
    for job, place in client.fetch_folders(*jobs, folder=folder):
        title = f"{job.id} ({job.name})" + f", which is {job.state}" * (job.state != "completed")
        try:
            missed, paths = _fetch(client, job.id, place)
        except UnreachableError:
            raise
        except (ClientError, OSError) as error:
            output.remark(output.one_line(f"{title}: {error}"))
            status = 1
            continue
        fetched[job.name] = list(map(str, paths))
        output.remark(output.one_line(f"{title}: {output.count(len(paths), 'file')} in {place}"))
        for sentence in missed:
            output.remark(f"Warning: {sentence}")
            status = status or os.EX_IOERR
    if as_json:
        output.print_json(fetched)
    if status:
        raise SystemExit(status)


def _show_all(client: Client, jobs: list[str], digest: bool, save: Path | None, as_json: bool) -> None:
    """By the jobs' names. A table with a gap could pass for a whole one, so each must have its result."""
    _show({client.job(job).name: client.digest(job) if digest else client.result(job) for job in jobs}, save, as_json)
    if save:
        output.remark(f"Wrote {save}")


def _described(arrays: dict[str, ArrayInfo]) -> dict[str, dict[str, Any]]:
    return {name: info._asdict() for name, info in arrays.items()}
