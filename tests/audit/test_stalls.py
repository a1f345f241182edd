"""Which waits `keeps-running` blames on a shortage of machines."""

import pytest

from ebbtide.lab.audit.attempts import Attempt, Worker
from ebbtide.lab.audit.capacity import judge_attempt, restarts
from ebbtide.lab.audit.checks import new_checks
from ebbtide.lab.audit.records import JobRecord


def is_blamed(is_last, faults=()):
    lines = [{"e": "iteration", "iteration": number, "t": float(number), "wall_s": 1.0} for number in range(5)]
    lines[-1]["last"] = is_last
    attempt, checks = Attempt("job", 1), new_checks(skip=())
    attempt.coordinators[0] = {}, lines
    attempt.workers[1] = Worker({"seat": 1, "machine": "own", "t": 0.0}, [])
    judge_attempt(checks, attempt, JobRecord(), refused=[10.0], faults=list(faults), end=44.0)
    return bool(checks["keeps-running"].broken)


@pytest.mark.parametrize("is_last", [True, False])
def test_a_job_may_wait_for_its_checkpoints_only_after_its_last_iteration(is_last):
    assert is_blamed(is_last) != is_last


@pytest.mark.parametrize("machine", ["own", "another"])
def test_a_fault_in_the_clouds_history_excuses_only_the_jobs_on_its_machine(machine):
    assert is_blamed(False, [{"t": 5.0, "what": "pause_machine", "machine": machine}]) == (machine != "own")


@pytest.mark.parametrize(
    ("lines", "restarted_at", "is_excused"),
    [
        ([("requested", "own")], 6.0, True),
        ([("requested", "own")], 45.0, False),
        ([("requested", "own")], None, False),
        ([("requested", "another")], 6.0, False),
        ([("requested", "own"), ("ended", "own")], 6.0, False),
    ],
)
def test_a_clouds_restart_excuses_only_the_jobs_whose_machines_died_with_it(lines, restarted_at, is_excused):
    first = [{"e": kind, "t": 0.0, "machine": machine} for kind, machine in lines]
    second = [{"e": "host_joined", "t": restarted_at}] if restarted_at else []
    assert is_blamed(False, restarts([second, first])) != is_excused
