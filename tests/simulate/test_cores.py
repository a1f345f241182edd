"""The simulator's core scheduler and links, against times that are worked out by hand."""

import numpy as np
import pytest

from ebbtide.lab.simulate.cores import BATCH, HEADER, WORKER, Cores


def iteration(job, machines, work_s=1.0, blocks=10, link_s=0.0, serial_s=0.0, latency_s=0.0, deadline=0.0, attempt=0):
    """One worker on each of `machines`."""
    workers = np.array([(machine, work_s, work_s / blocks, link_s) for machine in machines], WORKER)
    return HEADER.pack(job, attempt, len(workers), 0, serial_s, latency_s, deadline) + workers.tobytes()


@pytest.fixture
def cores():
    """Two machines of two cores, and two jobs."""
    cores = Cores(2, 2, 2)
    yield cores
    cores.close()


def share(cores, *claims):
    for job, claim in enumerate(claims):
        cores.set_claim(job, claim)


def ends(cores, until=100.0):
    rows = cores.run(until)
    return [pytest.approx(rows[rows[:, 0] == job, 2].tolist(), abs=1e-3) for job in range(2)]


@pytest.mark.parametrize("claim", [None, 2.0])
def test_alone_an_iteration_takes_its_work_its_messages_its_serial_phase_and_its_latency(cores, claim):
    share(cores, claim)
    cores.push(iteration(0, [0, 1], link_s=0.25, serial_s=0.5, latency_s=0.125) * 2)
    assert ends(cores) == [[1.875, 3.75], []]


def test_more_workers_than_cores_take_turns(cores):
    share(cores, 2.0)
    cores.push(iteration(0, [0] * 5))
    assert ends(cores) == [[2.5], []]


def test_a_job_with_whole_cores_lends_none_of_them_even_in_its_serial_phase(cores):
    share(cores, None, 1.0)
    cores.push(iteration(0, [0], work_s=0.1, serial_s=9.9) + iteration(1, [0, 0]))
    assert ends(cores) == [[10.0], [2.0]]


def test_a_job_that_shares_lends_its_cores_in_its_serial_phase(cores):
    share(cores, 1.0, 1.0)
    cores.push(iteration(0, [0, 0], serial_s=5.0, deadline=10.0) + iteration(1, [0], deadline=20.0))
    assert ends(cores) == [[6.0], [2.0]]


def test_a_nearer_deadline_takes_the_cores_at_the_end_of_a_block(cores):
    share(cores, 1.0, 1.0)
    cores.push(iteration(0, [0, 0], deadline=50.0))
    cores.run(0.25)
    cores.push(iteration(1, [0, 0], deadline=5.0))
    assert ends(cores) == [[2.0], [1.3]]


def test_each_job_gets_its_claim_however_urgent_its_neighbour_is(cores):
    share(cores, 0.5, 1.5)
    for second in range(200):
        cores.push(iteration(0, [0, 0], 0.5, deadline=second + 1.0) * 2 + iteration(1, [0, 0], 0.5, deadline=1e6) * 2)
    jobs = cores.run(200.0)[:, 0]
    assert (jobs == 1).sum() == pytest.approx(1.5 * 200, rel=0.05)
    assert len(jobs) >= 2 * 200 - 2, "a core stood idle"


def test_a_job_borrows_beyond_its_claim_what_nobody_wants(cores):
    share(cores, 0.1)
    cores.push(iteration(0, [0, 0]) * 3)
    assert ends(cores) == [[1.0, 2.0, 3.0], []]


def test_jobs_on_one_machine_queue_for_its_link(cores):
    share(cores, 1.0, 1.0)
    cores.push(iteration(0, [0], link_s=1.0) + iteration(1, [0], work_s=1.5, link_s=1.0))
    assert ends(cores) == [[2.0], [3.0]]


@pytest.mark.parametrize("claim", [None, 1.0])
def test_a_restart_frees_the_cores_and_drops_the_iterations_of_the_old_attempt(cores, claim):
    share(cores, claim, 1.0)
    cores.push(iteration(0, [0, 0], work_s=10.0) * 2 + iteration(1, [0, 0], deadline=99.0))
    cores.run(3.0)
    cores.restart(0, 1)
    cores.push(iteration(0, [1], attempt=0) + iteration(0, [1], work_s=2.0, attempt=1))
    assert ends(cores) == [[5.0], [4.0]]


def test_a_stall_delays_one_iteration(cores):
    cores.push(iteration(0, [0]) * 2)
    cores.stall(0, 3.0)
    assert ends(cores) == [[4.0, 5.0], []]


def test_a_run_returns_every_iteration_however_many(cores):
    cores.push(iteration(0, [0], work_s=1 / 1024) * (2 * BATCH + 1))
    assert len(cores.run(100.0)) == 2 * BATCH + 1
