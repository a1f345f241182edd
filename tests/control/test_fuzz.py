"""No request may crash or wedge a controller."""

import json

import pytest

from tests.control.fuzz import fuzz
from tests.control.served import SUBMISSION


@pytest.mark.parametrize("seed", range(3))
async def test_odd_requests_do_no_harm(rig, seed):
    statuses = await fuzz(rig, seed, 1500)
    assert min(statuses[200], statuses[400], statuses[404]) > 20, statuses


@pytest.mark.parametrize(
    ("value", "cause"),
    [
        (str(2**64), "64 bits"),
        ("1e999", "out of range"),
        (r'"\ud800"', "not a valid Submission"),
        ("[" * 200 + "]" * 200, "nests over 100 deep"),
        ("[" + "0," * 300_000 + "0]", "ship large data as a file"),
    ],
    ids=range(5),
)
async def test_a_value_that_cannot_be_recorded_is_refused_by_name(rig, value, cause):
    body = json.dumps({**SUBMISSION, "spec": {**SUBMISSION["spec"], "params": {"p": "VALUE"}}}).replace(
        '"VALUE"', value
    )
    status, problem = await rig.ask("POST", "/v1/jobs", body.encode())
    assert (status, cause in problem["error"]) == (400, True), problem
