"""The user's own files, outside a job's directory, on a real cluster."""

import sys

import pytest

from tests.conftest import eventually, globbed

PATIENCE_S = 120
APPENDS_TWICE = """
import os, sys, time
log, gate, append = sys.argv[1:]
eval(append, {"line": b"first "}, globals())
print("ready", flush=True)
while not os.path.exists(gate):
    time.sleep(0.05)
eval(append, {"line": b"last"}, globals())
"""


@pytest.fixture
def client(shared_cluster):
    with shared_cluster.client() as connected:
        yield connected


@pytest.fixture
def case(tmp_path):
    (case := tmp_path / "case").mkdir()
    return case


@pytest.mark.parametrize(
    "append",
    [
        pytest.param("os.write(os.open(log, os.O_WRONLY | os.O_CREAT | os.O_APPEND), line)", id="os.open"),
        pytest.param("open(log, 'ab').write(line)", id="open"),
    ],
)
def test_a_program_may_append_to_a_log_that_somebody_else_has_appended_to(client, case, tmp_path, append):
    log, gate = tmp_path / "log", tmp_path / "gate"
    job = client.run([sys.executable, "-c", APPENDS_TWICE, str(log), str(gate), append], 1, directory=case).id
    eventually(lambda: any("ready" in line.text for line in client.logs(job) if line.rank == 0), PATIENCE_S)
    client.suspend(job)
    eventually(lambda: client.job(job).state == "suspended", PATIENCE_S)
    with log.open("a") as file:
        file.write("other ")
    gate.touch()
    client.resume(job)
    error = client.wait(job, PATIENCE_S).error or ""
    assert f"the job needs '{log}'" not in error
    assert log.read_text() == "first other last"


def test_a_completed_job_keeps_no_copy_of_a_file_that_it_has_removed(shared_cluster, client, case, tmp_path):
    def is_archived():
        lines = (line for path in shared_cluster.history.glob("contr*") for line in path.read_text().splitlines())
        return any('"archived"' in line and job in line for line in lines)

    (survey := tmp_path / "survey").write_text("private")
    # With a listener open, no save can come between the removal and the end.
    source = f"import os, socket; socket.create_server(('127.0.0.1', 0)).detach(); os.remove('{survey}')"
    job = client.run([sys.executable, "-c", source], 1, directory=case).id
    assert client.wait(job, PATIENCE_S).state == "completed" and not survey.exists()
    eventually(is_archived, PATIENCE_S)
    kept = globbed(shared_cluster.directory, f"checkpoints/jobs/{job}*/removed-contents/*")
    assert not kept
