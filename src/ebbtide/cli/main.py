"""The `ebbtide` command. A subcommand's module is imported only when it is used, so that each starts quickly."""

import atexit
import gc
import importlib
import os
import sys
from typing import Any

import click

from ebbtide.base.batch_variables import PYTHON_VARIABLE
from ebbtide.base.tomlfile import ConfigError
from ebbtide.cli import output
from ebbtide.client import ClientError, RefusedError
from ebbtide.cluster import ClusterError

DEBUG_VARIABLE = "EBBTIDE_DEBUG"

# Section of the help page -> command -> "module:function" in this package.
COMMANDS = {
    "Start here": {
        "demo": "demo.command:demo",
        "estimate": "estimate:estimate",
        "up": "cluster:up",
        "down": "cluster:down",
        "dashboard": "cluster:dashboard",
    },
    "Run jobs": {
        "run": "run:run",
        "attach": "attach:attach",
        "batch": "batch.command:batch",
        "launchers": "batch.command:launchers",
        "check": "check:check",
        "submit": "submit:submit",
        "wait": "submit:wait",
        "list": "status:list_jobs",
        "status": "status:status",
        "explain": "status:explain",
        "ranks": "status:ranks",
        "logs": "logs:logs",
        "result": "results:result",
        "storage": "storage:storage",
        "delete": "storage:delete",
    },
    "Change a job": {
        "scale": "manage:scale",
        "pin": "manage:pin",
        "unpin": "manage:unpin",
        "limits": "manage:limits",
        "put": "put:put",
        "suspend": "manage:suspend",
        "resume": "manage:resume",
        "cancel": "manage:cancel",
    },
    "Manage the machines": {
        "machines": "pool:machines",
        "drain": "pool:drain",
        "join": "join:join",
        "hosts": "hosts:hosts",
        "cordon": "hosts:cordon",
        "uncordon": "hosts:uncordon",
        "pool": "pool:pool",
        "cost": "pool:cost",
        "price": "pool:price",
    },
    "Work as a team": {
        "users": "users:users",
        "share": "users:share",
        "unshare": "users:unshare",
    },
    "Operate the services": {
        "services": "cluster:services",
        "restart": "cluster:restart",
        "configure": "cluster:configure",
        "serve": "cluster:serve",
        "alerts": "cluster:alerts",
        "ec2-template": "cluster:ec2_template",
    },
    "Simulate, replay and audit": {
        "simulate": "lab:simulate",
        "replay": "lab:replay",
        "compare": "lab:compare",
        "export": "lab:export",
        "audit": "lab:audit",
    },
}
# The names that Ray, Slurm and Docker use, for "Did you mean ...?".
_ALIASES = {
    "sbatch": "batch",
    "start": "up",
    "stop": "cancel",
    "kill": "cancel",
    "ps": "list",
    "queue": "list",
    "rm": "delete",
}
_FUNCTIONS = {name: place for section in COMMANDS.values() for name, place in section.items()}


class LazyGroup(click.Group):
    """Imports a command's module only when the command is used, and lists the commands in sections."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_FUNCTIONS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command:
        if cmd_name not in _FUNCTIONS:
            import difflib

            close = difflib.get_close_matches(_ALIASES.get(cmd_name, cmd_name), _FUNCTIONS, n=1)
            ctx.fail(f"No such command {cmd_name!r}." + (f" Did you mean {close[0]!r}?" if close else ""))
        module, _, function = _FUNCTIONS[cmd_name].partition(":")
        command: click.Command = getattr(importlib.import_module(f"ebbtide.cli.{module}"), function)
        return command

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except KeyboardInterrupt:  # for which Click would exit with 1, as if the command had failed
            sys.exit(output.INTERRUPTED)

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        width = max(map(len, _FUNCTIONS))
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
    while (lowest := os.open(os.devnull, os.O_RDWR)) <= 2:  # or a file would take a closed stream's number and output
        os.set_inheritable(lowest, True)
    os.close(lowest)
    sys.set_int_max_str_digits(0)  # a job's result may be an integer of any length
    # Or importing NumPy spins for 0.1 s on every core. OpenBLAS still reads this old name, which no job inherits.
    os.environ.setdefault("GOTO_NUM_THREADS", "1")
    if PYTHON_VARIABLE in os.environ:  # a cluster that a script starts must not get that script's launchers
        os.environ[PYTHON_VARIABLE] = ""
    atexit.register(gc.freeze)  # or Python takes a tenth of a second to collect all modules as it exits
    try:
        cli(prog_name="ebbtide")
    except Exception as error:
        if os.environ.get(DEBUG_VARIABLE):
            raise
        output.remark(f"Error: {_describe(error)}")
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
