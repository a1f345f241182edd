"""Commands about a team's own hosts: hosts, cordon and uncordon."""

import difflib

import click

from ebbtide.base.text import size_text
from ebbtide.cli import output
from ebbtide.cli.options import json_option, with_client
from ebbtide.cli.pool import await_release
from ebbtide.client import Client
from ebbtide.cloud.hosts.messages import host_name, host_of

HOST_NAME = click.types.FuncParamType(host_name)


@click.command()
@json_option
@with_client
def hosts(client: Client, as_json: bool) -> None:
    """List the hosts that have joined, whether they are held or not."""
    joined = client.hosts()
    if as_json:
        return output.print_json(joined)
    output.print_table(
        ["NAME", "STATE", "ADDRESS", ">SLOTS", ">MEMORY", "MODE", "PROCESSOR", "MACHINE", "REASON"],
        (
            [
                host.name,
                host.state + ",cordoned" * (host.cordon is not None),
                host.address,
                host.slots,
                host.memory_bytes and size_text(host.memory_bytes),
                host.mode and host.mode + ",weights" * host.weighs_ranks,
                host.processor,
                host.machine,
                "; ".join(filter(None, [host.cordon, host.obstacle])) or None,
            ]
            for host in joined
        ),
    )


@click.command()
@click.argument("host", type=HOST_NAME)
@click.option("--reason", default="", help="A note, which `ebbtide hosts` shows.")
@click.option("--wait", is_flag=True, help="Return only once no job is on the host.")
@click.option("--absent", is_flag=True, help="Accept a host that is not listed, such as one that is switched off.")
@with_client
def cordon(client: Client, host: str, reason: str, wait: bool, absent: bool) -> None:
    """Move every job off a host, with no rollback, and keep jobs off it."""
    if not absent:
        _check_is_listed(client, host, "; if it is switched off, add --absent")
    client.cordon(host, reason)
    while wait and (held := [machine for machine in client.machines() if host_of(machine.id) == host]):
        await_release(client, held[0])
    click.echo(f"{host} is cordoned{', and no job is on it' * wait}. To use it again: ebbtide uncordon {host}")


@click.command()
@click.argument("host", type=HOST_NAME)
@with_client
def uncordon(client: Client, host: str) -> None:
    """Let jobs use a cordoned host again."""
    _check_is_listed(client, host)
    client.uncordon(host)
    click.echo(f"{host} has no cordon now, so jobs may use it.")


def _check_is_listed(client: Client, host: str, advice: str = "") -> None:
    if host not in (names := [one.name for one in client.hosts()]):
        close = "".join(f" Did you mean {name}?" for name in difflib.get_close_matches(host, names, n=1))
        raise click.UsageError(f"`ebbtide hosts` lists no {host}{advice}.{close}")
