"""How runs and scripts that append to one table can still lose a row."""

import os

import pytest

from ebbtide.client.sync.table import Table
from tests.job.test_shipping import write
from tests.known_issues.shown import Shown, expect
from tests.programs.runs import Crash, Run

other_writers = pytest.mark.xfail(strict=True, raises=Shown, reason="journal/bugs/ledger-misses-other-writers.md")


@pytest.fixture
def table(tmp_path):
    write(case := tmp_path.resolve() / "user/case", {"table": "head\n"})
    return case / "table"


def append(table, row):
    with open(table, "a") as script:
        script.write(row)


@pytest.mark.xfail(strict=True, raises=Shown, reason="journal/bugs/header-if-missing-replaces-a-table.md")
def test_runs_that_begin_a_table_only_if_it_is_missing_are_joined(table):
    for run in (runs := [Run(table.parent), Run(table.parent)]):
        assert not run.rank.exists("new")
        run.rank.write("new", b"head\n"), run.add(f"{run.id}\n", name="new")
    failures, rows = [run.complete().failures for run in runs], table.with_name("new").read_text().split()
    expect(not any(failures) and rows == ["head", runs[0].id, runs[1].id], "it is a clash")


@pytest.mark.xfail(strict=True, raises=Shown, reason="journal/bugs/header-if-missing-replaces-a-table.md")
def test_runs_that_begin_a_missing_table_with_no_append_keep_their_rows_or_fail(table):
    for run in (runs := [Run(table.parent), Run(table.parent)]):
        assert not run.rank.exists("new")
        run.rank.write("new", f"head\n{run.id}\n".encode())
    failures, rows = [run.complete().failures for run in runs], table.with_name("new").read_text().split()
    expect(any(failures) or runs[0].id in rows, "the first run's row has gone")


@other_writers
def test_a_rollback_spares_a_row_that_comes_just_before_its_truncation(table, monkeypatch):
    (run := Run(table.parent)).add("failed\n", "stop"), run.go_back()
    truncate = os.ftruncate
    monkeypatch.setattr(os, "ftruncate", lambda *given: (append(table, "script\n"), truncate(*given)))
    assert not run.bring("stop").failures
    expect(table.read_text() == "head\nscript\n", "the script's row has gone")


@other_writers
def test_a_scripts_equal_row_does_not_pass_for_that_of_a_killed_sync(table, monkeypatch):
    def die(_):
        raise Crash

    with monkeypatch.context() as patched, pytest.raises(Crash):
        patched.setattr(Table, "_appending", die)
        (run := Run(table.parent)).add("done\n", "stop")
    append(table, "done\n")
    assert not run.bring("stop").failures
    expect(table.read_text() == "head\ndone\ndone\n", "the job's row is missing")


@other_writers
def test_a_fetch_finds_rows_that_another_users_rollback_has_moved(table):
    run = Run(table.parent)
    append(table, "another's failed row\n"), run.add("row\n", "stop"), append(table, "another's row\n")
    table.write_text(rolled_back := "head\nrow\nanother's row\n")
    expect(not run.bring("fetch").failures and table.read_text() == rolled_back, "it is a clash")
