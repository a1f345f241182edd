"""`check` runs a program as its job file would have it run."""

from tests.conftest import run_command


def test_a_program_is_checked_with_its_threads(tmp_path, monkeypatch):
    monkeypatch.delenv("OPENBLAS_NUM_THREADS", raising=False)
    job = 'command = ["sh", "-c", "exit $OMP_NUM_THREADS$OPENBLAS_NUM_THREADS"]\nworkers = 1\nthreads = 2'
    (tmp_path / "job.toml").write_text(job)
    assert "it exits with status 22" in run_command("check", "job.toml", cwd=tmp_path, status=None).stdout
