"""`ebbtide join`: offers this host to a cluster."""

import asyncio
import logging
import re
import signal
import socket
import sys
from collections.abc import Coroutine
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

import click
import msgspec
import uvloop

from ebbtide.base.cluster_files import JOIN_FILE
from ebbtide.base.linux import raise_file_limit
from ebbtide.base.mounts import forbids_programs, usual_scratch
from ebbtide.base.service import ServiceError, log_loop_error
from ebbtide.base.text import size_text
from ebbtide.base.tomlfile import absolute_folder
from ebbtide.cli import output
from ebbtide.cli.hosts import HOST_NAME
from ebbtide.cli.options import IN_FILE, Duration
from ebbtide.cloud.hosts.choice import why_no_ranks
from ebbtide.cloud.hosts.messages import MOST_SLOTS, Invitation, Outline, Traits
from ebbtide.cluster import ClusterError
from ebbtide.cluster.units import STOP_S, unit_file
from ebbtide.protocol.agent_settings import USUAL_NOTICE_S
from ebbtide.transport import sockets

if TYPE_CHECKING:
    from ebbtide.cloud.hosts.host import Host

T = TypeVar("T")

_MOST_FILE_BYTES = 1 << 20


def _memory_bytes(text: str) -> int:
    size = re.fullmatch(r"(\d{1,9}(?:\.\d+)?) ?([MGT])(?:I?B)?", text.strip().upper())
    if size is None or not float(size[1]):
        raise click.BadParameter(f"write {text!r} as a size above 0 with a unit, such as 512M, 64G or 1.5T.")
    return int(float(size[1]) * 1024 ** ("MGT".index(size[2]) + 2))


def _own_address(text: str) -> str:
    try:
        with sockets.listen(address := text.strip()) as listener:
            if listener.getsockname()[0] in ("0.0.0.0", "::"):
                raise click.BadParameter(f"other hosts cannot dial {text!r}; give one of this host's addresses.")
    except (OSError, TypeError) as error:
        raise click.BadParameter(f"{text!r} is no name or address of this host, without a port ({error}).") from None
    return address


@click.command()
@click.argument("file", metavar="JOIN.json", type=IN_FILE)
@click.option(
    "--name",
    type=HOST_NAME,
    default=socket.gethostname,
    metavar="NAME",
    help="A unique name. [default: the host's name]",
)
@click.option("--slots", type=click.IntRange(1, MOST_SLOTS), help="The cores to offer. [default: all that it may use]")
@click.option(
    "--memory",
    type=_memory_bytes,
    metavar="SIZE",
    help="The memory to offer, such as 64G. [default: those cores' part of it]",
)
@click.option(
    "--address",
    type=_own_address,
    metavar="ADDRESS",
    help="Where other hosts reach this one. [default: the one from which it reaches the controllers]",
)
@click.option(
    "--scratch",
    type=lambda text: Path(absolute_folder("--scratch", text, Path.cwd())),
    metavar="FOLDER",
    default=lambda: str(usual_scratch()),
    help="Where jobs' code and files go while they run here. [default: /var/tmp, unless that is mounted noexec]",
)
@click.option("--dedicated", is_flag=True, help="Nobody else works on this host, so slots are tied to CPUs.")
@click.option(
    "--notice",
    type=Duration(),
    default=f"{USUAL_NOTICE_S:g}",
    show_default=True,
    help="How long the host stays up after SIGTERM. Jobs that have not moved by then have saved.",
)
@click.option("--check", is_flag=True, help="Only say what the host can do. Exits with 1 if it could take no work.")
@click.option("--unit", type=click.Choice(["system", "user"]), help="Only print a systemd unit for this command.")
def join(
    file: Path,
    name: str,
    slots: int | None,
    memory: int | None,
    address: str | None,
    scratch: Path,
    dedicated: bool,
    notice: float,
    check: bool,
    unit: str | None,
) -> None:
    """Offer this host to a cluster, until SIGTERM or Ctrl-C drains it.

    JOIN.json is in the directory of a cluster with `cloud.kind = "hosts"`.
    """
    from ebbtide.cloud.hosts import survey
    from ebbtide.cloud.hosts.host import Host, Terms, fetch_outline, open_site

    invitation = _read_invitation(file)
    if unit:
        return click.echo(unit_file("host", _this_command(file), notice + STOP_S, for_user=unit == "user"), nl=False)
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    raise_file_limit()
    traits = survey.measure(slots, memory)
    try:
        cluster = _run(fetch_outline(invitation, name))
        _describe(name, traits)
        obstacle = _obstacle(invitation, traits, cluster) or survey.missing_folder(invitation.folders)
        for shortcoming in survey.shortcomings(traits, dedicated, cluster):
            output.remark(f"Warning: {shortcoming}")
        if forbids_programs(scratch):
            output.remark(
                f"Warning: No shipped program can run here, since {scratch} is mounted noexec; see --scratch."
            )
        if obstacle:
            output.remark(f"Warning: For now this host takes no work, since {obstacle}.")
        if check:
            sys.exit(bool(obstacle))
        with open_site(scratch, name) as site:
            terms = Terms(name, address, dedicated, notice, str(file.resolve()))
            _run(_until_left(Host(invitation, terms, traits, site)))
    except* ServiceError as errors:
        raise ClusterError(str(errors.exceptions[0])) from None
    logging.info("%s has left the cluster", name)


def _run(work: Coroutine[None, None, T]) -> T:
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        runner.get_loop().set_exception_handler(log_loop_error)
        return runner.run(work)


async def _until_left(host: "Host") -> None:
    """Only a second Ctrl-C cuts the drain short, since `timeout` and some launchers send SIGTERM twice."""
    loop = asyncio.get_running_loop()
    loop.add_signal_handler(signal.SIGTERM, host.leave)
    loop.add_signal_handler(signal.SIGINT, lambda: host.leave(at_once=host.is_leaving))
    if signal.getsignal(signal.SIGHUP) is not signal.SIG_IGN:  # as it is under nohup
        loop.add_signal_handler(signal.SIGHUP, host.leave)
    await host.run()


def _read_invitation(file: Path) -> Invitation:
    try:
        with file.open(encoding="utf-8-sig") as opened:
            return msgspec.json.decode(opened.read(_MOST_FILE_BYTES), type=Invitation)
    except ValueError as error:
        raise click.UsageError(
            f'{file} is not a {JOIN_FILE} ({error}); copy that from a cluster with `cloud.kind = "hosts"`'
        ) from None


def _describe(name: str, traits: Traits) -> None:
    output.print_fields(
        [
            ("Host", name),
            ("Offers", f"{output.count(traits.slots, 'slot')} and {size_text(traits.memory_bytes)}"),
            ("Mode", traits.mode),
            ("Processor", traits.processor),
            ("Priorities", "by urgency" if traits.weighs_ranks else "equal, since it may not use control groups"),
            ("Release", traits.release),
        ]
    )


def _obstacle(invitation: Invitation, traits: Traits, cluster: Outline | None) -> str:
    if cluster is None:
        return f"the cluster does not answer at {', '.join(invitation.addresses)}"
    if cluster.link_version != traits.link_version:
        return f"the cluster runs another release of Ebbtide, {cluster.release}"
    return why_no_ranks(traits)


def _this_command(file: Path) -> list[str]:
    """Defaults are left out, so that one unit serves every host."""
    context, words = click.get_current_context(), [sys.executable, "-m", "ebbtide", "join", str(file.absolute())]
    for key in ("name", "slots", "memory", "address", "scratch", "dedicated", "notice"):
        if context.get_parameter_source(key) is not click.core.ParameterSource.DEFAULT:
            value = f"{context.params[key] >> 20}M" if key == "memory" else context.params[key]
            words.append(f"--{key}" if value is True else f"--{key}={value}")
    return words
