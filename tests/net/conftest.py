"""Linux dials any loopback address from 127.0.0.1. So a listener on 127.0.0.2 counts as another host, with TLS."""

import os

import pytest

from ebbtide.net import cable
from ebbtide.net.authority import Authority


@pytest.fixture(params=["127.0.0.1", "127.0.0.2"], ids=["plain", "tls"])
def host(request):
    return request.param


@pytest.fixture(scope="session")
def authority():
    return Authority.create()


@pytest.fixture
def cut(tmp_path, monkeypatch):
    """Call it with True to cut this process's cable, and False to mend it."""
    with open(tmp_path / "cable", "wb", buffering=0) as file:
        file.write(b"\0")
        monkeypatch.setenv(cable.FILE_VARIABLE, file.name)
        yield lambda state: os.pwrite(file.fileno(), bytes([state]), 0)
