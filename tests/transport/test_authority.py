"""The certificates that a cluster's authority issues."""

import ssl

import pytest

from ebbtide.transport.authority import Authority
from ebbtide.transport.encryption import Tunnel
from ebbtide.transport.identity import client_context, server_context, tls_name


def connect(client, server, name):
    ends, data = [Tunnel(client, name), Tunnel(server, None)], b""
    for end in ends * 2:
        list(end.unwrap(data))
        data = end.wrap(b"")
    return all(end.established for end in ends)


def test_a_saved_authority_issues_the_same_bytes_and_keeps_them_out_of_logs(authority, tmp_path):
    (tmp_path / "authority").write_bytes(authority.dump())
    identity = Authority.load(tmp_path / "authority").issue("launch-1")
    assert identity == authority.issue("launch-1")
    assert identity.secret != authority.secret_for("launch-2")
    assert identity.secret not in repr(identity)
    (tmp_path / "authority").write_text("{}")
    with pytest.raises(ValueError, match="not an Ebbtide authority"):
        Authority.load(tmp_path / "authority")


def test_a_certificate_serves_its_own_name_and_hosts_alone(authority):
    client = client_context(authority.ca_pem)
    server = server_context(authority.issue("job-A", ["10.0.0.1", "head.example"]))
    assert all(connect(client, server, name) for name in (tls_name("job-A"), "10.0.0.1", "head.example"))
    for name in ("job-a", "controller"):
        with pytest.raises(ssl.SSLCertVerificationError):
            connect(client, server, tls_name(name))


def test_a_store_that_asks_for_client_certificates_admits_no_job_or_machine(authority, tmp_path):
    identity = authority.issue("store")
    (tmp_path / "pem").write_text(identity.cert_pem + identity.key_pem)
    store = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cadata=authority.ca_pem)
    store.load_cert_chain(tmp_path / "pem")
    store.verify_mode = ssl.CERT_REQUIRED
    assert connect(client_context(authority.ca_pem, authority.issue("controller")), store, "store")
    for name in ("job-1", "launch-1"):
        with pytest.raises(ssl.SSLError, match="purpose"):
            connect(client_context(authority.ca_pem, authority.issue(name)), store, "store")
