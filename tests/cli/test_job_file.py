"""Job files and options become the right submission, or name their mistake."""

import shutil
from pathlib import Path

import click
import pytest

from ebbtide.cli.options import parse_key_values
from ebbtide.client.submission import JobConfig, load_job_config, prepare
from ebbtide.cluster import ConfigError
from ebbtide.job.spec import Limits

TALLY = Path(__file__).with_name("tally.py")
TARGET = f"{TALLY}:Tally"


def test_a_job_file_finds_its_code_beside_itself(tmp_path):
    shutil.copy(TALLY, tmp_path)
    file = tmp_path / "job.toml"
    file.write_text('target = "tally.py:Tally"\nworkers = 3\nstretch = 1.2\n[params]\niterations = 7\n')
    spec = prepare(load_job_config(str(file))).spec
    assert (spec.name, spec.entry, spec.blocks, spec.params) == ("tally", "tally.py:Tally", 6, {"iterations": 7})
    assert (spec.limits, spec.policy) == (Limits(3, 1, 6, 1.2), "adaptive")


@pytest.mark.parametrize(
    ("given", "limits"),
    [({}, Limits(6, 1, 6)), ({"max_workers": 2}, Limits(2, 1, 2)), ({"workers": 2, "min_workers": 2}, Limits(2, 2, 6))],
)
def test_sizes_left_out_fit_those_given(given, limits):
    assert prepare(JobConfig(TARGET, **given)).spec.limits == limits


@pytest.mark.parametrize(
    ("given", "complaint"),
    [
        ({"workers": 7}, "`workers` is 7, but the job has 6 blocks"),
        ({"min_workers": 4, "max_workers": 3}, r"`min_workers` \(4\) is above `max_workers` \(3\)"),
        ({"workers": 1, "min_workers": 2}, r"`workers` \(1\) must lie from"),
        ({"workers": 0}, "`workers` must be a whole number >= 1"),
        ({"params": {"iterations": float("inf")}}, "`params.iterations` must be a finite number"),
        ({"params": {"say": object()}}, "`params` may hold"),
        ({"policy_options": {"upper": "high"}}, "`policy_options.*` must be a number"),
    ],
)
def test_bad_values_are_named(given, complaint):
    with pytest.raises(ConfigError, match=complaint):
        prepare(JobConfig(TARGET, **given))


def test_an_installed_module_is_shipped_as_a_file():
    assert prepare(JobConfig("ebbtide.examples.heat:Heat")).spec.entry == "heat.py:Heat"
    with pytest.raises(ConfigError, match="no module called no_such"):
        prepare(JobConfig("no_such.module:Job"))


def test_parameters_are_read_as_people_write_them():
    pairs = ("n=512", "tol=1e-6", "a=false", "b=False", "shape=[4,4]", "tag=007", "path=/a=b", 'text="1"', "none=")
    assert parse_key_values(None, None, pairs) == {
        "n": 512,
        "tol": 1e-6,
        "a": False,
        "b": False,
        "shape": [4, 4],
        "tag": "007",
        "path": "/a=b",
        "text": "1",
        "none": "",
    }
    with pytest.raises(click.BadParameter, match="KEY=VALUE"):
        parse_key_values(None, None, ("size",))


@pytest.mark.parametrize("text", ["{[1]: 2}", "{{}}", "[" * 5000 + "]" * 5000], ids=["key", "member", "depth"])
def test_a_literal_that_python_cannot_make_is_a_usage_error(text):
    with pytest.raises(click.BadParameter, match="the value of table cannot be read"):
        parse_key_values(None, None, (f"table={text}",))
