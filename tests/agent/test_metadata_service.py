"""A host whose metadata service a job could reach takes no isolated job. The service is a socket on loopback."""

import os
import shutil
import subprocess
import sys

import pytest

from ebbtide.agent.metadata_service import why_keys_are_open
from ebbtide.base.isolation import ACCOUNT
from ebbtide.store.blobs import DirectorySpec, S3Spec

TRIAL = f"""
import socket, subprocess
from ebbtide.agent.metadata_service import why_keys_are_open
from ebbtide.store.blobs import S3Spec
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
service = socket.create_server(("127.0.0.1", 8169))
store = S3Spec([], "bucket", "", "", "region", metadata_url="http://127.0.0.1:8169")
print(why_keys_are_open(store))
rule = "table inet t {{ chain output {{ type filter hook output priority 0; meta skuid {ACCOUNT} reject; }}; }}"
subprocess.run(["nft", rule], check=True)
print(why_keys_are_open(store))
service.close()
print(why_keys_are_open(store))
"""


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("nft"), reason="it needs root and nft")
def test_only_a_firewall_for_the_account_closes_the_service():
    said = subprocess.run(["unshare", "--net", sys.executable, "-c", TRIAL], capture_output=True, text=True, check=True)
    is_open, is_closed, is_down = said.stdout.splitlines()
    assert "Close that address" in is_open and not is_closed and "does not answer" in is_down


def test_an_ordinary_users_job_always_reaches_what_its_worker_does(monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: 1000)
    assert "as root" in why_keys_are_open(S3Spec([], "bucket", "", "", "region", metadata_url="http://127.0.0.1:9"))
    assert not why_keys_are_open(S3Spec([], "bucket", "key", "secret", "region"))
    assert not why_keys_are_open(DirectorySpec("/store"))
