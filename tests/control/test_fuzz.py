"""No request may crash or wedge a controller."""

import contextlib
import dataclasses
import itertools
import json

import msgspec
import pytest

from ebbtide.autoscale.registry import POLICIES
from ebbtide.control.core.requests.refusals import InvalidError
from ebbtide.job.spec import JobSpec, Limits
from tests.control.fuzz import PATHS, fuzz, fuzz_cluster
from tests.control.served import SUBMISSION
from tests.control.world import World

REQUESTS = 35 * len(PATHS)


@pytest.mark.parametrize("seed", range(3))
async def test_odd_requests_do_no_harm(rig, seed):
    statuses = await fuzz(rig, seed, REQUESTS)
    assert min(statuses[200], statuses[400], statuses[404]) > 20, statuses


def test_odd_requests_do_no_harm_to_a_running_cluster(start_cluster):
    assert fuzz_cluster(start_cluster(cloud={"quota": 3}), 0, REQUESTS)[200] > 100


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


@pytest.mark.parametrize("policy", POLICIES)
def test_a_job_that_is_accepted_with_extreme_options_runs(policy):
    """The fuzzer's jobs mostly wait for machines. These run, so that their policy computes with the values."""
    names = [field.name for field in dataclasses.fields(POLICIES[policy]) if field.init]
    often = {"tick_s": 1} if "tick_s" in names else {}
    for name, value in itertools.product(names, [-1e308, -1e9, -1, 0, 5e-324, 1e-9, 1e9, 2.0**63, 1e308]):
        world = World()
        spec = JobSpec("job", "job.py:Job", {}, 64, Limits(4, 1, 16), policy, {**often, name: value})
        with contextlib.suppress(InvalidError):
            job = world.commands.submissions.submit(world.now, "key", spec, "sum").id
            world.until(lambda world=world, job=job: world.status(job).saved == 15)
            for view in (world.status(job), world.core.jobs[job].log.snapshot()):
                msgspec.json.decode(msgspec.json.encode(view), type=type(view))
