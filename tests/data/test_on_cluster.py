"""Inputs, results and output on a real cluster, through the client and the command."""

import base64
import json
import os
import shutil
import signal
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from itertools import chain

import h5py
import numpy as np
import pytest
from numpy.testing import assert_array_equal

import ebbtide
from ebbtide.client import ClientError, RefusedError, upload
from ebbtide.client import objects as relay
from ebbtide.client.access import read_access
from ebbtide.client.errors import DamagedDataError
from ebbtide.client.submission import JobConfig, as_target, prepare
from ebbtide.job import values
from tests.conftest import eventually, found_under, globbed, quick_cluster, run_command
from tests.data import jobs
from tests.docs.pages import listings, shell


@pytest.fixture(scope="module")
def site(tmp_path_factory, request):
    """A folder with an input, and a cluster that saves often. Its checkpoint store is `site.store`.

    `site.client` goes through the controller, as one on another host would. The command reaches the folder itself.
    """

    class Site:
        folder = tmp_path_factory.mktemp("site")
        field = str(folder / "field.npy")

        def complete(self, job, params=None, **options):
            status = self.client.wait(
                self.client.submit(job, params, workers=min(2, getattr(job, "blocks", 2)), **options).id, 120
            )
            assert status.state == "completed", status.error
            return status.id

        def command(self, *words, status=0):
            return run_command(*words, "-C", self.folder / "cluster", cwd=self.folder, status=status)

        def get(self, path):
            access = read_access(self.folder / "cluster")
            request = urllib.request.Request(
                access.addresses[0] + path, None, {"Authorization": f"Bearer {access.token}"}
            )
            with urllib.request.urlopen(request) as response:
                return response.read()

        def objects(self, job, pattern="*"):
            found = found_under(self.store / "jobs", pattern)
            return sorted(path for path in found if f"/jobs/{job}." in str(path) and path.is_file())

    site = Site()
    np.save(site.field, np.random.default_rng(1).random((300, 401)))
    patches = pytest.MonkeyPatch()
    patches.setattr(relay, "own_folder", lambda path, key: None)
    request.addfinalizer(patches.undo)
    with quick_cluster(site.folder, tuning={"save_every_s": 0.3}) as cluster, cluster.client() as site.client:
        site.store = found_under(site.folder / "cluster", ".drafts")[0].parent
        yield site


def flip(path, at=None):
    data = bytearray(path.read_bytes())
    data[len(data) // 2 if at is None else at] ^= 1
    path.write_bytes(data)


def assert_as_local(client, job, local):
    assert_array_equal(client.result(job), local.result, strict=True)
    assert values.dumps(client.outputs(job)) == values.dumps(list(map(tuple, local.outputs)))
    assert_array_equal(client.array(job, "final"), local.result)
    for iteration in (0, local.iterations // 2, local.iterations - 1):
        assert_array_equal(client.array(job, "u", iteration), local.arrays["u"][iteration])


def test_what_blocks_write_is_fetched_by_range_in_every_format(site):
    params = {"path": site.field, "iterations": 40}  # enough for the workers to store some ahead of a checkpoint
    job, local = site.complete(jobs.Smooth, params), ebbtide.run(jobs.Smooth, **params)
    client, snapshots = site.client, np.array(list(local.arrays["u"].values()))
    assert_as_local(client, job, local)
    assert client.arrays(job, range(38, 99)) == {
        "u": ((300, 401), "float64", [38, 39]),
        "final": ((300, 401), "float64", [40]),
    }
    assert_array_equal(client.array(job, "u", region=np.s_[100:200:3, 7]), snapshots[-1, 100:200:3, 7])
    assert [row[:2] for row in client.outputs(job, 3)] == [(3, block) for block in range(6)]

    site.command("result", job, "--array", "u", "--iterations", "5:30:10", "--save", "u.npy")
    assert_array_equal(np.load(site.folder / "u.npy"), snapshots[5:30:10], strict=True)
    site.command("result", job, "--array", "u", "--iterations", ":", "--save", "u.h5")
    site.command("result", job, "--outputs", "--iterations", "2:4", "--save", "outputs.h5")
    with h5py.File(site.folder / "u.h5") as arrays, h5py.File(site.folder / "outputs.h5") as outputs:
        assert_array_equal(arrays["u"], snapshots)
        assert_array_equal(arrays["u.iteration"], range(40))
        assert_array_equal(outputs["value/row"], [one.value["row"] for one in local.outputs[12:24]])
        assert_array_equal(outputs["iteration"], [2] * 6 + [3] * 6)
    assert "u: float64, shape (300, 401), in 40 iterations" in site.command("result", job, "--arrays").stdout
    assert "It has: u in iterations 0 to 39" in site.command("result", job, "--array", "v", status=1).stderr


def test_an_input_reads_what_h5py_reads_whatever_its_elements_are(site):
    elements = [("f8", (5,)), (">i2", (3, 2)), (("f4", (2,)), (3,)), [("v", "f8", (3,)), ("n", "S3")], ">f4", "?"]
    path, names = str(site.folder / "elements.h5"), [str(number) for number in range(len(elements))]
    with h5py.File(path, "w") as file:
        for name, dtype in zip(names, map(np.dtype, elements), strict=True):
            data = np.empty((4, 3), dtype)
            data[...] = np.arange(data.size).reshape(data.shape)
            dataset = file.create_dataset(name, (4, 3), dtype)
            dataset.id.write(h5py.h5s.ALL, h5py.h5s.ALL, data, dataset.id.get_type())
        right = [[file[name].shape, *(file[name][index] for index in jobs.ReadsRegions.INDICES)] for name in names]
    job = site.complete(jobs.ReadsRegions, {"path": path, "datasets": names})
    for result in (site.client.result(job), ebbtide.run(jobs.ReadsRegions, path, names).result):
        for read, expected in zip(chain(*result), chain(*right), strict=True):
            assert_array_equal(read, expected, strict=True)


def test_inputs_in_fortran_order_and_hdf5_give_the_same_answer(site):
    field = np.load(site.field)
    np.save(site.folder / "fortran.npy", np.asfortranarray(field))
    with h5py.File(site.folder / "field.h5", "w") as file:
        file["u"] = field
    digest = ebbtide.run(jobs.Smooth, site.field).digest
    for words in (["-p", "path=fortran.npy"], ["-p", "path=field.h5", "-p", "dataset=u"]):
        job = site.command("submit", f"{jobs.__file__}:Smooth", *words, "-n", 2, "--wait", "--parsable").stdout.strip()
        assert site.client.digest(job) == digest


def test_large_values_bypass_the_checkpoint_and_the_older_routes_stream_them(site):
    job, ramp = site.complete(jobs.Large), np.arange(33 << 17)
    assert max(path.stat().st_size for path in site.objects(job)) == 8 << 20
    assert_array_equal(site.client.result(job)["ramp"], ramp * 0.5)
    site.client.save(job, site.folder / "result.npz")
    site.client.save(job, site.folder / "outputs.npy", outputs=True)
    assert_array_equal(np.load(site.folder / "result.npz")["ramp"], ramp * 0.5)
    assert_array_equal(np.load(site.folder / "outputs.npy"), [ramp, ramp + 1])
    answer, outputs = (json.loads(site.get(f"/v1/jobs/{job}/{part}")) for part in ("result", "outputs"))
    assert_array_equal(values.loads(base64.b64decode(answer["value"]))["ramp"], ramp * 0.5)
    assert (answer["digest"], answer["iterations"]) == (site.client.digest(job), 1)
    assert_array_equal([values.loads(base64.b64decode(one["value"])) for one in outputs], [ramp, ramp + 1])
    assert values.loads(site.get(f"/v1/jobs/{job}/blocks/1")) == {}


def test_shipped_files_pass_64_mib_and_a_repeated_submission_stores_nothing_more(site, tmp_path):
    shutil.copy(jobs.__file__, tmp_path)
    np.save(tmp_path / "table.npy", table := np.random.default_rng(0).integers(0, 256, 70 << 20, np.uint8))

    def submit():
        return site.client.submit(f"{tmp_path}/jobs.py:Shipped", include=["table.npy"], submission_id="large").id

    job = site.client.wait(submit(), 120).id
    assert site.client.result(job) == table.sum()
    before = site.objects(job, "code*/*")
    assert (submit(), site.objects(job, "code*/*")) == (job, before)
    np.save(tmp_path / "table.npy", table[::-1])
    with pytest.raises(RefusedError, match="different job"):
        submit()


def test_a_repeated_submission_whose_job_is_deleted_meanwhile_is_refused(site, monkeypatch):
    client, params, store = site.client, {"path": site.field, "iterations": 2}, upload._store
    job = site.complete(jobs.Smooth, params, submission_id="raced")

    def delete_and_store(*arguments):
        client.delete(job)
        return store(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(upload, "_store", delete_and_store)
        with pytest.raises(RefusedError, match=r"deleted meanwhile.*again"):
            client.with_patience(200).submit(jobs.Smooth, params, workers=2, submission_id="raced")
    assert site.complete(jobs.Smooth, params, submission_id="raced") == job


def test_simultaneous_copies_of_a_submission_store_its_input_and_its_origin_once(site):
    def submit_four(key, **options):
        config = JobConfig(as_target(jobs.Smooth), params={"path": site.field, "iterations": 2}, workers=2, **options)
        with ThreadPoolExecutor(4) as threads:
            (job,) = {job.id for job in threads.map(site.client.send, [prepare(config)] * 4, [key] * 4)}
        assert len(globbed(site.store, f"jobs/{job}.*/code*.files")) == 1
        assert site.client.wait(job, 120).state == "completed"
        return job

    heir = submit_four("copies-from", from_job=submit_four("copies"))
    assert len(globbed(site.store, f"jobs/{heir}.*/origin/*/*")) == 1


def test_a_stalled_upload_shows_in_storage_is_overtaken_and_is_then_deleted(site, monkeypatch):
    client, params, store = site.client, {"path": site.field, "iterations": 2}, upload._store
    (draft := site.store / ".drafts" / "of-a-killed-writer").write_bytes(bytes(5 << 20))

    def store_and_stall(*arguments):
        monkeypatch.undo()
        index = store(*arguments)
        assert client.storage().unfinished_bytes >= (5 << 20) + 300 * 401 * 8
        site.complete(jobs.Smooth, params, submission_id="stalled")
        return index

    monkeypatch.setattr(upload, "_store", store_and_stall)
    job = site.complete(jobs.Smooth, params, submission_id="stalled")
    eventually(lambda: len(globbed(site.store, f"jobs/{job}.*/code*.files")) == 1)
    os.utime(draft, (0, 0))
    eventually(lambda: client.storage().unfinished_bytes == 0)
    assert not draft.exists()


def test_an_upload_that_fails_leaves_nothing(site, monkeypatch):
    versions, before = iter(range(9)), set(globbed(site.store, "jobs/*/code*/*"))
    monkeypatch.setattr(upload, "version_of", lambda path: path == site.field and next(versions))
    with pytest.raises(ClientError, match="changed while it was being uploaded"):
        site.client.submit(jobs.Smooth, {"path": site.field})
    eventually(lambda: set(globbed(site.store, "jobs/*/code*/*")) == before)


@pytest.mark.parametrize("fate", ["running", "suspended", "cancelled", "failed"])
def test_a_job_that_has_not_completed_can_be_read(site, fate, tmp_path):
    client, params = site.client, {"path": site.field, "nap_s": 0.03, "until": "/never"}
    job = client.submit(jobs.Smooth, params | {"fail_if": str(tmp_path / "failed")}, workers=2).id
    eventually(lambda: client.job(job).saved)
    if fate == "failed":
        (tmp_path / "failed").touch()
    elif fate != "running":
        (client.suspend if fate == "suspended" else client.cancel)(job)
    eventually(lambda: client.job(job).state == fate)
    state, outputs = client.state(job, 0), client.outputs(job)
    local = ebbtide.run_for(outputs[-1][0] + 1, jobs.Smooth, site.field, until="/never")
    assert values.dumps(outputs) == values.dumps(list(map(tuple, local.outputs)))
    assert float(state["u"].sum()) in [one.value["total"] for one in local.outputs if one.block == 0]
    assert_array_equal(client.array(job, "u", 0), local.arrays["u"][0])
    with pytest.raises(RefusedError, match=f"no result: it is {fate}"):
        client.result(job)
    client.cancel(job)


def test_output_is_published_once_through_moves_and_a_crash(site, tmp_path):
    client, params = site.client, {"path": site.field, "iterations": 120, "nap_s": 0.01}
    job = client.submit(jobs.Smooth, params | {"until": str(tmp_path / "until")}, workers=2, policy="fixed").id
    for workers in (5, 1, 3):
        client.wait_scaled(job, client.scale(job, workers).key, 60)
    # The workers of an earlier size may still be leaving, and the loss of one of those costs no rollback.
    kind = "worker", "member"
    pids = eventually(lambda: [task.pid for task in client.seats(job) if (task.role, task.state) == kind and task.pid])
    os.kill(pids[0], signal.SIGKILL)
    eventually(lambda: client.job(job).rollbacks)
    (tmp_path / "until").touch()
    status = client.wait(job, 120)
    assert status.rollbacks == 1 and status.iteration >= 120
    assert_as_local(client, job, ebbtide.run(jobs.Smooth, **params | {"nap_s": 0, "iterations": status.iteration}))


def test_a_flipped_byte_in_any_object_of_a_completed_job_costs_nothing(site):
    params = {"path": site.field, "iterations": 12, "nap_s": 0.03}
    job, local = site.complete(jobs.Smooth, params), ebbtide.run(jobs.Smooth, **params | {"nap_s": 0})
    eventually(lambda: site.objects(job, "ended-*"))  # it is archived, so nothing more is deleted
    for path in [*site.objects(job, "output/*"), *site.objects(job, "state/*")]:
        flip(path)
        assert_as_local(site.client, job, local)
        flip(path)
    assert site.client.job(job).term == 1


@pytest.mark.parametrize("victim", ["manifest", "result", "state", "array"])
def test_what_is_damaged_in_every_copy_at_the_end_is_named_and_costs_nothing_else(site, victim):
    params = {"path": site.field, "iterations": 12, "nap_s": 0.03}
    job, local = site.complete(jobs.Smooth, params), ebbtide.run(jobs.Smooth, **params | {"nap_s": 0})
    saved = json.loads(site.get(f"/v1/jobs/{job}/checkpoint"))
    keys = {kind: key for kind, _, key, *_ in saved["manifest"]["extents"]}
    keys |= {"manifest": saved["ref"]["key"], "array": saved["manifest"]["output"][2]}
    for path in site.store.glob(f"{keys[victim]}*"):
        flip(path)
    client = site.client
    reads = {
        "result": (lambda: client.result(job), local.result),
        "state": (lambda: [client.state(job, block) for block in range(6)], local.states),
        "array": (lambda: client.outputs(job), list(map(tuple, local.outputs))),
    }
    for name in sorted(reads, key=lambda name: name != victim):
        read, expected = reads[name]
        if victim in (name, "manifest"):
            with pytest.raises(DamagedDataError, match=keys[victim]):
                read()
        else:
            assert values.dumps(read()) == values.dumps(expected)
    assert (client.job(job).state, client.job(job).term) == ("completed", 1)
    again = site.complete(jobs.Smooth, params, from_job=job)
    assert client.digest(again) == local.digest


def test_a_job_resumes_with_its_code_input_and_oldest_image_damaged(site, tmp_path):
    client, params = site.client, {"path": site.field, "iterations": 60, "nap_s": 0.01}
    job = client.submit(jobs.Smooth, params | {"until": str(tmp_path / "until")}, workers=2).id
    eventually(lambda: client.job(job).saved)
    client.suspend(job)
    saved = eventually(lambda: (status := client.job(job)).state == "suspended" and status).saved
    victims = [*site.objects(job, "code*.zip"), *site.objects(job, "code*/*.0"), site.objects(job, "written/*.0")[0]]
    for path in victims:
        flip(path)
    eventually(lambda: not found_under(site.folder / "cluster/services", "disk/jobs/*/code"))
    (tmp_path / "until").touch()
    client.resume(job)
    status = client.wait(job, 120)
    assert (len(victims), status.state, status.rollbacks) == (3, "completed", 0)
    assert status.iteration == max(60, saved + 1)
    assert any(f"from iteration {saved} " in line.text for line in client.logs(job))
    assert_as_local(client, job, ebbtide.run(jobs.Smooth, **params | {"nap_s": 0, "iterations": status.iteration}))


@pytest.mark.parametrize("victim", ["index", "piece"])
def test_output_that_is_damaged_in_every_copy_is_named_and_the_rest_is_delivered(site, victim, tmp_path):
    params = {"path": site.field, "iterations": 30, "nap_s": 0.03, "until": str(tmp_path / "until")}
    job = site.client.submit(jobs.Smooth, params, workers=2).id
    # The damage must lie between two checkpoints, with output before and after it.
    first = eventually(lambda: site.client.job(job).saved, 120)
    eventually(lambda: first < (now := site.client.job(job)).saved < now.iteration - 1, 120)
    (tmp_path / "until").touch()
    status = site.client.wait(job, 120)
    assert status.state == "completed", status.error
    local = ebbtide.run(jobs.Smooth, site.field, iterations=status.iteration)
    names = sorted({path.name[:12] for path in site.objects(job, "output/*.copy")})
    by_size = sorted(site.objects(job, f"output/{names[1]}*.copy"), key=lambda path: path.stat().st_size)
    copy = by_size[0 if victim == "index" else -1]
    flip(copy)
    flip(copy.with_suffix(""))
    with pytest.raises(
        DamagedDataError, match=f"between iterations {int(names[0])} and {int(names[1])}.*{copy.stem}"
    ) as caught:
        site.client.outputs(job)
    kept = [tuple(one) for one in local.outputs if not int(names[0]) <= one.iteration < int(names[1])]
    assert len(caught.value.losses) == 1
    assert {values.dumps(one) for one in kept} <= {values.dumps(one) for one in caught.value.intact}
    done = site.command("result", job, "--outputs", "--save", f"{victim}.npz", status=1)
    assert "Wrote all that is intact" in done.stderr and copy.stem in done.stderr
    assert len(np.load(site.folder / f"{victim}.npz")["iteration"]) == len(caught.value.intact)
    for name in ("whole.npz", "whole.json"):
        (site.folder / name).write_text("whole")
        assert f"{name} is unchanged" in site.command("result", job, "--outputs", "--save", name, status=1).stderr
        assert (site.folder / name).read_text() == "whole"
    later = range(int(names[1]) + 1, status.iteration)
    assert later and len(site.client.outputs(job, later)) == 6 * len(later)


def test_a_large_value_waits_out_an_outage_and_the_status_says_why(site, tmp_path):
    client, marks = site.client, site.store / "owners"
    job = client.submit(jobs.Large, {"start": str(tmp_path / "start")}, workers=1).id
    eventually(lambda: client.job(job).state == "running")
    marks.rename(site.store / ".aside")
    try:
        (tmp_path / "start").touch()
        assert "it lacks owners/" in eventually(lambda: client.job(job).save_trouble)
    finally:
        (site.store / ".aside").rename(marks)
    assert client.wait(job, 120).rollbacks == 0
    assert [value[0] for _, _, value in client.outputs(job)] == [0, 1]


def test_the_listings_of_the_manual(site, tmp_path):
    (tmp_path / "blur.py").write_text(listings("docs/jobs.md", "python")[1])
    for line in listings("docs/jobs.md", "console")[0].splitlines():
        shell(line.removeprefix("$ "), tmp_path, EBBTIDE_CLUSTER=str(site.folder / "cluster"))
    with h5py.File(tmp_path / "film.h5") as film:
        assert film["snapshot"].shape == (4, 256, 256) and list(film["snapshot.iteration"]) == [20, 30, 40, 50]
    assert np.load(tmp_path / "u.npy").shape == (256, 256)
