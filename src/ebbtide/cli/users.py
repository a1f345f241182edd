"""Commands for a team: users, share and unshare."""

import shlex
from pathlib import Path
from typing import get_args
from urllib.parse import quote

import click

from ebbtide.cli import output
from ebbtide.cli.options import job_argument, json_option, with_client
from ebbtide.client import Client
from ebbtide.client.access import CLUSTER_VARIABLE, read_access
from ebbtide.protocol import api

_ROLES = click.Choice(get_args(api.UserRole), case_sensitive=False)
_name_argument = click.argument("name")
_quota_option = click.option(
    "--max-cores", type=click.IntRange(0, 10**9), help="The most cores for all their jobs together. 0 sets no quota."
)
_file_option = click.option(
    "-o",
    "--output",
    "file",
    type=click.Path(dir_okay=False, path_type=Path),
    help="The client file to make. [default: NAME.client.json]",
)


@click.group()
def users() -> None:
    """Add, list, change and revoke the people who use the cluster."""


@users.command("list")
@json_option
@with_client
def list_users(client: Client, as_json: bool) -> None:
    """List users, with their quotas and what they use. A plain user sees only themselves."""
    found = client.users()
    if as_json:
        return output.print_json(found)
    output.print_table(
        ["NAME", "ROLE", ">JOBS", ">CORES", ">MAX-CORES"],
        (
            [user.name, "revoked" if user.is_revoked else user.role, user.jobs, f"{user.cores:.1f}", user.max_cores]
            for user in found
        ),
    )


@users.command()
@_name_argument
@click.option("--role", type=_ROLES, default="user", show_default=True, help="The user's role.")
@_quota_option
@_file_option
@with_client
def add(client: Client, name: str, role: api.UserRole, max_cores: int | None, file: Path | None) -> None:
    """Add a user, and write the client file to hand to them."""
    file = _new_file(name, file)
    _hand_over(client.add_user(name, file, role=role, max_cores=max_cores), file)


@users.command()
@_name_argument
@_file_option
@with_client
def renew(client: Client, name: str, file: Path | None) -> None:
    """Replace a user's token, and write a new client file."""
    file = _new_file(name, file)
    _hand_over(client.renew_user(name, file), file)


@users.command()
@_name_argument
@click.option("--role", type=_ROLES, help="The new role, which applies at once to their token.")
@_quota_option
@with_client
def change(client: Client, name: str, role: api.UserRole | None, max_cores: int | None) -> None:
    """Change a user's role or quota. No running job is made to shrink."""
    if role is None and max_cores is None:
        raise click.UsageError("give --role or --max-cores")
    click.echo(_describe(client.change_user(name, role=role, max_cores=max_cores)))


@users.command()
@_name_argument
@with_client
def revoke(client: Client, name: str) -> None:
    """End a user's token at once. Their jobs are kept."""
    user = client.revoke_user(name)
    left = f" They still have {output.count(user.jobs, 'unfinished job')}; see `ebbtide list`." if user.jobs else ""
    click.echo(f"{user.name} is revoked.{left}")


def _new_file(name: str, given: Path | None) -> Path:
    file = given or Path(f"{quote(name.strip().lower(), safe='@', errors='replace'):.100}.client.json")
    if file.exists():
        raise click.UsageError(f"{file} exists already; remove it, or name another file with -o")
    return file


def _describe(user: api.User) -> str:
    quota = f"a quota of {output.count(user.max_cores, 'core')}" if user.max_cores else "no quota"
    return f"{user.name} {'is revoked' if user.is_revoked else f'has the role {user.role}'}, with {quota}."


def _hand_over(user: api.User, file: Path) -> None:
    click.echo(f"{_describe(user)} Give them {file}, which holds their token. They then run:")
    click.echo(f"  export {CLUSTER_VARIABLE}=/path/to/{shlex.quote(file.name)}")
    if all(address.startswith("http://") for address in read_access(file).addresses):
        output.remark("This cluster listens on loopback, so the file works only on this host.")


@click.command()
@job_argument
@click.argument("user")
@click.option(
    "--allow",
    type=click.Choice(get_args(api.Permission), case_sensitive=False),
    default="read",
    show_default=True,
    help="The right to give. Each includes those before it.",
)
@with_client
def share(client: Client, job: str, user: str, allow: api.Permission) -> None:
    """Let another user read, steer or delete a job of yours."""
    _print_shares(client.share(job, user, allow))


@click.command()
@job_argument
@click.argument("user")
@with_client
def unshare(client: Client, job: str, user: str) -> None:
    """Take back what `share` allowed."""
    _print_shares(client.share(job, user, None))


def _print_shares(job: api.JobStatus) -> None:
    shares = ", ".join(f"{user} may {allow} it" for user, allow in job.shared_with.items())
    click.echo(f"{job.id} is shared under that id: {shares}." if shares else f"{job.id} is shared with nobody.")
