"""`down --erase` takes only the cluster that is meant, and making or erasing a cluster can be repeated."""

import json
import shlex
import shutil

import pytest

from ebbtide.base.linked_data import linked_from
from ebbtide.base.tomlfile import from_table
from ebbtide.cluster import ClusterConfig, ClusterError, ConfigError, attach, configure, deployment
from ebbtide.cluster.services import stop_all
from tests.conftest import eventually, run_command


def configured(directory, **settings):
    return configure(from_table({"directory": str(directory), **settings}, ClusterConfig))


def test_the_cluster_of_a_folder_above_is_erased_only_if_it_is_named(tmp_path):
    above, trial = configured(tmp_path / ".ebbtide"), configured(tmp_path / "trial/.ebbtide")
    assert f"Erased {trial.directory}." in run_command("down", "--erase", cwd=tmp_path / "trial").stdout
    assert str(above.directory) in run_command("down", "--erase", cwd=tmp_path / "trial", status=1).stderr
    assert attach(above.directory).name == above.name
    run_command("down", "--erase", "-C", "../.ebbtide", cwd=tmp_path / "trial")
    assert not above.directory.exists()


def test_the_advice_to_erase_names_its_cluster(tmp_path):
    here, meant = configured(tmp_path / ".ebbtide"), configured(tmp_path / "a trial")
    with pytest.raises(ConfigError, match="cannot change") as refusal:
        configured(meant.directory, speed=2)
    run_command(*shlex.split(str(refusal.value).split("`")[-2])[1:], cwd=tmp_path)
    assert here.directory.exists() and not meant.directory.exists()


@pytest.mark.parametrize("then", ["erase", "configure"])
def test_an_erasure_that_was_cut_short_is_finished(then, tmp_path, monkeypatch):
    cluster, remove = configured(tmp_path / "cluster"), deployment._remove

    def until_checkpoints(path):
        if path.name == "checkpoints":
            raise KeyboardInterrupt
        remove(path)

    with monkeypatch.context() as patched, pytest.raises(KeyboardInterrupt):
        patched.setattr(deployment, "_remove", until_checkpoints)
        cluster.down(erase=True)
    if then == "erase":
        run_command("down", "--erase", "-C", cluster.directory, cwd=tmp_path)
        assert not cluster.directory.exists()
    else:
        assert configured(cluster.directory).name != cluster.name
        assert not (cluster.directory / "checkpoints/owners" / cluster.name).exists()


def test_a_linked_folder_is_unlinked_and_named(tmp_path):
    cluster = configured(tmp_path / "cluster")
    (cluster.directory / "checkpoints").symlink_to(shutil.move(cluster.directory / "checkpoints", tmp_path / "larger"))
    assert str(tmp_path / "larger") in run_command("down", "--erase", "-C", cluster.directory, cwd=tmp_path).stdout
    assert not cluster.directory.exists()


@pytest.mark.parametrize("shared", ["checkpoints", "checkpoints/theirs"])
def test_a_checkpoint_folder_that_another_cluster_uses_is_left_and_named(shared, tmp_path):
    ours = configured(tmp_path / "ours")
    theirs = configured(tmp_path / "theirs", stores={"checkpoints": str(ours.directory / shared)})
    said = run_command("down", "--erase", "-C", ours.directory, cwd=tmp_path).stdout
    assert f"{ours.directory / 'checkpoints'} is still there" in said and theirs.name in said
    assert (ours.directory / shared / "owners" / theirs.name).exists()
    assert [path.name for path in ours.directory.iterdir()] == ["checkpoints"]
    assert configured(ours.directory).name != ours.name
    assert (ours.directory / shared / "owners" / theirs.name).exists()


def test_a_checkpoint_folder_that_was_erased_is_not_said_to_be_left(tmp_path):
    cluster = configured(tmp_path / "cluster", stores={"checkpoints": str(tmp_path / "cluster/checkpoints")})
    assert "still there" not in run_command("down", "--erase", "-C", cluster.directory, cwd=tmp_path).stdout
    assert not cluster.directory.exists()


def test_a_first_configure_that_failed_can_be_repeated_with_other_settings(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(ClusterError, match="cannot make the checkpoint store"):
        configured(tmp_path / "cluster", stores={"checkpoints": str(tmp_path / "file/below")})
    assert configured(tmp_path / "cluster").services()


def test_a_cluster_with_a_bucket_has_no_garage(tmp_path):
    bucket = {"endpoints": ["http://127.0.0.1:9"], "bucket": "b", "region": "r", "access_key": "a", "secret_key": "s"}
    cluster = configured(tmp_path / "cluster", replicated=True, stores={"s3": bucket})
    assert cluster.services("etcd") and not cluster.services("garage")


def test_an_endpoint_that_ends_in_the_bucket_is_refused(tmp_path):
    bucket = {"bucket": "b", "region": "r", "access_key": "a", "secret_key": "s"}
    with pytest.raises(ConfigError, match="take /b off it"):
        configured(tmp_path / "cluster", stores={"s3": bucket | {"endpoints": ["http://127.0.0.1:9/b/"]}})


def test_the_cloud_may_be_on_any_loopback_address(start_cluster):
    start_cluster(cloud={"host": "127.0.0.2"}).down(erase=True)


def test_down_names_the_services_that_it_cannot_stop(tmp_path):
    cluster = configured(tmp_path / "cluster", cloud={"local_machines": False})
    said = run_command("down", "-C", cluster.directory, cwd=tmp_path).stdout
    assert "cloud-host on any host" in said and "no process or machine left" not in said


def test_erasing_removes_its_part_of_the_shared_folder_and_names_a_members_own_volume(tmp_path):
    (shared := tmp_path / "shared").mkdir()
    cluster = configured(tmp_path / "cluster", replicated=True, stores={"shared": str(shared)})
    for name in cluster.name, "another":
        (shared / name / "job").mkdir(parents=True)
    settings = cluster.services("garage")[0].folder / "settings.json"
    settings.write_text(json.dumps(json.loads(settings.read_text()) | {"data": str(tmp_path / "volume")}))
    said = run_command("down", "--erase", "-C", cluster.directory, cwd=tmp_path).stdout
    assert f"{tmp_path / 'volume'} is still there" in said
    assert [path.name for path in shared.iterdir()] == ["another"]


@pytest.mark.parametrize("store", ["checkpoints", "checkpoints/theirs"])
def test_erasing_leaves_the_results_that_an_old_cluster_keeps_in_the_directory(store, tmp_path):
    cluster = configured(tmp_path / "cluster")
    (result := cluster.directory / store / "jobs/of-another/output/result").parent.mkdir(parents=True)
    result.touch()
    said = run_command("down", "--erase", "-C", cluster.directory, cwd=tmp_path)
    assert result.exists() and "jobs/of-another" in said.stdout
    assert configured(cluster.directory).name != cluster.name and result.exists()


def test_erasing_takes_the_clusters_own_jobs_whether_archived_or_only_on_record(start_cluster, tmp_path):
    cluster = start_cluster(cloud={"boot_s": [3000, 3000]})
    (project := tmp_path / "project").mkdir()
    with cluster.client() as client:
        archived, _ = (client.run(["true"], 1, directory=project).id for _ in range(2))
        client.cancel(archived)
    eventually(lambda: list(cluster.directory.glob("checkpoints/jobs/*/ended-*")), 60)
    stop_all(cluster.services("controller"))
    cluster.down(erase=True)
    assert not (cluster.directory / "checkpoints").exists()


def test_erasing_a_cluster_of_several_hosts_names_their_copies(tmp_path):
    hosts = [f"store-{name}.invalid" for name in "abc"]
    places = {"cloud": {"host": hosts[0]}, "controllers": {"hosts": ["head.invalid"]}, "stores": {"hosts": hosts}}
    cluster = configured(tmp_path / "cluster", replicated=True, **places)
    left = " ".join(deployment.stored_elsewhere(cluster.deployment))
    assert all(name in left for name in (*hosts, "head.invalid", str(cluster.directory)))


def test_erasing_leaves_the_users_folders_whose_names_this_cluster_does_not_use(tmp_path):
    (tmp_path / "shared").mkdir()
    cluster = configured(tmp_path / "project", replicated=True, stores={"shared": str(tmp_path / "shared")})
    names = {"checkpoints", "records", "job-directories", "join.json"}
    for name in names:
        (cluster.directory / name).mkdir()
        (cluster.directory / name / "notes").touch()
    run_command("down", "--erase", "-C", cluster.directory, cwd=tmp_path)
    assert {path.parent.name for path in cluster.directory.glob("*/notes")} == names
    assert {path.name for path in cluster.directory.iterdir()} == names


@pytest.mark.parametrize(
    "inner", ["services/garage-0/data/blocks", "services/etcd-1/data/member/wal", "checkpoints/jobs", "services/reaper"]
)
def test_data_that_is_linked_to_another_disk_is_backed_up_and_hidden(tmp_path, inner):
    cluster, disk = configured(tmp_path / "cluster", replicated=inner.startswith("services")), tmp_path / "disk"
    (link := cluster.directory / inner).mkdir(parents=True, exist_ok=True)
    link.symlink_to(link.rename(disk))
    (disk / "loop").symlink_to(disk)
    assert deployment.data_folders(cluster.deployment) == [cluster.directory, disk]
    assert disk in linked_from(cluster.directory / inner.partition("/")[0])
