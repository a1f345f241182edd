"""A program that was submitted before bundles had real paths can be submitted again, and makes no second job."""

import pytest
from msgspec import structs

from ebbtide.client import RefusedError, upload
from ebbtide.client.submission import JobConfig, prepare
from ebbtide.job.loading.whole_folder import Plan
from ebbtide.protocol import api
from tests.job.test_shipping import write


def send_as_before(client, folder, files, links):
    """Returns the job, and a call that repeats its submission as this release makes it."""
    config = JobConfig(command=["true"], directory=str(folder), workers=1)
    now = prepare(config)
    spec = structs.replace(now.spec, program=structs.replace(now.spec.program, start=""))
    size = sum(file.stat().st_size for file in files)
    plan = Plan(folder, folder, files, size, links, keeps_times=True, is_older_layout=True)
    older = upload.with_files(api.Submission(spec, b""), plan, ())
    return client.send(older, folder.name).id, lambda: client.send(prepare(config), folder.name).id


@pytest.mark.parametrize("inline_bytes", [0, upload.INLINE_BYTES])
def test_it_is_the_same_job_unless_a_file_has_changed(client, tmp_path, monkeypatch, inline_bytes):
    monkeypatch.setattr(upload, "INLINE_BYTES", inline_bytes)
    write(tmp_path, {"deck": "1", "mesh/wing": "2"})
    files, links = sorted(tmp_path.rglob("*")), {tmp_path / "latest": "deck", tmp_path / "mesh/used": "../deck"}
    (tmp_path / "latest").symlink_to("deck")
    (tmp_path / "mesh/used").symlink_to(tmp_path / "latest")
    (tmp_path / "mesh").chmod(0o2755)
    job, repeat = send_as_before(client, tmp_path, files, links)
    assert repeat() == job
    write(tmp_path, {"mesh/wing": "3"})
    with pytest.raises(RefusedError, match="different job"):
        repeat()
