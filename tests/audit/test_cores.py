"""The count of workers that hold a core at once."""

from unittest import mock

import pytest

from ebbtide.lab.audit.cores import CoreUse


def worker(pid, *spans, others=()):
    computed = {"e": "computed", "spans": spans, "work_s": 0.0, "iteration": 0}
    return {"machine": "m", "seat": pid, "job": "j"}, [{"e": "shares_cores", "pid": pid, "cores": 1}, computed, *others]


@pytest.mark.parametrize("is_suspended", [True, False])
def test_a_suspension_counts_for_the_right_one_of_two_workers_with_the_same_pid(is_suspended):
    moves = [{"e": "core_taken", "pid": 7, "at": 2.0}, {"e": "core_returned", "pid": 7, "at": 3.0}]
    checks = {"on-a-core": mock.Mock(), "cores-fit": mock.Mock()}
    use = CoreUse(checks)
    use.read(*worker(7, (10.0, 11.0), (12.0, 13.0)))
    use.read(*worker(7, (1.0, 4.0)))
    use.read(*worker(8, (2.0, 3.0), others=moves if is_suspended else ()))
    use.judge()
    assert checks["cores-fit"].expect.call_args.args[0] == is_suspended


@pytest.mark.parametrize(("neighbour_ends", "fits"), [(3.0, True), (3.1, False)])
def test_a_suspension_counts_though_a_new_interval_began_before_its_signal_landed(neighbour_ends, fits):
    moves = [{"e": "core_taken", "pid": 7, "at": 2.0}, {"e": "core_returned", "pid": 7, "at": 3.0}]
    checks = {"on-a-core": mock.Mock(), "cores-fit": mock.Mock()}
    use = CoreUse(checks)
    use.read(*worker(7, (1.0, 2.001), (2.001, 4.0)))
    use.read(*worker(8, (2.0, neighbour_ends), others=moves))
    use.judge()
    assert checks["cores-fit"].expect.call_args.args[0] == fits


def test_a_worker_that_gets_a_core_as_it_loses_one_is_still_counted():
    moves = [{"e": kind, "pid": 7, "at": at} for at in (2.0, 8.0) for kind in ("core_taken", "core_returned")]
    checks = {"on-a-core": mock.Mock(), "cores-fit": mock.Mock()}
    use = CoreUse(checks)
    use.read(*worker(7, (1.0, 3.0), (5.0, 9.0)))
    use.read(*worker(8, (6.0, 7.0), others=moves))
    use.judge()
    assert not checks["cores-fit"].expect.call_args.args[0]
