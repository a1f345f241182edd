"""The command that holds a recorded history against the promises."""

import sys
from pathlib import Path

import click

from ebbtide import audit as auditing
from ebbtide.cli import output
from ebbtide.cli.options import json_option
from ebbtide.cluster.errors import ConfigError


@click.command()
@click.argument("directory", metavar="DIR", type=click.Path(path_type=Path))
@click.option(
    "--skip",
    multiple=True,
    metavar="CHECK",
    type=click.Choice(list(auditing.CHECKS)),
    help="Do not count this check, such as no-leak on a cloud that keeps no history. May be repeated.",
)
@json_option
def audit(directory: Path, skip: tuple[str, ...], as_json: bool) -> None:
    """Check a recorded history against the promises.

    DIR holds the history of every host, in any subfolders. Exits with 1 if a promise is broken or evidence is missing.
    """
    try:
        verdict = auditing.audit(directory, skip)
    except auditing.HistoryError as error:
        raise ConfigError(str(error)) from None
    if as_json:
        output.print_json(verdict)
    else:
        rows = [(c.promise or None, c.name, f"{c.facts:,}", _outcome(c), c.demands) for c in verdict.checks]
        output.print_table([">PROMISE", "CHECK", ">FACTS", "RESULT", "DEMANDS"], rows)
        click.echo(
            f"\n{verdict.lines:,} lines in {verdict.files:,} files, of {output.count(verdict.jobs, 'job')}. "
            f"{output.count(verdict.faults.struck, 'injected fault')}, {verdict.faults.in_handoff} in mid-handoff. "
            f"The longest leak was {verdict.longest_leak_s:.1f} s."
        )
        click.echo("\n".join(map(output.one_line, verdict.complaints)) or "No promise was broken.")
    sys.exit(0 if verdict.ok else 1)


def _outcome(check: auditing.Check) -> str:
    if check.skipped:
        return "skipped"
    return f"{check.broken} BROKEN" if check.broken else "kept" if check.facts else "not tried"
