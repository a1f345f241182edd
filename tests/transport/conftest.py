"""Linux dials any loopback address from 127.0.0.1. So a listener on 127.0.0.2 counts as another host, with TLS."""

import functools

import pytest

from ebbtide.cloud.simulated import cable
from ebbtide.transport.authority import Authority
from ebbtide.transport.network import Network


@pytest.fixture(params=["127.0.0.1", "127.0.0.2"], ids=["plain", "tls"])
def host(request):
    return request.param


@pytest.fixture(scope="session")
def authority():
    return Authority.create()


@pytest.fixture(params=["real", "simulated"])
def network(request):
    return Network() if request.param == "real" else request.getfixturevalue("simulated")


@pytest.fixture
def simulated(tmp_path, monkeypatch):
    """A simulated machine's network. Call its `cut` with True to cut the cable, and with False to mend it."""
    path = tmp_path / "cable"
    cable.set_cut(path, False)
    monkeypatch.setenv(cable.FILE_VARIABLE, str(path))
    network = cable.Cable()
    network.cut = functools.partial(cable.set_cut, path)
    return network
