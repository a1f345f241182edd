"""A job's parameters reach it as they were given, or are refused by name."""

import collections
import datetime
import decimal
import enum

import msgspec
import numpy as np
import pytest
from msgspec import structs

from ebbtide.base.tomlfile import ConfigError
from ebbtide.client.submission import check_params
from ebbtide.job.params import pack, same_params, unpack
from ebbtide.job.spec import JobSpec, Limits
from tests.conftest import run_command

GIVEN = {
    "keys": {0: 1.5, "0": 2.5},
    "spot": (1, [2, (3,)]),
    "tag": b"abcd",
    "dt": np.float64(0.1),
    "n": [np.int32(3), np.True_],
    "plain": {"a": [1, 1.0, None, "text"]},
}
ECHO = """
import ebbtide
class Echo(ebbtide.Job):
    blocks = 1
    def __init__(self, **params): self.params = params
    def setup(self, block): return {}
    def step(self, block, state): return True
    def result(self, block, state): return repr(self.params)
"""


def spec_of(params):
    shown, exact = pack(params)
    spec = JobSpec("echo", "echo.py:Echo", shown, 1, Limits(1, 1, 1), "fixed", exact_params=exact)
    return msgspec.json.decode(msgspec.json.encode(spec), type=JobSpec)


def test_only_what_json_changes_is_sent_twice():
    assert repr(unpack(spec := spec_of(GIVEN))) == repr(GIVEN)
    assert spec.exact_params.keys() == GIVEN.keys() - {"plain"}


def test_a_caller_of_the_api_can_edit_the_json_of_a_parameter():
    edited = structs.replace(spec_of({"a": (1, 2), "b": (3, 4)}), params={"a": [1, 2.0], "b": [3, 4]})
    assert repr(unpack(edited)) == "{'a': [1, 2.0], 'b': (3, 4)}"


@pytest.mark.parametrize(
    "value",
    [
        {1, 2},
        decimal.Decimal("0.1"),
        datetime.date(2020, 1, 1),
        enum.IntEnum("Mode", "FAST").FAST,
        collections.namedtuple("Point", "x")(1),
        collections.Counter("ab"),
        np.float32(1),
    ],
)
def test_a_parameter_that_would_change_is_refused_by_name(value):
    with pytest.raises(ConfigError, match="the parameter odd"):
        check_params({"fine": 1, "odd": [value]})


def test_a_job_gets_its_parameters_as_given_and_so_does_one_that_starts_from_it(shared_cluster, tmp_path):
    (tmp_path / "echo.py").write_text(ECHO)
    with shared_cluster.client() as client:
        first = client.wait(client.submit(f"{tmp_path}/echo.py:Echo", GIVEN, name="echo-{a}").id, 60)
        assert client.result("echo-{a}") == repr(GIVEN)
        second = client.wait(client.submit(f"{tmp_path}/echo.py:Echo", from_job=first.id).id, 60)
        assert client.result(second.id) == repr(GIVEN)
    words = "submit", "echo.py:Echo", "-p", "heat={0: (1, 2)}", "--wait", "-C", shared_cluster.directory
    assert run_command(*words, cwd=tmp_path).stdout.strip() == "{'heat': {0: (1, 2)}}"


def test_a_job_of_an_earlier_release_has_the_same_parameters_if_their_json_is_the_same():
    new = spec_of({"shape": (4, 4)})
    assert same_params(structs.replace(new, exact_params=None), new)
    assert not same_params(spec_of({"shape": [4, 4]}), new)


def test_the_exact_form_does_not_count_towards_the_limit_on_size(shared_cluster, tmp_path):
    (tmp_path / "echo.py").write_text(ECHO)
    with shared_cluster.client() as client:
        job = client.submit(f"{tmp_path}/echo.py:Echo", {"points": list(np.linspace(0, 1, 7000))})
        assert client.wait(job.id, 60).state == "completed"
