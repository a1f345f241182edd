"""The `logs` command, and how other commands pass on a job's output."""

import re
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
        if not as_json:
            return _print_lines(entries, timestamps)
        for entry in entries:
            click.echo(msgspec.json.encode(entry))

    if not follow:
        return print_all(client.logs(job, saved=saved))
    with following(client, job) as (patient, status):
        print_all(patient.logs(status.id, follow=True, saved=saved))


def _print_lines(entries: Iterable[api.LogLine], timestamps: bool) -> None:
    """An entry that stops in mid-line gets a newline, unless the next one goes on with that line."""
    open_at: tuple[int | None, int, int] | None = None  # the rank, stream and offset
    try:
        for entry in entries:
            start, data = _line_start(entry, timestamps), entry.data
            lead = (
                start
                if open_at is None
                else b""
                if open_at == (entry.rank, entry.stream, entry.offset)
                else b"\n" + start
            )
            is_whole = entry.rank is None or data.endswith(b"\n")
            open_at = None if is_whole else (entry.rank, entry.stream, entry.offset + len(data))
            _write(lead + data.removesuffix(b"\n").replace(b"\n", b"\n" + start) + b"\n" * is_whole)
    finally:
        _write(b"\n" if open_at else b"")


def _line_start(entry: api.LogLine, timestamps: bool) -> bytes:
    source = f"process {entry.seat}: " if entry.rank is None else f"rank {entry.rank}: "
    prefix = OWN_PREFIX if entry.seat is None else source if timestamps else ""
    return (f"{output.moment(entry.at)} {prefix}" if timestamps else prefix).encode()


def _write(data: bytes) -> None:
    if sys.stdout.isatty():
        click.echo(output.plain(re.sub(r"\r\n?", "\n", data.decode(errors="replace"))), nl=False)
    else:
        click.echo(data, nl=False)
