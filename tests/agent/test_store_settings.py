"""A new S3 key travels from the controller to tasks that are already running."""

import contextlib
import dataclasses
from types import SimpleNamespace

import msgspec

from ebbtide.agent.machine import TaskManager
from ebbtide.cluster import up
from ebbtide.protocol.agent_settings import Timeouts
from ebbtide.runtime import store_settings
from ebbtide.runtime.store_io import RetryingStore
from ebbtide.store.blobs import BlobsError, S3Spec
from tests.conftest import eventually, found_under
from tests.control.world import World
from tests.live.chain import Chain
from tests.store.test_marks import bucket, front, mock_s3  # noqa: F401

OLD, NEW = (S3Spec(["https://store.invalid"], "bucket", key, "secret") for key in ("old", "new"))


def test_an_agent_learns_of_a_new_key_from_the_next_leader():
    world, manager = World(), TaskManager("first", 4, Timeouts(), 0.0)
    job = None
    for spec, newer in (OLD, None), (NEW, NEW), (OLD, OLD):
        world.setup = dataclasses.replace(world.setup, blobs=spec)
        world.take_over()
        job = job or world.start()
        world.run(2)
        orders = world._frames[world.tasks(job)[0].machine]
        launch_specs = {} if manager.launch_specs() else {job: world.core._launch_spec(job)}
        manager.apply_orders(msgspec.structs.replace(orders, launch_specs=launch_specs), 0.0)
        assert manager.newer_store == newer


def test_a_call_that_is_refused_is_retried_with_the_new_key(tmp_path, monkeypatch):
    def opened(spec):
        def get(*_):
            if spec.access_key != "new":
                raise BlobsError("the key is revoked")
            return b"data"

        return SimpleNamespace(get=get)

    def on_trouble(cause):
        seen.append(cause)
        assert len(seen) <= 2, "it does not take the new key"
        (tmp_path / "store").write_bytes(msgspec.msgpack.encode(NEW))

    seen = []
    monkeypatch.setattr(store_settings, "open_blobs", opened)
    monkeypatch.setattr(store_settings, "_file", tmp_path / "store")
    store = RetryingStore(OLD, SimpleNamespace(call_store=lambda call: call()), on_trouble)
    assert store.retry(lambda: store.get("key")) == b"data"


def test_a_running_job_saves_with_a_new_key_that_is_on_no_machines_disk(start_cluster, front, bucket):  # noqa: F811
    keys, replace = ("endpoints", "bucket", "region", "access_key", "secret_key"), msgspec.structs.replace
    cluster = start_cluster(speed=10, stores={"s3": {key: getattr(bucket, key) for key in keys}})
    config, holders = cluster.config, set()
    with cluster.client() as client:
        job = client.submit(Chain, {"iterations": 100_000, "nap_s": 0.02}, workers=1, policy="fixed").id
        eventually(lambda: client.job(job).saved, 100)
        changed = replace(config.stores.s3, access_key="changed", secret_key="changed-secret")
        up(replace(config, stores=replace(config.stores, s3=changed))).restart(cluster.services("controller"))
        front.intercepts = lambda request: "=changed/" not in request.headers["Authorization"]
        revoked_at = client.job(job).iteration
        eventually(lambda: client.job(job).saved > revoked_at + 50, 100)
        for path in found_under(cluster.directory / "services", "*"):
            with contextlib.suppress(OSError):
                if path.is_file() and not path.is_symlink() and b"changed-secret" in path.read_bytes():
                    holders.add(path.parent)
        client.cancel(job)
    assert holders == {service.folder for service in cluster.services("controller")}
