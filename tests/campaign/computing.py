"""The jobs of `--sharing` that really compute. On shared cores their ranks float, which a sleeping job's never do."""

import random
import secrets

from tests.campaign.clients import BLOCKS, JobPlan
from tests.campaign.jobs import ComputingChurn
from tests.campaign.programs import ProgramPlan

NAME_PREFIX = "computing-"
# These jobs compete for the host's processors with the whole campaign, and one that keeps losing time stops sharing.
# On whole cores, so much slack would shrink them to one worker, so they must also stay wide.
PROGRAM_LIMITS = {"stretch": 8.0, "min_workers": 4}
PYTHON_LIMITS = {"stretch": 4.0, "min_workers": 6}
TERMS = 500_000  # take about 5 ms to sum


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
