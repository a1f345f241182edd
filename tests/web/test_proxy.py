"""The commands and the page behind a real nginx, set up as the manual says."""

import json
import os
import shutil
import socket
import subprocess
import sys

import pytest
from playwright.sync_api import expect

from ebbtide.client import Client, ClientError, RefusedError, UnreachableError
from ebbtide.client.access import read_access
from ebbtide.cluster.ports import choose_ports
from ebbtide.cluster.services import SETTINGS
from ebbtide.transport.authority import Authority
from tests.conftest import eventually, run_command
from tests.docs.pages import listings
from tests.web.test_pages import TALLY

NGINX = shutil.which("nginx", path=f"{os.defpath}:/usr/sbin")
pytestmark = pytest.mark.skipif(not NGINX, reason="it needs Debian's nginx-light")


@pytest.fixture
def upstream(cluster, request):
    """The leader's address. It speaks TLS, as one off loopback does, if the test asks for that."""
    address, controller = read_access(cluster.directory).addresses[0], cluster.leader()
    if getattr(request, "param", "http") == "http":
        yield address
        return
    settings = (file := controller.folder / SETTINGS).read_text()
    file.write_text(json.dumps(json.loads(settings) | {"api": address.replace("http://127.0.0.1", "0.0.0.0")}))
    controller.restart()
    yield address.replace("http:", "https:")
    file.write_text(settings)
    controller.restart()
    cluster.leader()


@pytest.fixture
def proxied(cluster, upstream, tmp_path_factory):
    """A client file. The first address leads to no controller, and the second to the leader."""
    folder, port, access = tmp_path_factory.mktemp("proxy"), choose_ports(None, 1)[0], read_access(cluster.directory)
    authority = Authority.create()
    identity = authority.issue("proxy", ["127.0.0.1"])
    (folder / "hpc.pem").write_text(identity.cert_pem)
    (folder / "hpc.key").write_text(identity.key_pem)
    shutil.copy(cluster.directory / "ca.pem", folder)
    (server,), (file,) = listings("docs/operating.md", "nginx"), listings("docs/operating.md", "json")
    with socket.socket() as nobody:  # bound, so that it refuses connections and stays ours
        nobody.bind(("127.0.0.1", 0))
        for theirs, ours in {
            "443": f"127.0.0.1:{port}",
            "/etc/nginx": str(folder),
            "ops-a:7401": f"127.0.0.1:{nobody.getsockname()[1]}",
            "https://ops-b:7403": upstream,
        }.items():
            server = server.replace(theirs, ours)
        paths = "".join(
            f"{kind}_temp_path {folder}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        )
        top = f"daemon off; master_process off; pid {folder}/pid; events {{}}"
        (folder / "nginx.conf").write_text(f"{top} http {{ access_log off; {paths} {server} }}")
        given = json.loads(file.replace("hpc.example.org", f"127.0.0.1:{port}"))
        (folder / "client.json").write_text(json.dumps(given | {"token": access.token, "ca_pem": authority.ca_pem}))
        with subprocess.Popen([NGINX, "-c", folder / "nginx.conf", "-e", folder / "errors"]) as nginx:
            try:
                eventually(lambda: (folder / "pid").exists())
                yield folder / "client.json"
            finally:
                nginx.terminate()


def edited(file, **changes):
    (other := file.with_name("edited.json")).write_text(json.dumps(json.loads(file.read_text()) | changes))
    return other


@pytest.mark.parametrize("upstream", ["https"], indirect=True)
def test_a_client_on_another_host_sends_and_fetches_large_files(proxied, tmp_path, monkeypatch):
    monkeypatch.setattr("ebbtide.client.objects.own_folder", lambda *_: None)  # or it would use the store's folder
    (tmp_path / "input").write_bytes(data := os.urandom(40 << 20))
    with Client.connect(proxied) as client:
        job = client.run(["cp", "input", "output"], 1, directory=tmp_path).id
        assert client.wait(job, 120).state == "completed"
        client.sync(job, tmp_path)
    assert (tmp_path / "output").read_bytes() == data


def test_a_user_runs_a_program(proxied, tmp_path):
    run_command("users", "add", "alice", "-C", proxied, cwd=proxied.parent)
    (tmp_path / "input").write_bytes(data := os.urandom(2 << 20))
    file = proxied.with_name("alice.client.json")
    assert read_access(file).addresses == read_access(proxied).addresses
    words = ["run", "-C", file, "-n", 1, "--name", "50% #1?", "--", "sh", "-c", "cp input output; echo done"]
    assert run_command(*words, cwd=tmp_path).stdout == "done\n"
    assert (tmp_path / "output").read_bytes() == data
    assert "completed" in run_command("status", "-C", file, "50% #1?", cwd=tmp_path).stdout


def test_a_followed_log_is_live_and_outlasts_a_restart_of_the_controller(cluster, proxied, tmp_path):
    (folder := tmp_path / "job").mkdir()
    script = f"echo first; until [ -e {tmp_path}/end ]; do sleep 0.1; done; echo last"
    with Client.connect(proxied) as client:
        job = client.run(["sh", "-c", script], 1, directory=folder).id
        command = [sys.executable, "-m", "ebbtide", "logs", "-C", proxied, job, "--follow"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as follower:
            try:
                printed = (line for line in follower.stdout if not line.startswith("ebbtide: "))
                assert "first" in next(printed)
                cluster.restart(cluster.services("controller"))
                assert client.wait_scaled(job, client.scale(job, 1, key="a+b:c").key, 60).state == "granted"
            finally:
                (tmp_path / "end").touch()
            assert [line.split()[-1] for line in printed] == ["last"]
        assert follower.returncode == 0


def test_the_page_works_under_a_path_and_says_when_its_controller_is_away(page, cluster, proxied, tmp_path):
    with Client.connect(proxied) as client:
        job = client.submit(TALLY, {"until": str(tmp_path / "end")}, workers=2, policy="fixed").id
        page.goto(f"{client.dashboard_url()}&job={job}")
    assert "/ebbtide/1/" in page.url
    expect(page.locator(".log")).to_contain_text("hello")
    page.get_by_role("link", name="Fleet").click()
    expect(page.get_by_role("link", name="tally").first).to_be_visible()
    cluster.down()
    expect(page.get_by_role("alert")).to_contain_text("does not answer")


def test_a_wrong_client_file_gets_its_cause(proxied):
    address = read_access(proxied).addresses[1]
    with Client.connect(edited(proxied, addresses=[f" {address}/"])) as client:
        assert client.jobs() == []
    with pytest.raises(ClientError, match="404, and not as a controller") as raised:
        Client.connect(edited(proxied, addresses=[address.replace("/ebbtide/", "/tide/")])).job("mine")
    assert not isinstance(raised.value, RefusedError)
    with pytest.raises(UnreachableError, match=r"no `ca_pem`.*SSL_CERT_FILE"):
        Client.connect(edited(proxied, ca_pem=None), patience_s=0).jobs()
    with pytest.raises(ClientError, match="must list addresses"):
        Client.connect(edited(proxied, addresses=[address.removeprefix("https://")]))
