"""The coordinator's part, on model ranks."""

import pytest

from ebbtide.directory.sharing import Uses, encode_uses
from ebbtide.launcher import interface as ranks
from ebbtide.protocol import peer
from ebbtide.runtime.actions import StorePart
from tests.runtime.stage import six_ranks

CLASH = "rank 5 needs 'mesh', which rank 0 wrote"
NOTES = {0: Uses(0, ".", {"wrote": {b"mesh": (0, 0)}}), 5: Uses(5, ".", {"read": {b"mesh": (0, 0)}}, is_polling=True)}


@pytest.mark.parametrize("fate", ["hang", ranks.Failed("no such file"), ranks.Crashed("SIGSEGV", "job")])
def test_a_clash_is_reported_in_place_of_whatever_it_leads_to(fate):
    stage = six_ranks("python")
    stage.habits.file_uses = lambda here: encode_uses(NOTES[rank] for rank in here if rank in NOTES)
    stage.habits.fate = lambda shell, *where: fate if where == (5, 3) else None
    assert stage.run(30, until=lambda: stage.term == 2)
    assert ({note["cause"] for note in stage.notes("broken")}, stage.saves) == ({CLASH}, [])


def test_a_failure_is_reported_though_a_worker_dies_before_it_says_how_files_were_used():
    stage = six_ranks("python")
    stage.habits.fate = lambda shell, *where: ranks.Failed("a typo") if where == (5, 3) else None
    killed = stage.before(peer.AskFileUses, lambda _: stage.members[0].kill())
    assert stage.run(30) and killed and stage.report.failed == "a typo"


def test_the_final_files_are_stored_only_once_the_ranks_of_every_worker_have_ended():
    stage, order = six_ranks("python", iterations=5), []

    def note(task, what):
        if stage.notes("finishing"):
            order.append(type(what))

    stage.before(peer.Done | StorePart, None, when=note)
    stage.finish_right()
    assert order == [peer.Done] * 3 + [StorePart] * 3
