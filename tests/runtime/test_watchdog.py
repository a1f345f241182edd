"""When the coordinator probes its workers, and what it counts as a stall."""

import pytest

from ebbtide.protocol.peer import Blocked, Done, Epoch, Listening
from ebbtide.runtime.coordinator.rounds import EpochLayout, Round
from ebbtide.runtime.coordinator.watchdog import AGENTS_FIRST_S, Deadlock, Stall, Watchdog


def test_short_iterations_are_not_probed_until_one_goes_quiet():
    current = Round(EpochLayout(Epoch(0, 0, [0, 1], 9)))
    watchdog = Watchdog(0.0, stall_s=600)
    for now in range(1, 5):
        watchdog.progressed()
        watchdog.next_round()
        assert watchdog.tick(now, current, iteration_s=0.1) is False
    assert watchdog.tick(5, current, iteration_s=0.1) is True


def test_a_long_round_is_probed_however_lively_it_is():
    """Or the machines of a job with many reductions to an iteration would power off while no controller runs."""
    current = Round(EpochLayout(Epoch(0, 0, [0, 1], 9)))
    watchdog, probed = Watchdog(0.0, stall_s=600), []
    for now in range(1, 101):
        watchdog.progressed()
        probed += [now] if watchdog.tick(now, current, iteration_s=100) is True else []
    assert probed == list(range(10, 101))


def test_a_job_on_a_quarter_of_its_workers_has_four_times_as_long():
    current = Round(EpochLayout(Epoch(0, 0, [0, 1], 9)))
    watchdog = Watchdog(0.0, stall_s=96)
    stalled = (now for now in range(1, 1000) if isinstance(watchdog.tick(now, current, 1, share=0.25), Stall))
    assert next(stalled) == 401


def test_waiting_for_a_core_is_no_stall():
    """The two workers wait at the same times, for three quarters of each second."""
    current, watchdog = Round(EpochLayout(Epoch(0, 0, [0, 1], 9))), Watchdog(0.0, stall_s=2)
    for now in range(1, 1000):
        if isinstance(finding := watchdog.tick(now, current, iteration_s=100), Stall):
            break
        for task in (0, 1) if finding else ():
            watchdog.answered(task, Listening(watchdog.probe_id, True, core_wait_s=0.75 * now))
    assert now == pytest.approx(4 * (2 + AGENTS_FIRST_S), abs=3)


def test_waiting_for_the_store_is_no_stall_but_does_not_keep_machines_on():
    current = Round(EpochLayout(Epoch(0, 0, [0, 1], 9)))
    watchdog = Watchdog(0.0, stall_s=6)
    for now in range(1, 1000):
        watchdog.awaits_store(now - 0.5)
        assert not isinstance(watchdog.tick(now, current, 1), Stall)
    assert watchdog.overdue(1)
    assert next(now for now in range(1000, 1100) if isinstance(watchdog.tick(now, current, 1), Stall)) < 1015


@pytest.mark.parametrize(
    ("bytes_a_second", "sender_computes", "breaks"), [(0, False, True), (1000, False, False), (0, True, False)]
)
def test_a_message_is_given_up_only_if_its_sender_is_free_and_none_of_it_arrives(
    bytes_a_second, sender_computes, breaks
):
    current = Round(EpochLayout(Epoch(0, 0, [0, 1], 9)))
    current.add(0, Done(0, 0, False, b"", sent=1, received=0))
    watchdog, findings = Watchdog(0.0, stall_s=600), []
    for now in range(1, 100):
        findings.append(watchdog.tick(now, current, 1))
        watchdog.answered(1, Blocked(watchdog.probe_id, 0, 0, [], now * bytes_a_second))
        if not sender_computes:
            watchdog.answered(0, Listening(watchdog.probe_id, working=False))
    assert {finding.blame for finding in findings if isinstance(finding, Stall)} == ({"machine"} if breaks else set())


def test_workers_that_never_start_are_not_the_jobs_fault():
    watchdog = Watchdog(0.0, stall_s=5)
    assert [watchdog.tick(now, None, 1) for now in range(1, 11)][-1].blame == "machine"


def test_undelivered_messages_are_not_the_jobs_fault_however_short_its_stall_s():
    current, watchdog = Round(EpochLayout(Epoch(0, 0, [0, 1], 9))), Watchdog(0.0, stall_s=5)
    for now in range(1, 11):
        finding = watchdog.tick(now, current, 0.1)
        for task in (0, 1):
            watchdog.answered(task, Blocked(watchdog.probe_id, 1, 0, []))
    assert finding.blame == "machine"


@pytest.mark.parametrize("answers", [False, True])
def test_a_deadlock_is_not_declared_from_the_old_counts_of_a_worker_that_has_gone_on(answers):
    """Worker 0 has a message of worker 1's next round. If that one is silent, another may still be on its way."""
    current, watchdog = Round(EpochLayout(Epoch(0, 0, [0, 1], 9))), Watchdog(0.0, stall_s=600)
    current.dones[1], found = Done(0, 0, False, b"", 1, 1), []
    for now in range(1, 20):
        watchdog.answered(0, Blocked(watchdog.probe_id, 1, 1, ["rank 0 waits"]))
        if answers:
            watchdog.answered(1, Blocked(watchdog.probe_id, 1, 1, []))
        found.append(watchdog.tick(now, current, iteration_s=0.1))
    assert any(isinstance(one, Deadlock) for one in found) == answers
