"""See journal/bugs/absolute-paths-escape-the-shipped-copy.md."""

import io

import pytest

from ebbtide.client.submission import JobConfig, prepare
from ebbtide.job.loading import shipping
from ebbtide.rank.local import LocalRanks
from tests.job.test_projects import JOB
from tests.job.test_shipping import write


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an absolute path leads out of the first build's copy")
def test_submitting_changes_no_file_that_the_job_names_by_its_absolute_path(tmp_path):
    write(tmp_path, {"log": "kept", "job.py": JOB.format(f"open('{tmp_path}/log', 'w').close()")})
    prepare(JobConfig(f"{tmp_path}/job.py:Solver"))
    assert (tmp_path / "log").read_text() == "kept"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such a package's `__file__` names its original")
def test_a_package_from_pythonpath_reads_its_data_as_it_was_submitted(tmp_path, monkeypatch):
    module = "import pathlib\ndef value(): return pathlib.Path(__file__).with_name('table').read_text()"
    write(tmp_path, {"job.py": JOB.format("from m import value"), "src/m/__init__.py": module, "src/m/table": "old"})
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/src", prepend=":")
    submission = prepare(JobConfig(f"{tmp_path}/job.py:Solver"))
    write(tmp_path, {"src/m/table": "new"})
    shipping.unpack(io.BytesIO(submission.code), tmp_path / "worker")
    with LocalRanks(1) as ranks:
        ranks.ends[0].start(submission.spec, f"{tmp_path}/worker")
        ranks.setup()
        assert ranks.finish(0).result == "old"
