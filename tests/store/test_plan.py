"""The plan from which a cluster's store servers are started."""

import subprocess

import pytest

from ebbtide.store.servers.plan import plan_stores
from tests.store.rig import wait_until_ready


def test_a_plan_is_kept_and_its_secrets_are_private(tmp_path):
    stores = plan_stores(tmp_path, ["a.invalid", "b.invalid", "fd00::3"], 7000)
    assert stores.records.endpoints == ["https://a.invalid:7000", "https://b.invalid:7006", "https://[fd00::3]:7012"]
    assert plan_stores(tmp_path, ["a.invalid", "b.invalid", "fd00::3"]) == stores
    assert not any(path.stat().st_mode & 0o077 for path in tmp_path.rglob("*"))
    with pytest.raises(ValueError, match="were planned for"):
        plan_stores(tmp_path)


@pytest.mark.parametrize(
    ("hosts", "port", "words"),
    [
        (["a", "b"], None, "3 hosts or more"),
        (["a", "b", "c", "b"], None, "b only once"),
        (["a", "b", "c:80"], None, "without a port"),
        (["a"] * 3, 65530, "first port"),
    ],
)
def test_bad_plans_are_refused(tmp_path, hosts, port, words):
    with pytest.raises(ValueError, match=words):
        plan_stores(tmp_path, hosts, port)


def test_a_missing_program_is_named(tmp_path):
    stores = plan_stores(tmp_path, programs=tmp_path)
    failure = subprocess.run(stores.members[0].command, capture_output=True, text=True)
    assert failure.returncode == 1 and f"etcd is not in {tmp_path}" in failure.stderr
    with pytest.raises(TimeoutError, match="garage-2: no answer"):
        wait_until_ready(stores, 0)
