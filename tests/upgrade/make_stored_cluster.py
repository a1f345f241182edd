"""Makes a stored cluster for `test_stored_cluster.py`. Run it with the Python of the release whose data is wanted:

    RELEASE/bin/python tests/upgrade/make_stored_cluster.py tests/upgrade/cluster-0.2.0.tar.gz

It runs jobs to every state, kills all of the cluster's processes, and packs the cluster's directory together with
`expected.json`, which holds what that release answers about each job when it opens the directory again. Paths, ports
and credentials in the settings become placeholders such as `@DIRECTORY@`. Records and checkpoints are packed unchanged.

Later releases store images of ranks, which are large and depend on the processor. So `test_saved_cluster.py` runs this
script itself, with a folder and the path of `expected.json`, and the cluster's directory then stays in that folder.
"""

import base64
import functools
import importlib
import io
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np

import ebbtide
from ebbtide.cluster import ClusterConfig, up
from ebbtide.cluster.processes import marked

try:
    from ebbtide.base.tomlfile import from_table
    from ebbtide.transport.authority import Authority
except ImportError:  # as they were named up to 0.4.0
    from ebbtide.cluster.tomlfile import from_table
    from ebbtide.net.authority import Authority

JOBS = Path(__file__).with_name("jobs.py").absolute()
# The cluster's clock is set back to this date, so that anything which deletes by age fails the test from the first day.
STORED_AT = 1_735_732_800  # 2025-01-01 12:00 UTC
SETTINGS = {
    "speed": 20,
    "cloud": {"slots_per_machine": 4, "boot_s": [2, 4]},
    # Costs are kept for good, in long periods: a job that was killed is charged for every period until the next start.
    "tuning": {"cost_retain_s": 1e10, "cost_period_s": 90 * 86400},
}
SLOW = {"iterations": 150, "nap_s": 0.02}
HAS_FILES = hasattr(ebbtide.Client, "files")
ARCHIVED = 4 + HAS_FILES
NOT_PACKED = ("log", "process.json", "start.lock")


def plain(value):
    """As JSON would hold it."""
    return json.loads(json.dumps(value, default=np.ndarray.tolist))


def wait_for(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def count_archived(cluster):
    """0.2.0 archived only a job's log, and later releases archive the whole job."""
    names = ("diary-*", "ended-*")
    return len({path.parent for name in names for path in cluster.directory.glob(f"checkpoints/jobs/*/{name}")})


def run_jobs(cluster, client):
    def submit(name, kind, **params):
        client.submit(f"{JOBS}:{kind}", params, name=name, workers=2, policy="fixed", submission_id=f"id-{name}")
        return name

    def once_saved(name):
        wait_for(lambda: (client.job(name).saved or 0) >= 10)
        return name

    def end_three(suffix):
        failed = submit(f"failed{suffix}", "Chain", **SLOW, fail_at=45)
        client.cancel(once_saved(submit(f"cancelled{suffix}", "Chain", **SLOW)))
        if brake := SLOW.get("brake"):
            once_saved(failed)
            Path(f"{brake}.fail").touch()
        client.wait(submit(f"completed{suffix}", "Chain"))
        client.wait(failed)
        if brake:
            os.unlink(f"{brake}.fail")

    end_three("-archived")
    client.wait(submit("plate-archived", "Plate"))
    for name, kind in ("suspended", "Chain"), ("plate-suspended", "Plate"):
        client.suspend(once_saved(submit(name, kind, **SLOW)))
    if HAS_FILES:
        client.wait(submit("notebook-archived", "Notebook"))
        client.suspend(once_saved(submit("notebook-suspended", "Notebook", **SLOW)))
    wait_for(lambda: count_archived(cluster) == ARCHIVED)
    client.set_pool(max_machines=9)
    end_three("")
    client.wait_scaled(client.job(submit("killed", "Chain", **SLOW)).id, client.scale("killed", 3, key="grow").key)
    once_saved("killed")


@functools.cache
def whole(kind, **params):
    job = getattr(importlib.import_module(JOBS.stem), kind)
    takes_a_class = hasattr(ebbtide, "run_for")  # up to b21e84fa, `run` took an object
    outcome = ebbtide.run(job, **params) if takes_a_class else ebbtide.run(job(**params))
    return plain({name: getattr(outcome, name) for name in ("result", "outputs", "states", "digest")})


def describe(client, status):
    """What the release says of one job, beside what the job computes when it runs to its end with no cluster."""
    params = {key: value for key, value in status.spec.params.items() if key not in ("nap_s", "fail_at", "brake")}
    return {
        "status": msgspec.to_builtins(status),
        "logs": [line.text for line in client.logs(status.id)],
        "whole": whole(status.spec.entry.rpartition(":")[2], **params),
    }


def kill(cluster):
    for number in signal.SIGSTOP, signal.SIGKILL:
        for process in marked(cluster.name):
            process.send(number)
    wait_for(lambda: not marked(cluster.name))


def placeholders(cluster):
    authority = Authority.load(cluster.directory / "authority.json")
    stored = json.loads((cluster.directory / "authority.json").read_text())
    ports = json.loads((cluster.directory / "deployment.json").read_text())["ports"]
    return {
        "DIRECTORY": str(cluster.directory),
        # From 0.5.0 on both stores hold the cluster's name, so it has to stay.
        **({} if (cluster.directory / "checkpoints/owners").exists() else {"NAME": cluster.name}),
        "MASTER": stored["master"],
        "CREATED": str(stored["created"]),
        "CA_PEM": json.dumps(authority.ca_pem)[1:-1],
        "OPERATOR_TOKEN": authority.secret_for("operator"),
        "CLOUD_TOKEN": authority.secret_for("cloud-token"),
        **{f"PORT_{index}": str(port) for index, port in enumerate(ports)},
    }


def pack(directory, private, expected, destination):
    forbidden = [value.encode() for name, value in private.items() if not name.startswith(("PORT", "CREATED"))]
    forbidden += [
        base64.b64decode(private["MASTER"]),
        b"PRIVATE KEY",
        sys.prefix.encode(),
        bytes(JOBS.parent),
        bytes(directory.parent),
    ]
    with tarfile.open(destination, "w:gz") as archive:

        def add(name, content):
            member = tarfile.TarInfo(name)
            member.mtime, member.mode = STORED_AT, 0o700 if content is None else 0o600
            member.type, member.size = tarfile.DIRTYPE if content is None else tarfile.REGTYPE, len(content or b"")
            assert not any(secret in (content or b"") for secret in forbidden), name
            archive.addfile(member, io.BytesIO(content or b""))

        add("expected.json", json.dumps(expected, indent=1).encode())
        for path in sorted(directory.rglob("*")):
            name = path.relative_to(directory)
            if (
                path.name in NOT_PACKED
                or path.suffix in (".service", ".pem")
                or name.is_relative_to("services/cloud/data")
            ):
                continue
            content = None if path.is_dir() else path.read_bytes()
            if path.suffix == ".json":
                for placeholder, value in private.items():
                    content = re.sub(
                        rb"(?<!\d)%b(?!\d)" % re.escape(value.encode()), f"@{placeholder}@".encode(), content
                    )
            add(f"cluster/{name}", content)


def make(scratch, destination):
    if not (is_packed := destination.endswith(".tar.gz")):
        SLOW["brake"] = f"{scratch}/brake"
        Path(SLOW["brake"]).touch()
    with up(from_table({"directory": f"{scratch}/cluster", **SETTINGS}, ClusterConfig)) as cluster:
        client = cluster.client()
        run_jobs(cluster, client)
        kill(cluster)
        assert not is_packed or count_archived(cluster) == ARCHIVED, "too slow: the last jobs were archived too"
        stored = Path(shutil.copytree(cluster.directory, f"{scratch}/stored"))
        cluster.start()
        expected = {
            "jobs": {job.name: describe(client, job) for job in [client.job(job.id) for job in client.jobs()]},
            "cost": {line.name: line.machine_minutes for line in client.cost().lines},
        }
        if is_packed:
            return pack(stored, placeholders(cluster), expected, destination)
        kill(cluster)
    shutil.rmtree(cluster.directory)
    stored.rename(cluster.directory)
    Path(destination).write_text(json.dumps(expected))


def main(make):
    """Runs the script again, with the clock set back."""
    if len(sys.argv) == 3:
        make(*sys.argv[1:])
    else:
        with tempfile.TemporaryDirectory() as folder:
            clock = f"import time\nreal = time.time\ntime.time = lambda: real() - {time.time() - STORED_AT}\n"
            Path(folder, "sitecustomize.py").write_text(clock)
            command = [sys.executable, "-B", sys.argv[0], folder, sys.argv[1]]
            subprocess.run(command, env={**os.environ, "PYTHONPATH": folder}, check=True)


if __name__ == "__main__":
    main(make)
