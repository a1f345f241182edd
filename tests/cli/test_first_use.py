"""What a newcomer tries first either works or says what to do."""

import json
from pathlib import Path

import numpy as np
import pytest

from ebbtide.cli import cluster
from ebbtide.client import ClientError
from ebbtide.client.submission import as_file, check_params, load_job_config
from ebbtide.cluster import ConfigError
from ebbtide.examples.heat import Heat
from tests.conftest import eventually, run_command

TALLY = f"{Path(__file__).with_name('tally.py')}:Tally"
PROBE = """
import numpy as np, ebbtide
class Probe(ebbtide.Job):
    blocks = 2
    def setup(self, block): return {}
    def step(self, block, state):
        block.emit({"t": block.iteration / 2, "trace": np.full(3, block.index)})
        return block.iteration == 1
    def result(self, block, state): return np.ones((9, 9, 9))
"""


@pytest.fixture
def shell(shared_cluster, tmp_path):
    return lambda *words, status=0: run_command(*words, "-C", shared_cluster.directory, cwd=tmp_path, status=status)


@pytest.fixture
def client(shared_cluster):
    with shared_cluster.client() as connected:
        yield connected


def test_a_long_result_is_not_printed_and_outputs_save_as_columns(shell, tmp_path):
    (tmp_path / "probe.py").write_text(PROBE)
    done = shell("submit", "probe.py:Probe", "--wait")
    assert done.stdout == "" and "Print it with `ebbtide result " in done.stderr
    shell("result", "probe", "--outputs", "--save", "out.npz")
    saved = np.load(tmp_path / "out.npz")
    assert saved.files == ["iteration", "block", "value.t", "value.trace"]
    assert saved["value.t"].tolist() == [0, 0, 0.5, 0.5] and saved["value.trace"][:, 0].tolist() == [0, 1, 0, 1]


def test_python_submits_a_class_with_numpy_numbers(client):
    job = client.submit(Heat, {"size": np.int64(16), "blocks": 2, "iterations": 2})
    assert (job.spec.entry, job.spec.params["size"]) == ("heat.py:Heat", 16)
    with pytest.raises(ClientError, match=r"as in `job\.id`"):
        client.wait(job)
    assert client.wait(job.id, 50).state == "completed"
    with pytest.raises(ConfigError, match="not an instance"):
        client.submit(Heat())
    with pytest.raises(ConfigError, match="not a float32"):
        check_params({"dt": np.float32(0.1)})


def test_the_list_gives_a_failures_cause_and_its_traceback_the_authors_file(client):
    job = client.wait(client.submit(TALLY, {"fail": True}, workers=1).id, 50)
    assert job.reason.endswith("failed in iteration 0: ArithmeticError: the matrix is singular")
    assert 'File "tally.py", line' in job.error


def test_explain_keeps_every_request(client, tmp_path):
    job = client.submit(TALLY, {"until": str(tmp_path / "never")}, workers=2, policy="fixed").id
    eventually(lambda: client.job(job).state == "running")
    client.set_limits(job, max_workers=4)
    with pytest.raises(ClientError, match=r"the fixed size \(2\)"):
        client.set_limits(job, max_workers=1)
    client.set_limits(job, max_workers=3)
    told = " / ".join(each.message for each in client.explain(job).decisions if each.kind == "request")
    client.cancel(job)
    assert "1 to 4 workers, and" in told and "1 to 3 workers, and" in told


def test_cost_says_when_it_widens_a_span_and_dashboard_prints_json(shell):
    assert "whole periods" in shell("cost", "--since", "2020-01-01T09:30").stderr
    assert shell("cost", "--since", "2020-01-01").stderr == ""
    assert "#token=" in json.loads(shell("dashboard", "--json").stdout)["url"]


def test_replication_without_its_servers_leaves_the_way_open_for_a_plain_cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("EBBTIDE_SERVERS", str(tmp_path))
    assert "etcd is not in" in run_command("up", "--replicated", cwd=tmp_path, status=1).stderr
    assert list(tmp_path.iterdir()) == []
    (tmp_path / "cluster.toml").write_text("[pool]\nmax_machines = 6\n")
    try:
        assert "up to 6 machines" in run_command("up", "cluster.toml", cwd=tmp_path).stdout
    finally:
        run_command("down", cwd=tmp_path)


def test_a_file_named_like_a_standard_module_needs_its_suffix():
    with pytest.raises(ConfigError, match=r"wave\.py:Wave"):
        as_file("wave:Wave")


@pytest.mark.parametrize(
    ("content", "fix"),
    [('target = "a.py:A"\nsteps = 3', r"under \[params\]"), (r'target = "src\a.py:A"', "no backslash")],
)
def test_mistakes_in_a_job_file(tmp_path, content, fix):
    (tmp_path / "job.toml").write_text(content)
    with pytest.raises(ConfigError, match=fix):
        load_job_config(str(tmp_path / "job.toml"))


def test_another_schedulers_verb_leads_to_ours(tmp_path):
    assert "Did you mean 'cancel'?" in run_command("stop", cwd=tmp_path, status=2).stderr


def test_up_reads_the_cluster_file_that_the_environment_names(tmp_path, monkeypatch):
    (file := tmp_path / "cluster.toml").write_text("[pool]\nmax_machines = 2\n")
    monkeypatch.setenv("EBBTIDE_CLUSTER", str(file))
    assert cluster._config(None, None).pool.max_machines == 2
