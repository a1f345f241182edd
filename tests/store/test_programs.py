"""Which versions of etcd and Garage are run, and with which flags."""

import subprocess

import pytest

from ebbtide.cluster import ClusterConfig, ClusterError, up
from ebbtide.store.servers.programs import LaunchError, find_etcd, find_garage
from tests.store.rig import PATIENCE_S, Rig, eventually

FEATURES = "[features: lmdb, sqlite]"


def pretend(folder, program, version, otherwise=":"):
    """A program that prints this version, and runs a shell command for any other arguments."""
    folder.mkdir(exist_ok=True)
    (folder / program).write_text(f'#!/bin/sh\nif [ "$1" = --version ]; then echo "{version}"; else {otherwise}; fi\n')
    (folder / program).chmod(0o700)
    return folder


def pretend_etcd(folder, version, otherwise=":"):
    for tool in "etcdctl", "etcdutl":
        pretend(folder, tool, "")
    return pretend(folder, "etcd", f"etcd Version: {version}", otherwise)


@pytest.mark.parametrize("version", ["3.3.25", "3.4.9", "3.5.0", "3.5.5", "4.0.0"])
def test_an_unfit_etcd_is_refused_before_anything_is_written(version, tmp_path, monkeypatch):
    monkeypatch.setenv("EBBTIDE_SERVERS", str(pretend_etcd(tmp_path / "bin", version)))
    with pytest.raises(ClusterError, match=f"is etcd {version}; Ebbtide needs"):
        up(ClusterConfig(directory=str(tmp_path / "cluster"), replicated=True))
    assert not (tmp_path / "cluster").exists()


@pytest.mark.parametrize(
    "version, warned, tool",
    [
        ("3.4.16", True, "etcdctl"),
        ("3.4.23", False, "etcdctl"),
        ("3.5.16", False, "etcdctl"),
        ("3.7.1", True, "etcdutl"),
    ],
)
def test_a_fit_etcd_is_found_with_its_tool(version, warned, tool, tmp_path):
    etcd = find_etcd(pretend_etcd(tmp_path, version))
    assert (bool(etcd.warning), etcd.defragmenter) == (warned, str(tmp_path / tool))


@pytest.mark.parametrize(
    "version, commands, fit",
    [
        (f"garage v2.2.0 {FEATURES}", "", True),
        (f"garage cargo:2.1.0 {FEATURES}", "", True),
        (f"garage git:23647ad-modified {FEATURES}", "json-api", True),
        (f"garage git:1234567 {FEATURES}", "", False),
        (f"garage v1.1.0 {FEATURES}", "", False),
        (f"garage v3.0.0 {FEATURES}", "json-api", False),
        ("garage v2.2.0 [features: lmdb]", "", False),
    ],
)
def test_only_garage_2_with_sqlite_is_run(version, commands, fit, tmp_path):
    pretend(tmp_path, "garage", version, f"echo {commands}")
    if fit:
        assert find_garage(tmp_path) == str(tmp_path / "garage")
    else:
        with pytest.raises(LaunchError, match="needs Garage 2"):
            find_garage(tmp_path)


def test_a_launcher_checks_its_server_at_every_start(tmp_path):
    rig = Rig(tmp_path, "etcd", programs=str(pretend_etcd(tmp_path / "bin", "3.5.2")))
    refusal = subprocess.run(rig.members[0].command, capture_output=True, text=True, timeout=PATIENCE_S)
    assert refusal.returncode == 1 and "is etcd 3.5.2" in refusal.stderr


def test_a_new_etcd_is_given_no_experimental_flag(tmp_path):
    said = tmp_path / "flags"
    rig = Rig(tmp_path, "etcd", programs=str(pretend_etcd(tmp_path / "bin", "3.7.1", f'echo "$@" >> {said}')))
    rig.start(0, 1, 2)
    try:
        eventually(lambda: said.exists() and said.read_text(), "etcd is started")
    finally:
        rig.kill(0, 1, 2)
    assert "--peer-skip-client-san-verification" in said.read_text() and "experimental" not in said.read_text()
