"""The `ebbtide` command. A subcommand's module is imported only when it is used, so that each starts quickly."""

import importlib
import os
import sys

import click

from ebbtide.client import ClientError, RefusedError
from ebbtide.cluster.errors import ClusterError, ConfigError

DEBUG_VARIABLE = "EBBTIDE_DEBUG"

# Section of the help page -> command -> "module:function" in this package.
COMMANDS = {
    "Start here": {"demo": "demo:demo", "up": "cluster:up", "down": "cluster:down", "dashboard": "cluster:dashboard"},
    "Run jobs": {
        "check": "submit:check",
        "submit": "submit:submit",
        "wait": "submit:wait",
        "list": "inspect:list_jobs",
        "status": "inspect:status",
        "explain": "inspect:explain",
        "logs": "inspect:logs",
        "result": "results:result",
        "storage": "storage:storage",
        "delete": "storage:delete",
    },
    "Steer a job": {
        "scale": "steer:scale",
        "pin": "steer:pin",
        "unpin": "steer:unpin",
        "limits": "steer:limits",
        "suspend": "steer:suspend",
        "resume": "steer:resume",
        "cancel": "steer:cancel",
    },
    "Run the pool": {"machines": "pool:machines", "drain": "pool:drain", "pool": "pool:pool", "cost": "pool:cost"},
    "Operate the services": {
        "services": "cluster:services",
        "restart": "cluster:restart",
        "configure": "cluster:configure",
        "serve": "cluster:serve",
    },
    "Ask what if": {
        "simulate": "whatif:simulate",
        "replay": "whatif:replay",
        "compare": "whatif:compare",
        "export": "whatif:export",
        "audit": "audit:audit",
    },
}
# What Ray, Slurm and Docker call them.
_ELSEWHERE = {
    "run": "submit",
    "start": "up",
    "stop": "cancel",
    "kill": "cancel",
    "ps": "list",
    "queue": "list",
    "rm": "delete",
}
_PLACES = {name: place for section in COMMANDS.values() for name, place in section.items()}


class LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_PLACES)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command:
        if cmd_name not in _PLACES:
            import difflib

            close = difflib.get_close_matches(_ELSEWHERE.get(cmd_name, cmd_name), _PLACES, n=1)
            ctx.fail(f"No such command {cmd_name!r}." + (f" Did you mean {close[0]!r}?" if close else ""))
        module, _, function = _PLACES[cmd_name].partition(":")
        command: click.Command = getattr(importlib.import_module(f"ebbtide.cli.{module}"), function)
        return command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        width = max(map(len, _PLACES))
        for title, section in COMMANDS.items():
            with formatter.section(title):
                formatter.write_dl(
                    [(name.ljust(width), self.get_command(ctx, name).get_short_help_str(80)) for name in section]
                )


@click.group(cls=LazyGroup, context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 110})
@click.version_option(package_name="ebbtide")
def cli() -> None:
    """Ebbtide grows and shrinks the worker pools of running iterative parallel jobs."""


def main() -> None:
    try:
        cli(prog_name="ebbtide")
    except Exception as error:
        if os.environ.get(DEBUG_VARIABLE):
            raise
        click.echo(f"Error: {_describe(error)}", err=True)
        mistake = isinstance(error, ConfigError) or (isinstance(error, RefusedError) and error.status == 400)
        sys.exit(2 if mistake else 1)


def _describe(error: Exception) -> str:
    if isinstance(error, ExceptionGroup):
        return _describe(error.exceptions[0])
    if isinstance(error, ClientError | ClusterError | ConfigError):
        return str(error)
    if isinstance(error, OSError) and error.filename:
        return f"{error.filename}: {error.strerror}"
    return f"{type(error).__name__}: {error} (set {DEBUG_VARIABLE}=1 to see where)"
