"""When the coordinator probes its workers, and what it counts as a stall."""

from ebbtide.protocol.peer import Epoch
from ebbtide.runtime.coordinator.rounds import EpochLayout, Round
from ebbtide.runtime.coordinator.watchdog import Stall, Watchdog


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


def test_only_time_in_which_the_workers_were_sure_of_cores_counts_towards_a_stall():
    current = Round(EpochLayout(Epoch(0, 0, [0, 1], 9)))
    watchdog = Watchdog(0.0, stall_s=96)
    stalled = (now for now in range(1, 1000) if isinstance(watchdog.tick(now, current, 1, share=0.25), Stall))
    assert next(stalled) == 401
