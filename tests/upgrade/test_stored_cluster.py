"""A cluster's directory that an earlier release stored, and was killed in, opens whole. See `make_stored_cluster`."""

import contextlib
import json
import re
import secrets
import shutil
import sqlite3
import tarfile
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest

import ebbtide
from ebbtide.client import RefusedError
from ebbtide.client.saved import SavedData
from ebbtide.cluster import attach, configure, shutdown
from ebbtide.cluster.ports import choose_ports
from ebbtide.protocol.api import ENDED
from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import DirectorySpec
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.scrub import Scrub
from ebbtide.transport.authority import Authority
from tests.cluster.test_own_stores import accepting_loss
from tests.conftest import eventually, globbed, run_command
from tests.upgrade.jobs import Chain
from tests.upgrade.make_stored_cluster import plain


class Stored:
    """What one release stored, and what it said of that."""

    def __init__(self, release, kind="cluster"):
        self.path = Path(__file__).with_name(f"{kind}-{release}.tar.gz")
        with tarfile.open(self.path) as archive:
            expected = json.load(archive.extractfile("expected.json"))
        self.jobs, self.cost = expected["jobs"], expected["cost"]
        self.ended = [name for name, job in self.jobs.items() if job["status"]["state"] in ENDED]


@pytest.fixture(scope="module", params=["0.2.0", "0.3.0", "0.4.0"])
def stored(request):
    return Stored(request.param)


def unpack(stored, folder):
    """The stored cluster in `folder`, with a name, ports and credentials of its own."""
    with tarfile.open(stored.path) as archive:
        archive.extractall(folder, filter="data")
    directory, authority = folder / "cluster", Authority.create()
    (folder / "authority.json").write_bytes(authority.dump())
    saved = json.loads((folder / "authority.json").read_text())
    values = {
        "DIRECTORY": directory,
        "NAME": f"ebbtide-{secrets.token_hex(6)}",
        "MASTER": saved["master"],
        "CREATED": saved["created"],
        "CA_PEM": json.dumps(authority.ca_pem)[1:-1],
        "OPERATOR_TOKEN": authority.secret_for("operator"),
        "CLOUD_TOKEN": authority.secret_for("cloud-token"),
        **{f"PORT_{index}": port for index, port in enumerate(choose_ports(None, 3))},
    }
    for path in directory.rglob("*.json"):
        path.write_text(re.sub(r"@(\w+)@", lambda found: str(values[found[1]]), path.read_text()))
    return attach(directory)


@pytest.fixture(scope="module", params=["up", "serve"])
def upgraded(request, stored, tmp_path_factory):
    """A client of the stored cluster. `up` writes the services' settings anew, and `serve` runs them as they were."""
    with unpack(stored, tmp_path_factory.mktemp("stored")) as cluster:
        if request.param == "up":
            run_command("up", "-C", cluster.directory, cwd=cluster.directory)
        else:
            cluster.start()
        with cluster.client() as client:
            yield client


def resume(client, name):
    """From 0.3.0 on a job is kept on the arithmetic that it began with, which was that of another computer."""
    client.resume(name, new_arithmetic=True)


def let_the_killed_job_go_on(client):
    def goes_on():
        with contextlib.suppress(RefusedError):  # it has workers: new ones, or those that were killed
            resume(client, "killed")
            return True
        return (job := client.job("killed")).term > 1 and job.state in ("running", "completed")

    eventually(goes_on)


def assert_whole_answer(stored, client, name):
    whole = stored.jobs[name]["whole"]
    assert client.wait(name, 120).state == "completed"
    assert plain(client.result(name)) == whole["result"]
    assert client.answer(name).digest == whole["digest"]
    assert plain(list(client.outputs(name))) == whole["outputs"]
    assert plain([client.state(name, block) for block in range(4)]) == whole["states"]


def assert_holds(now, before, where):
    """Every field that the release showed still has its value. There may be new fields."""
    if isinstance(before, dict):
        for key, value in before.items():
            assert_holds(now[key], value, f"{where}.{key}")
    else:
        assert now == (pytest.approx(before, rel=1e-9) if isinstance(before, float) else before), where


def assert_all_is_there(stored, client):
    assert [(job.name, job.id) for job in client.jobs()] == [
        (name, job["status"]["id"]) for name, job in stored.jobs.items()
    ]
    cost = {line.name: line.machine_minutes for line in client.cost().lines}
    assert {job.owner for job in client.jobs()} == {"operator"}
    assert [line.owner for line in client.cost(by="owner").lines] == ["operator", None]
    fixed = {line.name: line.fixed_machine_minutes for line in client.cost().lines}
    listed = {job.name: (job.how_to_resume, job.slack_s) for job in client.jobs()}
    for name in stored.ended:
        assert listed[name] == (client.job(name).how_to_resume, None)
        assert fixed[name] == pytest.approx(client.job(name).fixed_machine_minutes)
        before = stored.jobs[name]["status"]
        kept = ("state", "spec", "limits", "iteration", "saved", "term", "error", "submitted_at", "finished_at")
        assert_holds(msgspec.to_builtins(client.job(name)), {key: before[key] for key in kept}, name)
        assert [line.text for line in client.logs(name)][: len(stored.jobs[name]["logs"])] == stored.jobs[name]["logs"]
        assert cost[name] == pytest.approx(stored.cost[name], rel=0.05)
        if before["state"] == "completed":
            assert_whole_answer(stored, client, name)


def test_ended_jobs_keep_their_status_results_logs_and_cost(stored, upgraded):
    assert len(stored.ended) == 7 + ("notebook-archived" in stored.jobs)
    assert_all_is_there(stored, upgraded)
    assert upgraded.pool().max_machines == 9


def test_a_job_that_was_killed_goes_on_from_its_checkpoint_at_its_pinned_size(stored, upgraded):
    let_the_killed_job_go_on(upgraded)
    assert_whole_answer(stored, upgraded, "killed")
    assert upgraded.job("killed").pinned == 3
    assert sum("the chain has begun" in line.text for line in upgraded.logs("killed")) <= 1


@pytest.mark.parametrize("name", ["suspended", "plate-suspended"])
def test_a_suspended_job_resumes_from_its_checkpoint(stored, upgraded, name):
    before = upgraded.job(name)
    assert (before.state, before.saved) == ("suspended", stored.jobs[name]["status"]["saved"])
    resume(upgraded, name)
    assert_whole_answer(stored, upgraded, name)
    assert any(f"from iteration {before.saved} " in line.text for line in upgraded.logs(name))


def test_the_variables_and_files_of_0_4_0_are_kept_even_if_its_empty_folders_are_not(tmp_path):
    stored = Stored("0.4.0")
    with unpack(stored, tmp_path) as cluster:
        (cluster.directory / "checkpoints/.drafts").rmdir()
        run_command("up", "-C", cluster.directory, cwd=tmp_path)
        with cluster.client() as client:
            resume(client, "notebook-suspended")
            for name, pages in ("notebook-archived", [1]), ("notebook-suspended", [1, 51, 101]):
                assert_whole_answer(stored, client, name)
                files = {path.name: path.read_text() for path in client.save_files(name, tmp_path / name)}
                assert files == {f"page-{page}.txt": f"written in iteration {page}" for page in pages}


def test_a_lost_catalogue_is_rebuilt_without_the_jobs_of_another_old_cluster_in_the_same_store(tmp_path):
    ours, theirs = Stored("0.4.0"), unpack(Stored("0.3.0"), tmp_path / "theirs")
    with unpack(ours, tmp_path) as cluster, cluster.client() as client:
        store = cluster.directory / "checkpoints"
        run_command("up", "-C", cluster.directory, cwd=tmp_path)
        client.delete(deleted := ours.jobs["failed-archived"]["status"]["id"])
        eventually(lambda: not (store / "jobs" / deleted).exists() and any(store.glob("owners/*.inherited")))
        eventually(lambda: "erasing" not in stored_folders(cluster))
        cluster.down()
        shutil.copytree(theirs.directory / "checkpoints/jobs" / deleted, store / "jobs" / deleted)
        shutil.rmtree(store / "archive")
        run_command("up", "-C", cluster.directory, cwd=tmp_path)
        assert {job.name for job in client.jobs()} == set(ours.jobs) - {"failed-archived"}


@pytest.mark.parametrize("has_run", [True, False], ids=["after the upgrade", "before it"])
def test_an_old_releases_ended_jobs_are_listed_once_the_loss_of_the_records_is_accepted(has_run, tmp_path):
    stored = Stored("0.4.0")
    with unpack(stored, tmp_path) as cluster, cluster.client() as client:
        if has_run:
            run_command("up", "-C", cluster.directory, cwd=tmp_path)
            eventually(lambda: any(cluster.directory.glob("checkpoints/owners/*.inherited.copy")))
            cluster.down()
        else:
            configure(cluster.config)
        for _ in range(1 if has_run else 2):
            shutil.rmtree(cluster.directory / "records")
            with accepting_loss(cluster):
                eventually(lambda: {"notebook-archived", "failed-archived"} <= {job.name for job in client.jobs()})
                assert_whole_answer(stored, client, "notebook-archived")


def stored_folders(cluster):
    (path,) = cluster.directory.glob("records/*.sqlite")
    with contextlib.closing(sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)) as database:
        return {key.decode().partition("/")[0] for (key,) in database.execute("SELECT key FROM records")}


def test_a_cluster_that_was_configured_and_never_started_gets_its_records(tmp_path):
    with unpack(Stored("0.4.0"), tmp_path) as cluster:
        for folder in "records", "checkpoints/jobs", "checkpoints/archive":
            shutil.rmtree(cluster.directory / folder)
        run_command("up", "-C", cluster.directory, cwd=tmp_path)
        run_command(
            "submit",
            "ebbtide.examples.heat:Heat",
            "-p",
            "size=8",
            "-p",
            "blocks=1",
            "-C",
            cluster.directory,
            cwd=tmp_path,
        )


@pytest.mark.parametrize("name", ["failed-archived", "failed", "cancelled-archived", "cancelled"])
def test_a_job_that_was_cut_short_shows_what_it_had_saved(stored, upgraded, name):
    saved = stored.jobs[name]["status"]["saved"]
    assert plain(list(upgraded.outputs(name))) == [
        output for output in stored.jobs[name]["whole"]["outputs"] if output[0] < saved
    ]
    assert plain(upgraded.state(name, 1)) == plain(ebbtide.run(Chain, saved).states[1])


@pytest.mark.parametrize("name", ["completed-archived", "completed", "killed"])
def test_a_submission_id_still_counts(stored, upgraded, name):
    with pytest.raises(RefusedError, match=stored.jobs[name]["status"]["id"]):
        upgraded.submit("ebbtide.examples.heat:Heat", {"size": 8, "blocks": 1}, submission_id=f"id-{name}")


def test_all_is_still_there_after_this_version_has_run_and_restarted(stored, tmp_path):
    with unpack(stored, tmp_path) as cluster:
        run_command("up", "-C", cluster.directory, cwd=tmp_path)
        with cluster.client() as client:
            let_the_killed_job_go_on(client)
            assert_whole_answer(stored, client, "killed")
            # Every ended job moves to the archive, so the next leader has to read them from there.
            eventually(lambda: len(globbed(cluster.directory, "checkpoints/jobs/*/ended-*[0-9]")) > len(stored.ended))
            cluster.restart(cluster.services("controller"))
            assert_all_is_there(stored, client)
            for name in "cancelled", "cancelled-archived":
                resume(client, name)
            for name in "cancelled", "cancelled-archived":
                assert_whole_answer(stored, client, name)


def test_down_with_no_controller_leaves_the_records_as_the_earlier_release_can_open_them(stored, tmp_path, monkeypatch):
    def records():
        return {path: path.read_bytes() for path in (cluster.directory / "records").iterdir() if path.is_file()}

    cluster, swept = unpack(stored, tmp_path), Mock(return_value=([], []))
    local = [service for service in cluster.local_services() if service.kind != "cloud"]  # as with EC2
    monkeypatch.setattr(cluster, "local_services", lambda: local)
    monkeypatch.setattr(shutdown, "sweep_machines", swept)
    before = records()
    cluster.down()
    assert swept.called and before and records() == before


@pytest.mark.parametrize("release", ["0.2.0", "0.4.0"])
def test_a_scrub_gives_every_stored_state_a_second_copy(release, tmp_path):
    with unpack(old := Stored(release), tmp_path) as cluster:
        cluster.start()
        with cluster.client() as client:
            name = next(name for name in old.ended if old.jobs[name]["status"]["state"] == "completed")
            ref, states = SavedData(client._transport, name)._newest.ref, plain(client.state(name, 0))
            (manifest,) = cluster.directory.glob(f"**/{ref.key}")
            blobs = open_blobs(DirectorySpec(str(manifest).removesuffix(ref.key)))
            (scrub := Scrub(blobs)).checkpoint(ref)
            scrub.finish()
            blobs.delete([extent.key for extent in CheckpointReader(blobs).manifest(ref).blocks])
            assert not scrub.losses and plain(client.state(name, 0)) == states
