"""No pattern, folder or link ships a cluster's files, which hold its secrets."""

import shutil

import pytest

from ebbtide import JobError
from ebbtide.base.history import History
from ebbtide.cluster import ClusterConfig
from ebbtide.cluster.cluster import configure
from ebbtide.job.environment import looks_secret
from ebbtide.job.loading.project import find_project
from ebbtide.job.loading.whole_folder import plan_folder
from ebbtide.store.blobs import DirectorySpec
from ebbtide.store.marks import mark_regardless
from tests.job.test_shipping import JOB, write

OWN = {
    "cases/services/bus/service.json": '{"kind": "bus"}',
    "job.py": JOB,
    "cases/plate.json": "{}",
    "cases/client.json": '{"name": "Ada"}',
    "grid.zarr/.zarray": "{}",
}


def shipped(folder, *patterns):
    files = find_project(f"{folder}/job.py:Solver").plan(patterns).files
    return {str(file.relative_to(folder)) for file in files if file.is_file()}


@pytest.mark.parametrize("directory", [".ebbtide", "state", "cases/deep/state", "."])
def test_patterns_leave_out_a_clusters_files(tmp_path, directory):
    write(tmp_path, OWN)
    configure(ClusterConfig(str(cluster := tmp_path / directory)))
    (tmp_path / "cases/link.txt").symlink_to(cluster / "authority.json")
    shutil.copy(cluster / "client.json", tmp_path / "cases/production.json")
    assert shipped(tmp_path, ".", "*", "**/*", "**/*.json") == set(OWN)
    with pytest.raises(JobError, match="belongs to a cluster"):
        shipped(tmp_path, f"{directory}/authority.json")


def test_a_clusters_secrets_are_known_under_any_name_and_outside_its_directory(tmp_path):
    keys, etcd = 'access_key = "a"\r\nsecret_key = "b"', '[stores.etcd]\nkey_file = "a/etcd.pem"'
    write(tmp_path, own := OWN | {"etcd.toml": etcd, "deck.toml": 'secret_key = "of the plot"'})
    write(tmp_path, {"s3.toml": f"\ufeff[stores.s3]\r\n{keys}", "ec2.toml~": f"[cloud.ec2]\n{keys}", "a/etcd.pem": ""})
    write(tmp_path, {"shared/ebbtide-0123456789ab/job/0/tree/file": "", ".ssh/id": ""})
    configure(ClusterConfig(str(cluster := tmp_path / ".ebbtide")))
    shutil.copy(cluster / "client.json", tmp_path / "alice.token")
    shutil.copy(cluster / "authority.json", tmp_path / "authority.bak")
    mark_regardless(DirectorySpec(str(tmp_path / "saved")), "ebbtide-0123456789ab")
    History("client", tmp_path / "cases").close()
    for files in find_project(f"{tmp_path}/job.py:Solver").plan(["**/*"]).files, plan_folder(tmp_path).files:
        assert {str(file.relative_to(tmp_path)) for file in files if file.is_file()} == set(own)


def test_a_password_in_a_url_is_known_whatever_its_characters():
    assert all(looks_secret("URL", url) for url in ("postgres://me:a/b@db/runs", "smtp://me@example.org:a@mail"))
    assert not any(looks_secret("URL", url) for url in ("ssh://git@host:22/repo", "https://host/repo.git@v1"))
