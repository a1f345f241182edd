"""The count of workers that hold a core at once."""

from unittest import mock

import pytest

from ebbtide.lab.audit.checks import new_checks
from ebbtide.lab.audit.cores import CoreUse


def worker(pid, *spans, others=()):
    computed = {"e": "computed", "spans": spans, "work_s": 0.0, "iteration": 0}
    return {"machine": "m", "seat": pid, "job": "j"}, [{"e": "shares_cores", "pid": pid, "cores": 1}, computed, *others]


@pytest.mark.parametrize(("taken_at", "fits"), [(2.0, True), (2.1, False), (0.5, False), (10.5, False)])
def test_a_core_that_is_taken_counts_for_the_right_one_of_two_workers_with_the_same_pid(taken_at, fits):
    checks = {"on-a-core": mock.Mock(), "cores-fit": mock.Mock()}
    use = CoreUse(checks)
    use.read(*worker(7, (10.0, 11.0), (12.0, 13.0)))
    use.read(*worker(7, (1.0, 4.0)))
    use.read(*worker(8, (2.0, 3.0), others=[{"e": "core_taken", "pid": 7, "at": taken_at}]))
    use.judge()
    assert checks["cores-fit"].expect.call_args.args[0] == fits


@pytest.mark.parametrize(("use", "runs", "fits"), [(0.5, True, True), (0.6, True, False), (0.6, False, True)])
def test_floating_ranks_use_no_more_than_their_machines_cores(use, runs, fits):
    checks = new_checks(())
    cores = CoreUse(checks)
    for pid in 7, 8:
        looks = [{"e": "floats", "cpu_s": use * at / 4, "read": (at / 4, at / 4), "runs": runs} for at in range(40)]
        cores.read(*worker(pid, others=looks))
    cores.judge()
    assert bool(checks["cores-fit"].broken) != fits
