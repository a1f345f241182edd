"""How a program's rounds are timed, and how it ends."""

import pytest

from ebbtide.job.spec import Ending
from ebbtide.launcher import interface as ranks
from ebbtide.protocol import peer
from ebbtide.runtime.coordinator.program import DEADLOCK_STATUS
from tests.runtime.stage import six_ranks
from tests.sim.model_ranks import ModelRanks
from tests.sim.ring import expected_printout, reference, stored_printout


def doomed(fate, rank=2, step=73, **options):
    stage = six_ranks("program", **options)
    stage.habits.fate = lambda shell, *where: fate if where == (rank, step) else None
    return stage


def ending_of(stage):
    assert stage.run()
    assert stage.term == 1
    return stage.saved.ending


def test_the_statuses_of_ranks_that_end_in_good_order_are_ored():
    stage = six_ranks("program", iterations=20)
    stage.habits.status = lambda shell, rank: {1: 2, 5: 9}.get(rank, 0)
    assert ending_of(stage) == Ending(11, "rank 1 exited with status 2")


def test_an_abort_ends_the_job_with_its_code_and_its_output_is_kept():
    stage = doomed(ranks.Aborted(7, "rank 2 called MPI_Abort"))
    assert ending_of(stage) == Ending(7, "rank 2 called MPI_Abort")
    emitted = [output for output in reference(6, 200).outputs if output[0] < 73]
    assert stored_printout(stage.checkpoints, stage.saved)[2] == expected_printout(emitted)[2]


@pytest.mark.parametrize("moment", [peer.Ready, ranks.Capture, peer.Held, ranks.Pack, ranks.Attach, peer.Succeed])
def test_an_abort_in_the_middle_of_a_handoff_still_ends_the_job(moment):
    stage, abort = six_ranks("program"), ranks.Aborted(7, "MPI_Abort")
    stage.run_to(1)
    stage.resize(5, move_coordinator=True)
    member = stage.members[0]
    stage.before(moment, lambda _: member.after(0, member.core.on_event, abort))
    assert ending_of(stage) == Ending(7, "MPI_Abort")


def test_the_links_that_an_aborting_rank_breaks_cause_no_rollback():
    stage = six_ranks("program")
    stage.run_to(2)
    peer_of_it, culprit, _ = stage.members
    peer_of_it.after(0, peer_of_it.core.on_event, ranks.Crashed("a link was reset", "machine"))
    culprit.after(0.5, culprit.core.on_event, ranks.Aborted(139, "SIGSEGV"))
    assert ending_of(stage) == Ending(139, "SIGSEGV")


def test_an_aborted_program_whose_files_cannot_be_stored_is_rolled_back():
    stage, lost = six_ranks("program"), ranks.Crashed("its folder is gone", "machine", is_of_files=True)
    stage.run_to(2)
    member = stage.members[0]
    member._store = lambda part: member.core.on_event(lost)
    member.after(0, member.core.on_event, ranks.Aborted(139, "SIGSEGV"))
    stage.finish_right()
    assert [note["cause"] for note in stage.notes("broken")] == [lost.cause]


def test_a_broken_link_with_no_better_cause_rolls_the_job_back():
    stage = six_ranks("program")
    stage.run_to(2)
    member = stage.members[0]
    member.after(0, member.core.on_event, ranks.Crashed("a link was reset", "machine"))
    stage.finish_right()
    assert [note["cause"] for note in stage.notes("broken")] == ["a link was reset"]


def test_ranks_whose_link_has_broken_are_not_saved():
    stage = six_ranks("program")
    stage.before(ranks.Capture, lambda task: task.core.on_event(ranks.Crashed("a link was reset", "machine")))
    assert stage.run(until=lambda: stage.term == 2)
    assert not stage.notes("copied")


@pytest.mark.parametrize(("status", "expected"), [(3, 3), (0, 1)])
def test_a_rank_that_ends_without_mpi_while_others_wait_for_it_ends_the_job(status, expected):
    ending = ending_of(doomed(ranks.Ended(2, status, programs=0), step=0))
    assert ending.status == expected and f"rank 2 exited with status {status}, while" in ending.cause


def test_a_cut_that_holds_the_last_message_of_a_rank_that_has_ended_does_not_end_the_job():
    stage = six_ranks("program", workers=6, iterations=20)
    stage.habits.fate = lambda shell, *where: stage.kernel.cuts.add(("host2", "host1")) if where == (5, 19) else None
    assert stage.run(until=lambda: stage.term == 2)
    assert "exited with status 0" in stage.notes("broken")[0]["cause"]
    stage.habits.fate = lambda *_: None
    stage.kernel.cuts.clear()
    stage.finish_right()


def test_ranks_that_have_ended_are_moved_saved_and_restored_with_their_status():
    stage = six_ranks("program", workers=6, iterations=6)
    stage.habits.status = lambda shell, rank: 4 * (rank == 3)
    stage.habits.cost_s = lambda shell, rank, step: 50.0 if (rank, step) == (0, 5) else 0.1
    stage.run_to(2)
    stage.resize(2, keep=0, move_coordinator=True)
    stage.settle()
    stage.save_now = True
    assert stage.run(until=lambda: stage.saved)
    stage.save_now = False
    stage.begin_term(3)
    assert stage.run() and stage.notes("restoring")
    assert stage.saved.ending == Ending(4, "rank 3 exited with status 4")


def test_a_deadlock_is_named_and_its_rounds_do_not_count_as_progress():
    stage = doomed("hang", step=10)
    ending = ending_of(stage)
    assert ending.status == DEADLOCK_STATUS and "rank 3 waits in MPI_Recv" in ending.cause
    assert 10 < stage.kernel.now < 25 and stage.saved.iteration <= 6


def test_a_program_that_gets_nowhere_renews_no_lease_and_stalls():
    stage = six_ranks("program", stall_s=100)
    stage.habits.cost_s = lambda shell, rank, step: 1e6 if (rank, step, shell.order.term) == (2, 10, 1) else 0.1
    stage.run(40)
    assert not stage.tasks[0].core.serving
    renewals = stage.before(peer.Go | peer.Probe, print, lambda task, what: what.serving and task.order.term == 1)
    stage.finish_right()
    assert not renewals and "stall_s" in stage.notes("broken")[0]["cause"]


def test_a_program_that_hangs_is_not_saved_in_its_hang():
    stage = six_ranks("program")
    stage.habits.cost_s = lambda shell, rank, step: 1e6 if (rank, step) == (2, 150) else 0.1
    stage.run(200)
    assert stage.saves and stage.saved.iteration < stage.report.iteration


def test_a_program_that_waits_for_input_is_saved_once_though_the_hold_takes_processor_time(monkeypatch):
    def examine_at_a_cost(self, order):
        for memory in self.here.values():
            memory.busy_s += 0.001
        examine(self, order)

    stage, examine = six_ranks("program"), ModelRanks._examine
    monkeypatch.setattr(ModelRanks, "_examine", examine_at_a_cost)
    stage.habits.cost_s = lambda shell, rank, step: 1e6 if (rank, step) == (0, 10) else 0.1
    stage.run(3)
    for _ in range(200):
        stage.members[0].ranks._tell(ranks.AwaitsInput())
        stage.run(1)
    assert len(stage.saves) == 1 and stage.report.iteration == stage.saved.iteration


def test_a_program_that_wakes_from_a_long_sleep_has_rounds_and_checkpoints_again():
    stage = six_ranks("program")
    stage.habits.cost_s = lambda shell, rank, step: 100 if (rank, step) == (2, 10) else 0.1
    stage.finish_right()
    assert stage.term == 1 and len(stage.saves) > 2


def test_a_shrink_shows_as_slower_iterations_and_not_as_less_work():
    stage, loads = six_ranks("program", workers=6, iterations=2000), []
    stage.kernel.jitter_s = 1e-4
    for workers in (6, 2, 6):
        stage.run_to(1)
        stage.resize(workers)
        stage.run(30)
        loads.append(stage.report.load)
    full, shrunk, grown = loads
    assert shrunk.work_s == pytest.approx(full.work_s, rel=0.15)
    assert shrunk.iteration_s == pytest.approx(3 * full.iteration_s, rel=0.15)
    assert grown.iteration_s == pytest.approx(full.iteration_s, rel=0.15)
    steps = stage.members[0].ranks.here.popitem()[1].step
    assert grown.baseline_s == pytest.approx(0.1 * steps, rel=0.1)
    assert grown.wall_s == pytest.approx(stage.kernel.now, abs=4)
    assert grown.doubt_s < 0.01 * grown.baseline_s
