"""The queue's page on a real cluster, and what people type for arrays."""

import pytest

from ebbtide.base.tomlfile import ConfigError
from ebbtide.client.arrays import elements, indices
from ebbtide.client.submission import JobConfig
from tests.conftest import eventually, run_command
from tests.docs.pages import listings, shell

HEAT = "ebbtide.examples.heat:Heat"
SWEEP = """
import ebbtide
from ebbtide.client.submission import JobConfig

heat, params = "ebbtide.examples.heat:Heat", {"size": 64, "blocks": 2, "iterations": "{index}"}
with ebbtide.Client.connect() as client:
    client.submit_array(JobConfig(heat, params=params, name="sweep", array="1-2"))
    last = client.submit(heat, params | {"iterations": 3}, after=["sweep-*"], priority=-1)
    client.wait(last.id)
    client.delete(*client.select("sweep-*"))
"""


@pytest.mark.story
def test_the_listings_and_then_a_chain_that_is_cancelled_by_pattern(cluster, client, tmp_path):
    script = "".join(listings("docs/managing.md", "console")).replace("$ ", "")
    (tmp_path / "sweep.py").write_text(SWEEP)
    assert "-10, preemptible" in shell(f"{script}python sweep.py", tmp_path, EBBTIDE_CLUSTER=str(cluster.directory))
    assert [(job.name, job.state) for job in client.jobs()] == [
        ("filler", "cancelled"),
        ("summary", "completed"),
        ("heat", "completed"),
    ]
    client.resume("filler")
    client.submit(HEAT, {"size": 64, "blocks": 2}, name="f[a-z]*", after=["filler", "summary"])
    assert client.select("f[a-z]*") == ["f[a-z]*"]
    run_command("cancel", "fil*", "-C", cluster.directory, cwd=tmp_path)
    eventually(lambda: client.job("f[a-z]*").state == "cancelled")
    assert "add --yes" in run_command("delete", "*", "-C", cluster.directory, cwd=tmp_path, status=2).stderr
    assert "2 of 4 jobs" in run_command("wait", "*", "-C", cluster.directory, cwd=tmp_path, status=1).stderr
    client.resume("filler")
    assert client.resume("f[a-z]*").awaits == 1


def test_arrays_as_people_type_them():
    assert indices(" 3, 1 - 2,03,10-30:10, ") == [3, 1, 2, 10, 20, 30]
    for text in "", "5-1", "1-5:0", "-1", "1..4", "0-9%2", "0-1000", "0-99999999999999":
        with pytest.raises(ConfigError, match="an array"):
            indices(text)


def test_the_index_is_a_number_only_as_a_whole_parameter():
    params = {"seed": "{index}", "files": ("in-{index}.dat", "{other}")}
    one = elements(JobConfig(params=params, env={"N": "{index}"}, array="7"))[7]
    assert (one.params, one.env) == ({"seed": 7, "files": ("in-7.dat", "{other}")}, {"N": "7"})
    with pytest.raises(ConfigError, match="would all be alike"):
        elements(JobConfig(HEAT, name="{index}", array="1-3"))
