"""The notes that the syncs of 0.6.0 have left in a user's home and folder still serve."""

import base64
import json
import os

import pytest
from msgspec import structs
from xxhash import xxh3_64_digest, xxh3_64_hexdigest

from ebbtide.client.state import state_file
from ebbtide.snapshot.stand_in import StandIn
from tests.job.test_shipping import write
from tests.programs.runs import Run


@pytest.fixture(params=["", "head\n"], ids=["new", "shipped"])
def head(request):
    return request.param


@pytest.fixture
def case(tmp_path, head):
    write(case := tmp_path.resolve() / "user/case", {"table": head} if head else {"mesh": ""})
    return case


class OlderRun(Run):
    """Its `run`, and its checkpoints so far, were 0.6.0's."""

    def __init__(self, case):
        super().__init__(case, starts_notes=False)
        self._shipped = [*self._stat(case / "table")[1:4]] if (case / "table").exists() else []
        state_file(self.status, "inputs").touch()

    def forget_histories(self):
        (tree,), store = self.job.kept[-1].trees, self.job.store
        entries = [structs.replace(entry, history=None) for entry in tree.entries(store.chunks)]
        self.job.restart(trees=[older := tree.with_entries(entries, store.blobs, "jobs/job/older")])
        self.job.kept[-1] = structs.replace(self.job.kept[-1], trees=[older])

    def note(self, name, is_own=False, away=None, added=None):
        """Writes a line as that release did: a name, what was synced, own copies, a stat, shipped, away and added."""
        data, stat = self.rank.read(name), self._stat(self.case / name)
        look = [*self._stat(self.rank.cwd + f"/{name}")[1:4], _text(xxh3_64_digest(data))]
        own, version = ([look], stat) if is_own else ([], [])
        shipped, away = self._shipped if name == "table" else [], [_text(away.encode())] if away else []
        if added:
            added = [added[0], _text(xxh3_64_digest(data[: added[0]])), added[1]]
        line = [_text(name.encode()), look, own, version, shipped, away, added]
        with open(state_file(self.status, f"{xxh3_64_hexdigest(bytes(self.case))}.notes"), "a") as notes:
            notes.write("\n" + json.dumps(line))

    @staticmethod
    def _stat(path):
        found = os.stat(path)
        return [found.st_ino, found.st_mode, found.st_size, found.st_mtime_ns, found.st_ctime_ns]


def _text(data):
    return base64.b64encode(data).decode()


def brought_by_the_older_release(case, head):
    """That moved the shipped table to the kept files, and made its own copy."""
    (run := OlderRun(case)).add("a1\n")
    run.rank.write("part.1", b"coarse"), run.save(), run.forget_histories()
    kept = f".ebbtide-kept/{run.id}/table" if head else None
    if kept:
        write(case, {kept: ""}), (case / "table").replace(case / kept)
    write(case, {"table": head + "a1\n", "part.1": "coarse"})
    run.note("table", is_own=True, away=kept), run.note("part.1", is_own=True)
    return run


def test_its_own_copies_are_still_known(case, head):
    (run := brought_by_the_older_release(case, head)).rank.remove("part.1")
    outcome = run.add("a2\n", "save")
    assert (outcome.failures, outcome.waiting, outcome.kept) == ([], [], {})
    assert (case / "table").read_text() == head + "a1\na2\n" and not (case / "part.1").exists()


@pytest.mark.parametrize("head", ["head\n"])
def test_a_copy_to_which_another_has_added_gets_only_the_new_lines(case, head):
    run = brought_by_the_older_release(case, head)
    Run(case).add("b1\n", "stop")
    assert not run.add("a2\n", "stop").failures + run.bring("fetch").failures
    assert (case / "table").read_text() == head + "a1\nb1\na2\n"


def test_a_rollback_brings_back_what_it_has_kept(case, head):
    (run := brought_by_the_older_release(case, head)).job.kept.clear()
    assert not run.bring("stop").failures
    assert {path.name: path.read_text() for path in case.glob("[tp]*")} == ({"table": head} if head else {})


@pytest.mark.parametrize("was_killed", [False, True])
def test_lines_that_it_has_added_among_others_are_not_added_again(case, head, was_killed):
    (run := OlderRun(case)).add("a1\n"), run.forget_histories()
    write(case, {"table": head + "b1\n" + ("a" if was_killed else "a1\n")})
    run.note("table", added=(len(head), len(head) + 3) if was_killed else (len(head) + 3, None))
    for _ in range(2):
        assert not run.bring("fetch").failures and (case / "table").read_text() == head + "b1\na1\n"
    assert not run.add("a2\n", "stop").failures + run.bring("fetch").failures
    assert (case / "table").read_text() == head + "b1\na1\na2\n"


@pytest.mark.parametrize("folder", [".ebbtide-kept", ".ebbtide-notes"])
def test_a_resumed_job_finds_the_list_of_its_later_files(tmp_path, folder):
    write(tmp_path, {f"{folder}/j1.later": "/above/stage1"})
    assert StandIn([str(tmp_path)], f"/copy{tmp_path}", "/nowhere", "j1").is_from_later("/above/stage1")
