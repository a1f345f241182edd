"""The `logs` command, and how other commands pass on a job's output."""

import sys
from collections.abc import Iterable

import click
import msgspec

from ebbtide.cli import output
from ebbtide.cli.options import job_argument, with_client
from ebbtide.cli.outages import following
from ebbtide.client import Client
from ebbtide.protocol import api

OWN_PREFIX = "ebbtide: "


@click.command()
@job_argument
@click.option("-f", "--follow", is_flag=True, help="Keep printing until the job ends. A rollback is marked.")
@click.option("--saved", is_flag=True, help="Print each line only once it is saved, so that none is ever repeated.")
@click.option("-t", "--timestamps", is_flag=True, help="Put the time and the rank or process before each line.")
@click.option("--json", "as_json", is_flag=True, help="Print one JSON object a line.")
@with_client
def logs(client: Client, job: str, follow: bool, saved: bool, timestamps: bool, as_json: bool) -> None:
    """Print what a job printed, and the controller's messages about it."""

    def print_all(entries: Iterable[api.LogLine]) -> None:
        for entry in entries:
            if as_json:
                click.echo(msgspec.json.encode(entry))
            else:
                _write(_as_lines(entry, timestamps), to_stderr=False)

    if not follow:
        return print_all(client.logs(job, saved=saved))
    with following(client, job) as (patient, status):
        print_all(patient.logs(status.id, follow=True, saved=saved))


def _as_lines(entry: api.LogLine, timestamps: bool = False) -> bytes:
    source = f"process {entry.seat}: " if entry.rank is None else f"rank {entry.rank}: "
    prefix = OWN_PREFIX if entry.seat is None else source if timestamps else ""
    start = (f"{output.moment(entry.at)} {prefix}" if timestamps else prefix).encode()
    return start + entry.data.removesuffix(b"\n").replace(b"\n", b"\n" + start) + b"\n"


def _write(data: bytes, to_stderr: bool) -> None:
    if (sys.stderr if to_stderr else sys.stdout).isatty():
        click.echo(output.plain("\n".join(data.decode(errors="replace").splitlines())), err=to_stderr)
    else:
        click.echo(data, nl=False, err=to_stderr)
