"""Commands about the services themselves: up, down, dashboard, services, restart, configure, serve, alerts."""

import contextlib
import os
from importlib.resources import files
from pathlib import Path
from typing import TYPE_CHECKING

import click
import msgspec
from msgspec import structs

from ebbtide.base.cluster_files import JOIN_FILE
from ebbtide.cli import output
from ebbtide.cli.options import IN_FILE, Number, cluster_option, json_option, replicated_option, with_client
from ebbtide.cli.output import Bar
from ebbtide.client import Client, ClientError
from ebbtide.client.access import CLUSTER_VARIABLE, DEFAULT_DIRECTORY, find_cluster, read_access
from ebbtide.cluster import ClusterError
from ebbtide.cluster.services import Service, find_service, locked

if TYPE_CHECKING:
    from ebbtide.cluster.cluster import Cluster
    from ebbtide.cluster.config import ClusterConfig


def _attach(place: Path | None) -> "Cluster":
    from ebbtide.cluster.cluster import attach

    return attach(find_cluster(place))


def _config(file: Path | None, place: Path | None) -> "ClusterConfig":
    """From the file; or else as the deployment was last configured; or else the defaults."""
    from ebbtide.cluster.config import ClusterConfig, load_config
    from ebbtide.cluster.deployment import read_deployment

    if file is None and (named := place or Path(os.environ.get(CLUSTER_VARIABLE, ""))).suffix == ".toml":
        file, place = named, None
    if file is not None:
        config = load_config(file)
        return structs.replace(config, directory=str(find_cluster(place))) if place else config
    directory = find_cluster(place)
    existing = read_deployment(directory)
    return structs.replace(existing.config if existing else ClusterConfig(), directory=str(directory))


def _addresses(directory: Path) -> list[str] | None:
    try:
        return read_access(directory).addresses
    except ClientError:  # `up` writes that file anew
        return None


def _rosters(directory: Path) -> list[str] | None:
    from ebbtide.cloud.hosts.messages import Invitation

    try:
        return msgspec.json.decode((directory / JOIN_FILE).read_bytes(), type=Invitation).addresses
    except (OSError, msgspec.DecodeError):
        return None


def _note_outdated(cluster: "Cluster") -> None:
    if cluster.outdated:
        names = " ".join(cluster.outdated)
        output.remark(f"These still run on their old settings. To apply the new ones: ebbtide restart {names}")


def _note_warnings(warnings: dict[str, str | None]) -> None:
    for name, warning in warnings.items():
        if warning:
            output.remark(f"Warning: {name}: {warning}")


@click.command()
@click.argument("file", metavar="[CLUSTER.toml]", type=IN_FILE, required=False)
@replicated_option
@click.option(
    "--speed",
    type=Number(min=0.01, max=1000),
    help="Shorten the simulated boots, the billing minute and the policies' windows this many times.",
)
@cluster_option
def up(file: Path | None, replicated: bool, speed: float | None, place: Path | None) -> None:
    """Start a cluster on this host, or whatever part of it has stopped."""
    from ebbtide.cli import shared_folder
    from ebbtide.cluster.cluster import up as start

    config = _config(file, place)
    config = structs.replace(config, replicated=replicated or config.replicated, speed=speed or config.speed)
    before, rosters_before = _addresses(Path(config.directory)), _rosters(Path(config.directory))
    with Bar("Starting") as bar:
        cluster = start(config, bar.show)
    cloud = config.cloud
    shortest, longest = (seconds / config.speed for seconds in cloud.boot_s)
    with cluster.client() as client:
        fleet = client.fleet()
    cap = fleet.limits.max_machines
    machines = f"up to {output.count(cap, 'machine')} of {output.count(cloud.slots_per_machine, 'slot')}"
    source = f"simulated on this host; {machines}, which boot in {shortest:.3g} to {longest:.3g} s"
    if cloud.kind == "hosts":
        source = f"up to {output.count(cap, 'host')} of your own. On each: ebbtide join {cluster.directory / JOIN_FILE}"
    elif cloud.table:
        source = f"{cloud.table.title}; {machines}"
    click.echo("The cluster is up.")
    output.print_fields(
        [
            ("Directory", str(cluster.directory)),
            ("Controllers", ", ".join(service.address or "" for service in cluster.services("controller"))),
            ("Records", "etcd, three members" if config.replicated else "SQLite" if config.uses_sqlite else "etcd"),
            ("Cloud", source),
        ]
    )
    if waiting := sum(job.stop_cause == "shutdown" for job in fleet.jobs):
        output.remark(f"`ebbtide down` suspended {output.count(waiting, 'job')}. To go on: ebbtide resume --all")
    if find_cluster().resolve() != cluster.directory:
        output.remark(f"For other commands to find it: export {CLUSTER_VARIABLE}={cluster.directory}")
    if before not in (None, now := _addresses(cluster.directory)):
        output.remark(
            f"The controllers' addresses have changed. Put these under `addresses` in each user's client file, or in "
            f"your proxy: {', '.join(now or [])}. Until then, users send their tokens to whoever has the old ports."
        )
    if rosters_before not in (None, now := _rosters(cluster.directory)) and now:
        output.remark(
            f"The roster's address has changed to {', '.join(now)}, so no host that has joined can reach it. "
            f"On each, run `ebbtide join` again with the new {cluster.directory / JOIN_FILE}."
        )
    shared_folder.note_if_unsaid(config)
    _note_outdated(cluster)
    _note_warnings({service.name: cluster.warning(service) for service in cluster.services()})


@click.command()
@click.option(
    "--erase",
    is_flag=True,
    help="Also delete its results, checkpoints, records and credentials. It must be named, or be in this folder.",
)
@click.option("--now", is_flag=True, help="Do not wait for running jobs to save. They keep their last checkpoints.")
@cluster_option
def down(erase: bool, now: bool, place: Path | None) -> None:
    """Save and suspend running jobs, release machines and stop every service.

    Jobs and results are there again after `ebbtide up`, and `ebbtide resume --all` continues the jobs.
    It waits for as long as their saves advance. The exit status is 1 if a job had to stop without saving.
    """
    from ebbtide.cluster import deployment
    from ebbtide.cluster.other_users import other_users
    from ebbtide.cluster.shutdown import LEADER_S

    directory = find_cluster(place)
    if erase and not (place or os.environ.get(CLUSTER_VARIABLE) or directory == Path.cwd() / DEFAULT_DIRECTORY):
        raise ClusterError(
            f"this folder has no cluster to erase. The nearest is {directory}; name it with -C to erase it"
        )
    if erase and deployment.is_unfinished(directory):
        with locked(directory):
            deployment.erase(directory)
        return click.echo(f"Erased what was left in {directory}.")
    cluster = _attach(place)
    outside = deployment.stored_elsewhere(cluster.deployment) if erase else []
    others = other_users(cluster.directory, cluster.name) if erase else []
    stopped: list[str] = []
    with Bar("Stopping") as bar:
        if now and any(service.running for service in cluster.services()):
            with contextlib.suppress(ClientError), cluster.client(LEADER_S) as client:
                stopped = client.teardown(0, save=False).suspended
        outcome = cluster.down(erase=erase, report=bar.show)
    if (stopped := [job for job in stopped or outcome.suspended if job not in outcome.unconfirmed]) and not erase:
        click.echo(f"Suspended {', '.join(stopped)}. After the next `ebbtide up`, run `ebbtide resume --all`.")
    for job, reason in outcome.unsaved.items():
        output.remark(f"Warning: {job} {reason}, and keeps only its last checkpoint.")
    if outcome.unconfirmed and not erase:
        output.remark(
            f"Warning: the controller stopped answering before {', '.join(outcome.unconfirmed)} had been seen to save, "
            "so work since the last checkpoint may be lost. After the next `ebbtide up`, run `ebbtide resume --all`."
        )
    if outcome.was_up and not outcome.controller_answered and not erase:
        click.echo("No controller answered, so unfinished jobs go on from their checkpoints at the next `ebbtide up`.")
    if outcome.terminated:
        click.echo(f"Terminated {output.count(len(outcome.terminated), 'machine')} that no controller had released.")
    folders = ", ".join(map(str, [cluster.directory] if erase else deployment.data_folders(cluster.deployment)))
    kept = f"Erased {folders}." if erase else f"Its results stay in {folders}, for the next `up`."
    if outcome.elsewhere:
        click.echo(f"No machine is left, and no process on this host. {kept}")
        click.echo(f"Stop these wherever they still run: {', '.join(outcome.elsewhere)}.")
    else:
        click.echo(f"The cluster is down, with no process or machine left. {kept}")
    if outside:
        click.echo(f"What it stored in {' and '.join(outside)} is still there. No other cluster will read it.")
    if others:
        click.echo(f"Its checkpoint folder was kept because these clusters have used it too: {', '.join(others)}.")
    if outcome.unsaved and not now:
        raise SystemExit(1)


@click.command()
@click.option("--open", "open_it", is_flag=True, help="Open it in a browser too.")
@json_option
@with_client
def dashboard(client: Client, open_it: bool, as_json: bool) -> None:
    """Print the address of the live page. It holds your token."""
    url = client.dashboard_url()
    if as_json:
        output.print_json({"url": url})
    else:
        click.echo(url)
    if open_it:
        click.launch(url)


@click.command()
def alerts() -> None:
    """Print alerting rules for Prometheus."""
    click.echo(files("ebbtide.cluster").joinpath("alerts.yml").read_text(), nl=False)


@click.command()
def ec2_template() -> None:
    """Print a CloudFormation template for a whole deployment on EC2."""
    click.echo(files("ebbtide.cloud.ec2").joinpath("stack.yml").read_text(), nl=False)


def _state(cluster: "Cluster", service: Service, local: bool) -> str:
    if local and not service.running:
        return "stopped"
    if service.kind != "controller":
        return "running" if service.running else "elsewhere"
    health = cluster.health(service)
    return "silent" if health is None else "leading" if health.leading else "standby"


@click.command()
@click.option("--folders", is_flag=True, help="Only list the folders that a backup of this host needs.")
@json_option
@cluster_option
def services(place: Path | None, folders: bool, as_json: bool) -> None:
    """List the cluster's services, and which controller leads."""
    if folders:
        from ebbtide.cluster.deployment import folders_to_back_up

        return click.echo("\n".join(map(str, folders_to_back_up(find_cluster(place).absolute()))))
    cluster = _attach(place)
    local = cluster.local_services()
    rows = [
        {
            "name": service.name,
            "state": _state(cluster, service, service in local),
            "host": service.manifest.host,
            "pid": service.pid,
            "address": service.address,
            "log": str(service.log) if service.log.exists() else None,
            "warning": cluster.warning(service),
        }
        for service in cluster.services()
    ]
    if as_json:
        return output.print_json(rows)
    output.print_table(["NAME", "STATE", "HOST", ">PID", "ADDRESS", "LOG"], (list(row.values())[:-1] for row in rows))
    _note_warnings({str(row["name"]): str(row["warning"] or "") for row in rows})


@click.command()
@click.argument("names", metavar="[NAME]...", nargs=-1)
@cluster_option
def restart(names: tuple[str, ...], place: Path | None) -> None:
    """Restart the controllers one at a time, or the named services.

    Restarting controllers disturbs no job. Restarting the simulated cloud ends its machines.
    """
    cluster = _attach(place)
    chosen = [cluster.service(name) for name in names] or cluster.services("controller")
    with Bar("Restarting") as bar:
        cluster.restart(chosen, bar.show)
    click.echo(f"Restarted {', '.join(service.name for service in chosen)}.")


@click.command()
@click.argument("file", metavar="CLUSTER.toml", type=IN_FILE)
@json_option
@cluster_option
def configure(file: Path, place: Path | None, as_json: bool) -> None:
    """Write each service's settings, credentials and systemd unit.

    It starts nothing. Copy each service's folder to the same path on its host, and run `ebbtide serve NAME` there.
    If the file names no shared folder for several hosts, it asks for one, and writes your answer into the file.
    """
    from ebbtide.cli import shared_folder
    from ebbtide.cluster.cluster import configure as write

    if shared_folder.is_unsaid(_config(file, place)):
        shared_folder.ask(file)
    cluster = write(_config(file, place))
    shared_folder.note_if_unsaid(cluster.config)
    rows = [{"name": each.name, "host": each.manifest.host, "folder": str(each.folder)} for each in cluster.services()]
    if as_json:
        return output.print_json(rows)
    output.print_table(
        ["SERVICE", "HOST", "FOLDER"], ([row["name"], row["host"] or "(any)", row["folder"]] for row in rows)
    )
    if cluster.config.cloud.kind == "hosts":
        output.remark(f"Copy {cluster.directory / JOIN_FILE} to each host that is to run jobs, for `ebbtide join`.")
    _note_outdated(cluster)


@click.command()
@click.argument("name")
@click.option(
    "--accept-loss",
    is_flag=True,
    help="Go on without data that is lost for good, once. A store member trusts its own disk, and a controller takes "
    "both stores as they are, even empty. Confirmed writes may be lost.",
)
@cluster_option
def serve(name: str, accept_loss: bool, place: Path | None) -> None:
    """Run one service in the foreground, for systemd or the like."""
    from ebbtide.cluster.layout import finish_old_records

    service = find_service(find_cluster(place), name)
    if accept_loss and service.kind not in ("etcd", "garage", "controller"):
        raise click.UsageError(f"--accept-loss is for controllers and for etcd and Garage members, not for {name}")
    if service.kind == "controller":
        finish_old_records(find_cluster(place))
    service.run_in_foreground(*["--accept-loss"] * accept_loss)
