"""Options that several commands share."""

import ast
import functools
import io
import json
import math
import os
import re
import tokenize
from collections.abc import Callable
from pathlib import Path
from typing import Any, get_args

import click

from ebbtide.client import Client, UnreachableError
from ebbtide.client.access import CLUSTER_VARIABLE, find_cluster
from ebbtide.client.calls import PATIENCE_S
from ebbtide.job.spec import MAX_PRIORITY, Folders

Command = Callable[..., None]

SECONDS_IN = {"": 1, "s": 1, "m": 60, "h": 3600, "d": 86400}
WORKERS = click.IntRange(min=1)
IN_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)


def _check_cluster_file(_: click.Context, __: click.Parameter, place: Path | None) -> Path | None:
    """Commands check the whole cluster file. The client checks only what could send it to the wrong cluster."""
    if (chosen := Path(place or os.environ.get(CLUSTER_VARIABLE, ""))).suffix == ".toml":
        from ebbtide.cluster.config import load_config

        load_config(chosen)
    return place


cluster_option = click.option(
    "-C",
    "--cluster",
    "place",
    type=click.Path(path_type=Path),
    callback=_check_cluster_file,
    help=f"The cluster's directory, TOML file or client file. [default: ${CLUSTER_VARIABLE}, or the nearest .ebbtide]",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON, for scripts.")
replicated_option = click.option(
    "--replicated", is_flag=True, help="Use three etcd members, three Garage nodes and three controllers."
)
job_argument = click.argument("job")


class Number(click.FloatRange):
    """A finite float in a range. `click.FloatRange` lets nan through, since every comparison with nan is false."""

    name = "number"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> float:
        number: float = super().convert(value, param, ctx)
        if not math.isfinite(number):
            self.fail(f"{value} is not a finite number.", param, ctx)
        return number


POSITIVE = Number(min=0, min_open=True)


class OutFile(click.Path):
    """A file to write. It is checked at once, so that a long run does not end with nowhere to write."""

    def __init__(self) -> None:
        super().__init__(dir_okay=False, writable=True, path_type=Path)

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        path = super().convert(value, param, ctx)
        assert isinstance(path, Path)
        path.parent.mkdir(parents=True, exist_ok=True)
        return path


def with_client(command: Command) -> Command:
    """Adds --cluster, and passes a connected client as the first argument."""

    @cluster_option
    @functools.wraps(command)
    def connected(place: Path | None, **arguments: Any) -> None:
        from ebbtide.cluster.services import all_stopped

        directory = find_cluster(place)
        # A failover is worth waiting for. A cluster whose every controller is known to be stopped is not.
        stopped = all_stopped(directory, "controller")
        with Client.connect(directory, patience_s=0 if stopped else PATIENCE_S) as client:
            try:
                command(client, **arguments)
            except UnreachableError:
                if stopped:
                    raise UnreachableError(f"the cluster at {directory} is down; start it with `ebbtide up`") from None
                raise
            for warning in client.warnings():
                click.echo(f"Warning: {warning}", err=True)

    return connected


def parse_key_values(ctx: click.Context, param: click.Parameter, pairs: tuple[str, ...]) -> dict[str, Any]:
    """Reads repeated KEY=VALUE options."""
    values = {}
    for pair in pairs:
        key, equals, text = pair.partition("=")
        if not equals or not key.strip():
            raise click.BadParameter(f"write {pair!r} as KEY=VALUE", ctx, param)
        try:
            values[key.strip()] = _literal(text)
        except (TypeError, OverflowError, RecursionError, MemoryError) as error:  # the last two if it nests too deeply
            raise click.BadParameter(f"the value of {key.strip()} cannot be read: {error!r}", ctx, param) from None
    return values


def _literal(text: str) -> Any:
    """Both `false` and `False` must be false: left as text, either would count as true."""
    for read in (json.loads, _python_literal):
        try:
            return read(text)
        except (ValueError, SyntaxError):
            continue
    return text


def _python_literal(text: str) -> Any:
    """Python would read `3#b` as 3 and a comment."""
    value = ast.literal_eval(text)
    if any(token.type == tokenize.COMMENT for token in tokenize.generate_tokens(io.StringIO(text).readline)):
        raise ValueError(text)
    return value


params_option = click.option(
    "-p",
    "--param",
    "params",
    multiple=True,
    metavar="KEY=VALUE",
    callback=parse_key_values,
    help="An argument of the job's class. VALUE is a JSON or Python literal, or else text. Repeatable.",
)
policy_options_option = click.option(
    "-o",
    "--policy-option",
    "policy_options",
    multiple=True,
    metavar="KEY=NUMBER",
    callback=parse_key_values,
    help="An option of the policy, such as upper=0.9. Repeatable.",
)


def _parse_variables(ctx: click.Context, param: click.Parameter, words: tuple[str, ...]) -> dict[str, str]:
    variables = {}
    for name, equals, value in (word.partition("=") for word in words):
        if not equals and name not in os.environ:
            raise click.BadParameter(f"{name} is not set here; write {name}=VALUE", ctx, param)
        variables[name.strip()] = value if equals else os.environ[name]
    return variables


env_option = click.option(
    "--env",
    multiple=True,
    metavar="NAME[=VALUE]",
    callback=_parse_variables,
    help="Set a variable, or pass one of yours that looks like a credential. The others go by themselves. Repeatable.",
)


class Duration(click.ParamType[float]):
    """Seconds, given as a number with an optional unit."""

    name = "duration"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> float:
        match = re.fullmatch(r"(\d+\.?\d*|\.\d+)([smhd]?)", str(value), re.ASCII)
        if match is None or not math.isfinite(seconds := float(match[1]) * SECONDS_IN[match[2]]):
            self.fail(f"{value!r:.50} is not a duration such as 90 (seconds), 30m, 12h or 2d.", param, ctx)
        return seconds


max_time_option = click.option(
    "--max-time",
    "max_time_s",
    type=Duration(),
    help="Suspend it once it has run for this long in all, such as 90 (seconds), 30m or 12h. 0 sets no limit.",
)
reference_time_option = click.option(
    "--reference-time",
    "reference_s",
    type=Duration(),
    help="How long it takes under mpiexec at its fixed size, such as 45m. [default: Ebbtide's estimate]",
)
reference_iterations_option = click.option(
    "--reference-iterations",
    type=click.IntRange(1, 10**12),
    metavar="COUNT",
    help="How many of a Python job's iterations take the reference time. [default: the whole job]",
)
priority_option = click.option(
    "--priority",
    type=click.IntRange(-MAX_PRIORITY, MAX_PRIORITY),
    help="The highest priority starts first. Only an operator may go above 0, which is the default.",
)
environment_option = click.option(
    "--environment", metavar="DIR", help="Ship this conda or virtual environment, and run in it. Hosts keep it."
)
folders_option = click.option(
    "--folders",
    type=click.Choice(get_args(Folders)),
    help="Whether its ranks have one directory, or one each that no other rank sees. [default: one]",
)
own_option = click.option(
    "--own",
    multiple=True,
    metavar="FOLDER",
    help="Another folder that the job changes. It is shipped, saved and returned like the job's directory. Repeatable.",
)
unsaved_option = click.option(
    "--unsaved",
    multiple=True,
    metavar="PATH",
    help="Let it change this file, folder or pattern outside its directory, with no rollback. Repeatable.",
)
max_cost_option = click.option(
    "--max-cost", type=Number(min=0), help="Suspend it once it has used this many machine-minutes. 0 sets no limit."
)
