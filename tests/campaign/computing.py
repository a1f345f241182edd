"""The jobs of `--sharing` that really compute. On shared cores their ranks float, which a sleeping job's never do."""

import random
import secrets

from ebbtide.client import Client
from tests.campaign.clients import BLOCK_S, BLOCKS, JobPlan
from tests.campaign.jobs import ComputingChurn
from tests.campaign.programs import ProgramPlan

NAME_PREFIX = "computing-"
# Only a job with slack begins to share, and these compete for the host's processors with the whole campaign.
# With so much slack one whole core would cost as little as sharing, so they must also stay wide.
PROGRAM_LIMITS = {"stretch": 8.0, "min_workers": 4}
PYTHON_LIMITS = {"stretch": 4.0, "min_workers": 6}
TERMS = 500_000  # take about 5 ms to sum


class _HeavyPlan(JobPlan):
    def submit(self, client: Client) -> str:
        return super().submit(client, 10 * BLOCK_S)


def made_heavy(plan: JobPlan, brake: str) -> JobPlan:
    """The same job, but its steps compute ten times as long, while the path `brake` exists.

    The usual steps are mostly overhead, so their job earns the slack to share just before it ends, if ever.
    """
    return _HeavyPlan(**vars(plan) | {"params": plan.params | {"brake": brake}})


def draw_python_job(draw: random.Random, iterations: int) -> JobPlan:
    length, key = draw.randint(iterations, 2 * iterations), secrets.token_hex(8)
    params = {"blocks": BLOCKS, "iterations": length, "words": 64, "seed": draw.getrandbits(32)}
    options = PYTHON_LIMITS | {"name": NAME_PREFIX + key}
    return JobPlan(ComputingChurn, params, draw.randint(6, 8), "adaptive", key, options)


def draw_program(draw: random.Random, iterations: int) -> ProgramPlan:
    numbers = draw.randint(2 * iterations, 3 * iterations), draw.choice([64, 100_000]), draw.getrandbits(32)
    key = secrets.token_hex(8)
    options = PROGRAM_LIMITS | {"name": NAME_PREFIX + key}
    return ProgramPlan(list(map(str, numbers)), "adaptive", key, ("0", str(TERMS)), options)
