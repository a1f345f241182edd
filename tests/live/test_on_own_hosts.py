"""A cluster whose hosts are `ebbtide join` processes, and an unchanged MPI program on them."""

import contextlib
import errno
import os
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec import structs

from ebbtide.cli.join import join as join_command
from ebbtide.cloud.hosts.messages import host_of
from ebbtide.cluster import CloudConfig, ClusterConfig, ConfigError, configure, up
from ebbtide.lab.audit import audit
from tests.conftest import eventually, run_command
from tests.snapshot.hosts import DOCKER

TOOLS = Path(sys.executable).parent
PATIENCE_S = 150


def test_a_program_outlasts_a_drain_a_cordon_a_kill_and_the_services_death(start_cluster, tmp_path):
    project, plain, pace = tmp_path / "project", tmp_path / "plain", tmp_path / "pace"
    project.mkdir(), plain.mkdir(), pace.symlink_to("skewed")
    subprocess.run([TOOLS / "mpicc", "-O2", Path(__file__).with_name("swell.c"), "-o", project / "swell"], check=True)
    printed = subprocess.check_output([TOOLS / "mpiexec", "-n", "4", project / "swell", "4000", "none"], cwd=plain)
    cluster = start_cluster(cloud={"kind": "hosts", "boot_s": [0, 60]}, tuning={"save_every_s": 1})

    def join(name, slots):
        options = f"--name={name}", f"--slots={slots}", f"--scratch={tmp_path / 'scratch'}"
        process = stack.enter_context(
            subprocess.Popen([TOOLS / "ebbtide", "join", cluster.directory / "join.json", *options])
        )
        stack.callback(process.kill)
        eventually(lambda: states().get(name) in ("free", "held"), PATIENCE_S)
        return process

    def states():
        return {host.name: host.state for host in client.hosts()}

    def runs_on(*hosts):
        def look():
            status = client.job(job)
            assert not status.has_stopped, status.error
            return (
                status.state == "running"
                and status.saved
                and set(map(host_of, status.machines)) == set(hosts)
                and status
            )

        return eventually(look, PATIENCE_S)

    with contextlib.ExitStack() as stack, cluster.client() as client:
        job = client.run(["./swell", "4000", pace], 4, directory=project, policy="fixed", min_workers=1).id
        first = join("a", 5)
        runs_on("a")
        second, _ = join("b", 3), join("c", 1)
        first.terminate()
        assert first.wait(PATIENCE_S) == 0
        runs_on("b", "c")

        first = join("a", 5)
        run_command("cordon", "B", "--wait", "--reason", "bad fan", "-C", cluster.directory, cwd=tmp_path)
        for service in cluster.services():
            service.kill()
        second.kill(), second.wait()
        cluster.start()
        join("b", 3)
        assert "free,cordoned" in run_command("hosts", "-C", cluster.directory, cwd=tmp_path).stdout
        before = eventually(lambda: (status := client.job(job)).machines and status, PATIENCE_S)
        assert before.rollbacks == 0

        first.kill()
        assert runs_on("c").iteration >= before.saved
        client.uncordon("b")
        runs_on("b", "c")

        pace.unlink()
        status = client.wait(job, PATIENCE_S)
        assert (status.state, status.exit_status, status.rollbacks) == ("completed", 0, 1), status.error
        files = {path.name: path.read_bytes() for path in client.save_files(job, tmp_path / "fetched")}
        assert files == {path.name: path.read_bytes() for path in plain.iterdir()}
        assert b"".join(line.data for line in client.logs(job, saved=True) if line.rank is not None) == printed
        cluster.down()
        eventually(lambda: not list(tmp_path.glob("scratch/*-[bc]/machines/*")))
    verdict = audit(cluster.history)
    assert verdict.complaints == [] and next(check.facts for check in verdict.checks if check.name == "no-leak")


def test_a_stopped_cluster_of_the_simulated_cloud_can_go_over_to_own_hosts(cluster):
    changed = structs.replace(cluster.config, cloud=structs.replace(cluster.config.cloud, kind="hosts"))
    with cluster.client() as client:
        client.set_pool(max_machines=7)
    with pytest.raises(ConfigError, match="`ebbtide down` first"):
        configure(changed)
    cluster.down()
    with up(changed).client() as client:
        assert (client.pool().max_machines, client.hosts()) == (7, [])
    assert [service.name for service in cluster.services()] == ["controller-0", "reaper", "roster-0"]


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """That of a cluster which is never started. Its roster's port is held, so that no other test's service gets it."""
    cluster = configure(ClusterConfig(str(tmp_path_factory.mktemp("50% off")), cloud=CloudConfig("hosts")))
    with socket.socket() as unused:
        unused.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # an earlier test's connections may linger on it
        unused.bind(("127.0.0.1", cluster.deployment.ports[0]))
        unused.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
        yield cluster.directory


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (["client.json"], "is not a join.json"),
        (["join.json", "--name", "rack/7"], "letters, digits"),
        (["join.json", "--memory", "64"], "with a unit"),
        (["join.json", "--address", "0.0.0.0"], "cannot dial"),
    ],
)
def test_a_mistake_in_joining_is_named(directory, words, cause):
    assert cause in run_command("join", *words, cwd=directory, status=2).stderr


def test_the_unit_repeats_the_options_that_were_given_and_waits_out_the_notice(directory):
    options = "--dedicated", "--memory", "1.5 GiB", "--notice", "5m", "--unit", "user"
    unit = run_command("join", "join.json", *options, cwd=directory).stdout
    assert "--memory=1536M --dedicated --notice=300.0\n" in unit and "TimeoutStopSec=330\n" in unit
    assert str(directory / "join.json").replace("%", "%%") in unit and "--name" not in unit and "User=" not in unit


@pytest.mark.parametrize(
    ("denied", "warning"), [(DOCKER, "Ranks run in plain mode"), ({"ptrace": errno.EPERM}, "can run no job")]
)
def test_joining_says_what_the_host_cannot_do(directory, denied, warning):
    script = f"import tests.snapshot.hosts as h, ebbtide.cli.main as m; h.deny({denied}); m.main()"
    command = [sys.executable, "-c", script, "join", directory / "join.json", "--check"]
    done = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert done.returncode == 1 and warning in done.stderr and "the cluster does not answer" in done.stderr


@pytest.mark.parametrize(
    ("noexec", "kind", "chosen"),
    [(0, "ext4", "/var/tmp"), (1, "ext4", "/tmp"), (1, "tmpfs", "/var/tmp"), (2, "ext4", "/var/tmp")],
)
def test_the_default_scratch_folder_is_a_disk_on_which_programs_run(monkeypatch, tmp_path, noexec, kind, chosen):
    device = Path("/tmp").stat().st_dev
    (table := tmp_path / "mountinfo").write_text(f"1 1 {os.major(device)}:{os.minor(device)} / /tmp rw - {kind} a rw")
    monkeypatch.setattr("ebbtide.base.mounts.MOUNTS", table)
    monkeypatch.setattr("ebbtide.base.mounts.forbids_programs", [Path("/var/tmp"), Path("/tmp")][:noexec].__contains__)
    (file := tmp_path / "join.json").touch()
    assert join_command.make_context("join", [str(file)]).params["scratch"] == Path(chosen)
