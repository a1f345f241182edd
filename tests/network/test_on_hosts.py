"""Jobs on joined hosts that each have their own mount of the shared folder, and cache its names as long as NFS does.

`python -m tests.network.test_on_hosts FIRST_SEED SEEDS` tries other seeds of the drawn operations.
"""

import random
import shutil
import subprocess
import sys
import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from ebbtide.cloud.hosts.messages import host_of
from tests.conftest import eventually, quick_cluster
from tests.data.rig import KILL, SUSPEND, complete
from tests.network import drawn_turns
from tests.network.volume import STAT_PREFETCH, Volume

TOOLS = Path(sys.executable).parent
RANKS, PATIENCE_S = 3, 150


@contextmanager
def cluster_on(folder, controllers_mount, hosts_mounts):
    """Yields a client. Each host has one core, and sees its own mount at the path of the controller's."""
    settings = {"cloud": {"kind": "hosts", "boot_s": [0, 60]}, "tuning": {"save_every_s": 1}}
    with ExitStack() as stack:
        cluster = quick_cluster(folder, stores={"shared": str(controllers_mount / "shared")}, **settings)
        hosts = stack.enter_context(ExitStack())
        client = stack.enter_context(stack.enter_context(cluster).client())
        for number, mount in enumerate(hosts_mounts):
            own_mount = "unshare", "--mount", "sh", "-ec", 'mount --bind "$1" "$2"; shift 2; exec "$@"', "sh"
            options = f"--name=host{number}", "--slots=1", f"--scratch={folder / 'scratch'}"
            join = TOOLS / "ebbtide", "join", cluster.directory / "join.json", *options
            eventually(lambda: any(controllers_mount.glob("shared/*")), PATIENCE_S)  # or the host would cache a miss
            hosts.callback(hosts.enter_context(subprocess.Popen([*own_mount, mount, controllers_mount, *join])).kill)
        eventually(lambda: [host.state for host in client.hosts()] == ["free"] * len(hosts_mounts), PATIENCE_S)
        yield client


@pytest.fixture(scope="module")
def client(tmp_path_factory, volume, mounts):
    with cluster_on(tmp_path_factory.mktemp("cluster"), volume.mount(), mounts) as connected:
        yield connected


def files_in(folder):
    paths = (path for path in folder.rglob("*") if path.is_file() and not path.is_symlink())
    return {str(path.relative_to(folder)): path.read_bytes() for path in paths}


def check_drawn_operations(client, folder, mount, seed):
    """`mpiexec` has all its ranks on one mount, since between hosts it would read what they have cached."""
    for name in drawn_turns.SHIPPED:
        (path := folder / "project/common" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f"shipped {name}\n")
    shutil.copy(drawn_turns.__file__, folder / "project")
    plain, command = shutil.copytree(folder / "project", mount / f"plain-{seed}"), [sys.executable, "drawn_turns.py"]
    job = client.run(
        [*command, str(seed), folder / "until"], RANKS, directory=folder / "project", policy="fixed", min_workers=1
    ).id
    eventually(lambda: len(set(map(host_of, client.job(job).machines))) == RANKS or client.job(job).has_stopped, 100)
    first, second = random.Random(seed).sample([KILL, SUSPEND], 2)
    complete(client, job, folder / "until", [2, first, RANKS, 1, RANKS, second])

    printed = b"".join(line.data for line in client.logs(job, saved=True) if line.rank is not None).splitlines()
    words = [TOOLS / "mpiexec", "-n", str(RANKS), *command, str(seed), str(len(printed))]
    assert printed == subprocess.check_output(words, cwd=plain).splitlines()
    client.save_files(job, folder / "fetched")
    shipped, fetched, left = map(files_in, (folder / "project", folder / "fetched", plain))
    assert {name: shipped[name] for name in shipped.keys() & left.keys()} | fetched == left
    return len(printed)


@pytest.mark.long
@pytest.mark.timeout(900)
@pytest.mark.parametrize("seed", range(2))
def test_drawn_operations_end_as_under_mpiexec_through_moves_and_rollbacks(client, tmp_path, mounts, seed):
    check_drawn_operations(client, tmp_path, mounts[0], seed)


READS_EACH_STEP = """
import time
from pathlib import Path
import ebbtide

class Job(ebbtide.Job):
    blocks = 3

    def setup(self, block):
        return {"seen": []}

    def step(self, block, state):
        time.sleep(0.05)
        state["seen"].append(word := Path("word").read_text())
        return block.allreduce(word == "last", "max")

    def result(self, block, state):
        return block.gather(state["seen"])
"""


def test_an_edit_reaches_the_blocks_of_all_hosts_in_one_step(client, tmp_path):
    (project := tmp_path / "project").mkdir()
    (project / "job.py").write_text(READS_EACH_STEP)
    (word := project / "word").write_text("first")
    job = client.submit(f"{project}/job.py:Job", workers=RANKS, policy="fixed").id
    eventually(lambda: (status := client.job(job)).iteration and len(status.machines) == RANKS, PATIENCE_S)
    for text in "next", "last":
        word.write_text(text)
        client.wait_edited(job, client.put(job, {"word": word}).number, PATIENCE_S)
    status = client.wait(job, PATIENCE_S)
    assert (status.state, status.rollbacks) == ("completed", 0), status
    seen, *others = client.result(job)
    assert others == [seen, seen] and list(dict.fromkeys(seen)) == ["first", "next", "last"]


@pytest.mark.parametrize("side", ["host", "the controller's host"])
def test_a_job_stops_where_a_cache_cannot_be_bypassed(tmp_path, side):
    with Volume(tmp_path) as volume:
        cached, sound = volume.mount(STAT_PREFETCH), volume.mount()
        controllers, hosts = (sound, cached) if side == "host" else (cached, sound)
        with cluster_on(tmp_path, controllers, [hosts]) as client:
            (project := tmp_path / "project").mkdir()
            status = client.wait(client.run(["touch", "out"], 1, directory=project).id, PATIENCE_S)
    assert status.state == "failed" and status.error.startswith(side), status
    assert "md-cache-timeout" in status.error and "lookupcache=none" in status.error


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as top, Volume(top) as started:
        views = [started.mount() for _ in range(RANKS + 1)]
        with cluster_on(Path(top), views[0], views[1:]) as connected:
            for number in range(int(sys.argv[1]), int(sys.argv[1]) + int(sys.argv[2])):
                steps = check_drawn_operations(connected, Path(top, str(number)), views[1], number)
                print(f"seed {number}: right, in {steps} steps", flush=True)
