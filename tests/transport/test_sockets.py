"""Which addresses a service listens on."""

import socket

import pytest

from ebbtide.transport import sockets


@pytest.mark.parametrize(
    ("addresses", "bound"), [(["::1"], "::"), (["::1", "127.0.0.1"], "0.0.0.0"), (["127.0.0.1"], "0.0.0.0")]
)
def test_a_service_listens_in_a_family_in_which_its_name_has_an_address(addresses, bound, monkeypatch):
    found = [each for address in addresses for each in socket.getaddrinfo(address, None)]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_: found)
    monkeypatch.setattr(socket, "create_server", lambda _, family, backlog: family)
    assert sockets.listen_address("name") == bound
    assert sockets.listen("name") == (socket.AF_INET6 if bound == "::" else socket.AF_INET)
