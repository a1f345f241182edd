"""Known issues of links, clocks and store hosts that fail in part."""

from unittest import mock

import pytest

from ebbtide.base.trouble import Trouble
from ebbtide.cloud.hosts import provider
from ebbtide.control.shell.clock import ClusterClock
from ebbtide.store.servers.etcd.admission import MemberReport, Position, Start, decide
from ebbtide.transport import sockets
from tests.control.test_clock import BILLED, HOUR_S, clocks  # noqa: F401
from tests.control.world import World
from tests.known_issues.shown import Shown, expect
from tests.runtime.stage import Stage
from tests.sim.ring import Ring


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


@known("any acknowledgement counts, though it does not advance")
def test_a_link_that_passes_only_small_packets_is_given_up():
    """The kernel's figures for such a link: sent again nine times, last 40 s ago, and acknowledged 0.8 s ago."""
    with mock.patch.object(sockets, "_tcp_info", return_value=(9, 0, 40_000, 800, 1000, 1000, 100)):
        expect(sockets.is_unanswered(mock.Mock(), 30), "it passes for sound")


@known("only the newcomers are named")
def test_a_coordinator_that_cannot_reach_a_newcomer_counts_against_its_own_machine_too():
    stage = Stage(Ring(iterations=100_000), 2)
    stage.run_to(2)
    (newcomer,) = stage.resize(3)
    newcomer.pause()
    stage.settle()
    assert stage.report.unreachable, stage.report.declined
    expect(stage.report.task in stage.report.unreachable, stage.report.declined)


@known("a small write that succeeds clears the machine")
def test_a_job_leaves_a_machine_whose_link_to_the_store_drops_only_large_writes():
    job, _ = (world := World()).start(4, least=4), world.start(4, least=4)
    world.coordinator(job).trouble = Trouble("timed out")
    world.run(900)
    expect(world.status(job).term > 1, "it runs on unsaved")


@known("without the third member, nothing shows that their disks are current")
def test_two_sound_members_start_while_the_third_host_is_lost():
    sound = MemberReport(Position(2, 5), False, False, True)
    verdicts = [decide(me, {"a": sound, "b": sound, "c": None}) for me in "ab"]
    expect(any(isinstance(verdict, Start) for verdict in verdicts), str(verdicts))


@known("on own hosts, the cloud's clock is the caller's own")
async def test_a_standby_on_own_hosts_adds_no_time_though_its_clock_is_ahead(clocks, monkeypatch):  # noqa: F811
    monkeypatch.setattr(provider, "time", clocks)
    clocks.now = lambda: provider.HostsProvider.now(mock.Mock())
    records = BILLED | ClusterClock(await clocks.start_controller(), {}).reading()
    clocks.wall_error_s = HOUR_S
    expect(ClusterClock(await clocks.start_controller(), records).now() == clocks.true, "an hour is added")
