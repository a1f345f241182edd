"""One real history, short but with something for every check to examine."""

import contextlib
import fcntl
import json
import os
from pathlib import Path

import pytest

from ebbtide.base.history import History
from tests.campaign.clients import churn
from tests.campaign.compare import differences
from tests.campaign.injector import Injector
from tests.conftest import eventually, quick_cluster


@pytest.fixture(scope="package")
def recorded(tmp_path_factory) -> Path:
    """The first process that needs it records it for all. Tests change only their copies."""
    own = tmp_path_factory.getbasetemp()
    common = own.parent if "PYTEST_XDIST_WORKER" in os.environ else own
    with open(common / "audit.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (link := common / "audit-history").exists():
            link.symlink_to(record(tmp_path_factory.mktemp("recorded")))
    return link.resolve()


def record(folder: Path) -> Path:
    cloud = {"quota": 8, "capacity": [[0, 2]]}
    with quick_cluster(folder, speed=20, cloud=cloud, controllers={"count": 2}) as cluster, cluster.client() as client:
        history, plan = History("injector", cluster.history), churn(500, workers=3)
        injector = Injector(cluster, history)
        job = plan.submit(client, block_s=0.006)

        def scale(workers, key):
            assert client.wait_scaled(job, client.scale(job, workers, key=key).key, 60).state == "granted"

        def await_checkpoint(times):
            for _ in range(times):
                before = client.job(job).saved or 0
                eventually(lambda before=before: (client.job(job).saved or 0) > before)

        await_checkpoint(1)
        scale(8, "grow")
        client.scale(job, 12, key="too-many")
        eventually(lambda: b'"machines":[]' in next(cluster.history.glob("cloud-*")).read_bytes())
        scale(3, "shrink")
        client.scale(job, 8, key="grow")
        await_checkpoint(2)
        member = next(task for task in client.seats(job) if (task.role, task.state) == ("worker", "member"))
        assert injector.task("kill_worker", job, member)
        eventually(lambda: client.job(job).rollbacks)
        await_checkpoint(1)
        injector.service("kill_controller", cluster.leader(), 0.0)
        scale(6, "again")
        assert client.cancel(job).state == "cancelled"
        assert client.job(job).state == "cancelled"
        client.resume(job)
        assert client.wait(job, 120).state == "completed"
        expected = plan.reference()
        assert differences(client, job, expected) == []
        with contextlib.closing(history):
            history.note("expected", job=job, digest=expected.digest)
        eventually(lambda: not client.machines())
    return cluster.history


class Forgery:
    """A copy of a history, as lists of events that a test may change."""

    def __init__(self, source: Path, directory: Path) -> None:
        self.files = {path.name: list(map(json.loads, path.read_text().splitlines())) for path in source.iterdir()}
        self.files = dict(sorted(self.files.items(), key=lambda item: item[1][0]["t"]))
        self.directory = directory

    def all(self, role, kind, /, **facts):
        """Oldest first. The facts may be the event's own, or those of its file's first line."""
        found = [
            event
            for events in self.files.values()
            for event in events
            if events[0]["role"] == role and event["e"] == kind and facts.items() <= (events[0] | event).items()
        ]
        assert found, f"the history has no {kind} with {facts}"
        return sorted(found, key=lambda event: event["t"])

    def first(self, role, kind, /, **facts):
        return self.all(role, kind, **facts)[0]

    def file_of(self, event):
        return next(events for events in self.files.values() if any(each is event for each in events))

    def drop(self, event):
        self.file_of(event).remove(event)

    def drop_file(self, event):
        self.file_of(event).clear()

    def put_after(self, place, event):
        events = self.file_of(place)
        events.insert(events.index(place) + 1, event)

    def write(self) -> Path:
        for name, events in self.files.items():
            if events:
                (self.directory / name).write_text("".join(f"{json.dumps(event)}\n" for event in events))
        return self.directory


@pytest.fixture
def forgery(recorded, tmp_path) -> Forgery:
    return Forgery(recorded, tmp_path)
