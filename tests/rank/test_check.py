"""`ebbtide check --runtime processes`."""

from ebbtide.local.check_job import check
from tests.conftest import copy_of, run_command
from tests.rank import jobs


def test_a_job_with_variables_passes(tmp_path, monkeypatch):
    monkeypatch.delenv("EBBTIDE_RUNTIME")
    target = f"{copy_of(jobs, tmp_path)}:Counts"
    done = run_command("check", target, "-p", "on_self=true", "--runtime", "processes", cwd=tmp_path)
    assert done.stdout.startswith("Same bits, plain and moved, for 3 blocks through all 6 iterations.")


def test_a_false_claim_that_state_is_all_is_found(tmp_path):
    report = check(f"{copy_of(jobs, tmp_path)}:Counts", {"on_self": True, "state_only": True}, iterations=3)
    assert not report.ok and "declares `state_only`" in report.summary
    assert "Block 0 differs in iteration 1: state['u'][1] is 7.0 in the plain run, but 6.0" in report.summary


def test_chance_is_not_blamed_on_a_move(tmp_path):
    report = check(f"{copy_of(jobs, tmp_path)}:Counts", {"unseeded": True}, iterations=1)
    assert (report.difference.block, report.difference.iteration) == (0, 0)
    assert "Two plain runs differ too" in report.summary
