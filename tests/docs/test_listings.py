"""Runs the listings of the operators' pages. tests/job/test_docs.py and tests/cli/test_manual.py run the others."""

import json
import re
import shlex
import shutil

import pytest

from ebbtide.client.access import read_access
from tests.conftest import eventually
from tests.docs.pages import ROOT, listings, shell

# Stands in for workloads/desk.json, which lasts a quarter of an hour or more.
SHORT = {
    "name": "desk",
    "seed": 1,
    "cloud": {"slots_per_machine": 4, "boot_s": [0.1, 0.2], "capacity": [[0, 2]]},
    "jobs": [
        {
            "name": "short",
            "kind": "stencil",
            "submit_s": 0,
            "workers": 2,
            "min_workers": 1,
            "max_workers": 4,
            "iterations": 10,
            "blocks": 4,
            "block_bytes": 4096,
            "work_s": [[0, 0.2]],
            "serial_s": 0,
        }
    ],
}


def typed(listing):
    return [line.removeprefix("$ ") for line in listing.splitlines()]


@pytest.fixture
def checkout(tmp_path):
    (tmp_path / "benchmarks").symlink_to(ROOT / "benchmarks")
    (tmp_path / "workloads").mkdir()
    return tmp_path


@pytest.mark.skipif(not shutil.which("curl"), reason="the listing calls curl")
@pytest.mark.story
def test_the_calls_of_the_api(start_cluster, tmp_path):
    cluster = start_cluster(cloud={"slots_per_machine": 24})
    access = read_access(cluster.directory)
    with cluster.client() as client:
        params = {"size": 48, "blocks": 24, "iterations": 10**9}
        job = client.submit("ebbtide.examples.heat:Heat", params, workers=1, policy="fixed")
        eventually(lambda: client.job(job.id).state == "running")
    status, asked, fate = (
        json.loads(shell(line, tmp_path, TOKEN=access.token, ADDRESS=access.addresses[0], no_proxy="*"))
        for line in typed(*listings("docs/api.md", "console"))
    )
    assert (status["id"], asked["workers"], fate["state"]) == (job.id, 24, "granted")


def test_configuring_several_hosts_writes_what_the_steps_copy(tmp_path):
    def here(text):
        return text.replace("/var/lib/ebbtide", f"{tmp_path}/ebbtide").replace("/opt/ebbtide/bin/", "")

    (tmp_path / "cluster.toml").write_text(here(listings("docs/deploying.md", "toml")[0]))
    (configure,), (copy, install, enable), _ = (typed(here(each)) for each in listings("docs/deploying.md", "console"))
    assert "ops-b" in shell(configure, tmp_path)
    # The other steps reach other hosts, so only the files that they name are looked for.
    assert len(shell(f"ls -d {shlex.split(copy)[2]}", tmp_path).split()) == 4
    units = shell(f"ls {shlex.split(install)[4]}", tmp_path)
    assert all(f"/{unit}.service" in units for unit in shell(f"echo {enable.split()[-1]}", tmp_path).split())


def test_planning_the_stores_by_hand(tmp_path):
    (tmp_path / "plan.py").write_text(*listings("journal/outside-services.md", "python"))
    assert "store-c" in shell("python plan.py", tmp_path)
    for line in listings("journal/outside-services.md", "sh")[-1].splitlines():
        assert (tmp_path / "stores" / line.split()[-1]).is_file()


async def test_striking_a_machine(start_cluster):
    cluster = start_cluster(pool={"spare_machines": 1})
    with cluster.client() as client:
        (machine,) = eventually(lambda: [machine.id for machine in client.machines() if machine.state == "up"])
    names = {}
    exec(*listings("journal/simulated-cloud-hosts.md", "python"), names)
    assert await names["freeze"](cluster, machine) is True


def test_simulating_the_example_workload(checkout):
    (checkout / "workloads" / "desk.json").write_text(*listings("docs/simulating.md", "json"))
    simulate, judge = listings("docs/simulating.md", "sh")[0].splitlines()
    assert "1/1" in shell(simulate, checkout)
    assert "dedicated" in shell(judge, checkout)


@pytest.mark.long
def test_replaying(checkout):
    (checkout / "workloads" / "desk.json").write_text(json.dumps(SHORT))
    _, first, _ = listings("docs/simulating.md", "sh")
    shell("python -m ebbtide.lab.replay.answers workloads/desk.json", checkout, XDG_CACHE_HOME=str(checkout))
    replay, judge = first.splitlines()
    shell(f"{replay} --speed 4 --directory kept", checkout, XDG_CACHE_HOME=str(checkout))
    # Its verdict on times depends on how busy this host is.
    assert "dedicated" in shell(f"{judge} || true", checkout)
    audit = re.search(r"^ebbtide audit DIR", "".join(listings("docs/simulating.md", "sh")), re.M)[0]
    assert "No promise was broken" in shell(audit.replace("DIR", "kept/history"), checkout)
