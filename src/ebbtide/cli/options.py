"""Options that several commands share."""

import ast
import functools
import json
import math
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from ebbtide.client import Client, UnreachableError
from ebbtide.client.access import CLUSTER_VARIABLE, find_cluster
from ebbtide.client.calls import PATIENCE_S

Command = Callable[..., None]

WORKERS = click.IntRange(min=1)
IN_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)

cluster_option = click.option(
    "-C",
    "--cluster",
    "place",
    type=click.Path(path_type=Path),
    help=f"The cluster's directory, TOML file or client.json. [default: ${CLUSTER_VARIABLE}, or the nearest .ebbtide]",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON, for scripts.")
job_argument = click.argument("job")


class Number(click.FloatRange):
    """Every comparison with nan is false, so a plain range lets it through."""

    name = "number"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> float:
        number: float = super().convert(value, param, ctx)
        if not math.isfinite(number):
            self.fail(f"{value} is not a finite number.", param, ctx)
        return number


POSITIVE = Number(min=0, min_open=True)


class OutFile(click.Path):
    """Checked at once, so that a long run does not end with nowhere to write."""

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


def assignments(ctx: click.Context, param: click.Parameter, pairs: tuple[str, ...]) -> dict[str, Any]:
    """Reads repeated KEY=VALUE options."""
    values = {}
    for pair in pairs:
        key, equals, text = pair.partition("=")
        if not equals or not key.strip():
            raise click.BadParameter(f"write {pair!r} as KEY=VALUE", ctx, param)
        values[key.strip()] = _literal(text)
    return values


def _literal(text: str) -> Any:
    """Both `false` and `False` must be false: left as text, either would count as true."""
    for read in (json.loads, ast.literal_eval):
        try:
            return read(text)
        except (ValueError, SyntaxError):
            continue
    return text


params_option = click.option(
    "-p",
    "--param",
    "params",
    multiple=True,
    metavar="KEY=VALUE",
    callback=assignments,
    help="An argument of the job's class. VALUE is a JSON or Python literal, or else text. Repeatable.",
)
policy_options_option = click.option(
    "-o",
    "--policy-option",
    "policy_options",
    multiple=True,
    metavar="KEY=NUMBER",
    callback=assignments,
    help="An option of the policy, such as upper=0.9. Repeatable.",
)
