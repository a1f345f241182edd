"""Runs the manual's backup and restore as they are written."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cluster.test_erase import configured
from tests.cluster.test_read_only_folders import AS_A_USER
from tests.conftest import run_command
from tests.docs.pages import listings
from tests.upgrade.installs import FIRST_WITH_IMAGES, Install

BACK_UP, RESTORE = listings("docs/operating.md", "sh")[:2]
CLUSTER = 'directory = "cluster"\nspeed = 20\n'
pytestmark = pytest.mark.long


def shell(folder, *scripts, launcher=()):
    """The manual's own blocks stop by themselves, so they run without `-e`, as in an operator's shell."""
    text = "\n".join(scripts).replace("/var/lib/ebbtide", f"{folder}/cluster").replace("/backup/", f"{folder}/")
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    environment = os.environ | {"PATH": path, "EBBTIDE_CLUSTER": f"{folder}/cluster"}
    ending = "trap 'ebbtide down --now >&2' EXIT\n"
    return subprocess.run(
        [*launcher, "bash", "-c", ending + text], cwd=folder, env=environment, capture_output=True, text=True
    )


def test_a_restore_brings_a_job_back_onto_a_volume_within_the_directory(tmp_path):
    (tmp_path / "cluster.toml").write_text(CLUSTER)
    (tmp_path / "case").mkdir()
    before = """
    ebbtide up cluster.toml && ebbtide down && cp -a cluster/checkpoints volume || exit
    mount --bind volume cluster/checkpoints && ebbtide up -C cluster || exit
    (cd case && ebbtide run -n 1 --name one -- echo the answer) >&2 || exit
    """
    after = "ebbtide logs one && mountpoint cluster/checkpoints"
    launcher = ["unshare", "--mount", *(["--map-root-user"] if os.geteuid() else [])]
    done = shell(tmp_path, before, BACK_UP, "ebbtide delete one || exit", RESTORE, after, launcher=launcher)
    assert done.returncode == 0 and "the answer" in done.stdout, done.stderr


def test_an_ordinary_user_backs_up_and_restores_though_folders_are_closed(tmp_path):
    (tmp_path / "cluster.toml").write_text(CLUSTER)
    leave_closed = """
    ebbtide down >&2 && mkdir -p cluster/{notes,job-directories/left} || exit
    touch cluster/{notes,job-directories/left}/file
    chmod 555 cluster/notes && chmod 0 cluster/job-directories/left || exit
    """
    steps = leave_closed, BACK_UP, "echo backup $?", leave_closed, RESTORE, "echo restore $?"
    done = shell(tmp_path, "ebbtide up cluster.toml", *steps, launcher=AS_A_USER)
    assert "backup 0\n" in done.stdout and done.stdout.endswith("restore 0\n"), done.stderr


def test_a_backup_that_fails_stops_and_is_never_restored(tmp_path):
    (tmp_path / "cluster.toml").write_text(CLUSTER)
    full_disk = "cp() { return 1; }"
    done = shell(
        tmp_path, "ebbtide up cluster.toml", full_disk, BACK_UP, "echo backup $?; unset cp", RESTORE, "echo restore $?"
    )
    assert done.stdout.endswith("backup 1\nrestore 1\n"), done.stderr
    assert (tmp_path / "cluster/deployment.json").exists()


def test_the_backup_of_an_upgrade_opens_in_the_old_release(wheel_of, tmp_path):
    (tmp_path / "cluster.toml").write_text(CLUSTER)
    (tmp_path / "case").mkdir()
    old = Install(tmp_path / "old", wheel_of(FIRST_WITH_IMAGES))
    with old.up(tmp_path):
        old.ebbtide("run", "-C", "../cluster", "-n", 1, "--name", "one", "--", "true", cwd=tmp_path / "case")
    without_the_start = RESTORE.partition("  ebbtide up")[0] + ")"
    done = shell(tmp_path, BACK_UP, "[ $? = 0 ] || exit 1", without_the_start)
    assert done.returncode == 0, done.stderr
    with old.up(tmp_path):
        old.ebbtide("status", "-C", "cluster", "one", cwd=tmp_path)


def test_a_host_that_has_only_its_own_services_is_backed_up(tmp_path):
    cluster = configured(tmp_path / "first", replicated=True)
    shutil.copytree(cluster.directory / "services/garage-1", member := tmp_path / "second/services/garage-1")
    (member / "data").symlink_to(tmp_path / "disk")
    said = run_command("services", "--folders", "-C", "second", cwd=tmp_path).stdout
    assert said.split() == [str(tmp_path / "second"), str(tmp_path / "disk")]


def test_no_backup_is_offered_whose_restore_would_take_another_clusters_jobs(tmp_path):
    ours, theirs = (configured(tmp_path / name, stores={"checkpoints": str(tmp_path / "store")}) for name in "ab")
    assert theirs.name in run_command("services", "--folders", "-C", ours.directory, cwd=tmp_path, status=1).stderr


def test_an_erased_cluster_does_not_keep_the_next_from_a_backup(tmp_path):
    ours, erased = (configured(tmp_path / name, stores={"checkpoints": str(tmp_path / "store")}) for name in "ab")
    run_command("down", "--erase", "-C", erased.directory, cwd=tmp_path)
    said = run_command("services", "--folders", "-C", ours.directory, cwd=tmp_path).stdout
    assert said.split() == [str(ours.directory), str(tmp_path / "store")]
