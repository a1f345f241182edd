"""What the audit puts up with, and how the command reports."""

import ast
import gzip
import json
import lzma
import random
import shutil
from pathlib import Path

import pytest

import ebbtide.lab.audit
from ebbtide.job.loading.parsing import parse
from ebbtide.lab.audit import audit
from ebbtide.lab.audit.attempts import Attempt
from ebbtide.lab.audit.checks import new_checks
from ebbtide.lab.audit.faults import count_faults, handoffs
from ebbtide.lab.audit.machines import judge_leaks
from ebbtide.lab.audit.records import JobRecord
from tests.conftest import run_command


def test_it_imports_nothing_from_what_it_judges():
    for path in Path(ebbtide.lab.audit.__file__).parent.glob("*.py"):
        for node in ast.walk(parse(path.read_text())):
            if isinstance(node, ast.ImportFrom):
                assert node.level == 1 or (node.level == 0 and not node.module.startswith("ebbtide")), path
            elif isinstance(node, ast.Import):
                assert not any(alias.name.startswith("ebbtide") for alias in node.names), path


def test_files_may_be_compressed_scattered_torn_empty_and_fetched_twice(recorded, tmp_path):
    for number, path in enumerate(sorted(recorded.iterdir())):
        host, content = tmp_path / f"host{number % 3}", path.read_bytes()
        host.mkdir(exist_ok=True)
        suffix, pack = [("", bytes), (".gz", gzip.compress), (".xz", lzma.compress)][number % 3]
        (host / f"{path.name}{suffix}").write_bytes(pack(content + b'{"e":"computed","t":17\0\0\0'))
        (tmp_path / path.name).write_bytes(content[: len(content) // 2])
    (tmp_path / "worker-killed-at-once.jsonl").touch()
    assert audit(tmp_path) == audit(recorded)


def test_damage_before_the_last_line_fails_the_audit(recorded, tmp_path):
    shutil.copytree(recorded, tmp_path, dirs_exist_ok=True)
    path = next(tmp_path.glob("cloud-*"))
    path.write_bytes(path.read_bytes().replace(b'"e":"up"', b"\0\0\0", 1))
    assert [complaint for complaint in audit(tmp_path).complaints if "is damaged" in complaint]


def test_clocks_may_differ(forgery):
    draw = random.Random(1)
    for events in forgery.files.values():
        behind_s = draw.uniform(0, 0.2)
        for event in events:
            event.update({name: event[name] - behind_s for name in ("t", "asked") if name in event})
    assert audit(forgery.write()).complaints == []


@pytest.mark.parametrize(
    ("paused_s", "off_for_s", "leaks"),
    [(200, 190, False), (0, 190, True), (200, 10, True), (200, None, True)],
    ids=["off in time", "the cloud was awake", "off too late", "no word from its agent"],
)
def test_a_machine_that_powers_off_while_the_cloud_is_paused_has_not_leaked(paused_s, off_for_s, leaks):
    cloud = [{"e": "requested", "t": 0.0, "machine": "m"}, {"e": "ended", "t": 210.0, "machine": "m"}]
    cloud += [{"e": "was_paused", "t": 210.1, "for_s": paused_s}] * bool(paused_s)
    agent = [{"e": "powering_off", "t": 210.0 - off_for_s}] if off_for_s else []
    checks = new_checks(())
    judge_leaks(checks, [], [cloud], [({"machine": "m"}, agent)], {}, 300.0)
    assert checks["no-leak"].broken == leaks


@pytest.mark.parametrize(
    ("times", "broken"),
    [(range(0, 100, 2), 0), (range(0, 200, 2), 1), ([0, 2, 200, 202], 0), ([], 1)],
    ids=["ended in time", "held too long", "its host was frozen", "no word from its host"],
)
def test_a_machine_on_a_host_of_ones_own_is_billed_while_that_host_holds_it(times, broken):
    checks, host = new_checks(()), [{"e": "holding", "t": at, "machine": "m"} for at in times]
    judge_leaks(checks, [], [], [], {"m": [(0, 10)]}, 300.0, host)
    assert checks["no-leak"].broken == broken


def test_a_leader_may_die_between_a_commit_and_its_note(forgery):
    inherited = forgery.first("controller", "inherited")
    for saved in forgery.all("controller", "saved", key=inherited["checkpoints"][-1]["key"]):
        forgery.drop(saved)
    assert audit(forgery.write()).complaints == []


def test_a_fault_counts_as_in_mid_handoff_only_if_the_coordinator_says_so(forgery):
    fault, job = forgery.first("injector", "fault"), forgery.first("coordinator", "open")["job"]
    began, announced, ended = (
        forgery.first("coordinator", "prepare")["t"],
        forgery.first("coordinator", "epoch", number=1)["t"],
        forgery.first("coordinator", "change")["t"],
    )
    for at, by, counts in [
        (began, announced, (1, 0)),
        (announced, ended, (1, 1)),
        (began - 0.001, announced, (0, 0)),
        (announced, ended + 0.001, (0, 0)),
    ]:
        fault.update(at=at, by=by, handoff=job)
        faults = audit(forgery.write()).faults
        assert (faults.in_handoff, faults.in_switch) == counts
        assert faults.handoff_faults_at == [at] * faults.in_handoff


def test_a_handoff_that_was_cut_short_lasts_until_its_coordinator_died_or_its_attempt_ended():
    attempt, record = Attempt("1", 1), JobRecord()
    attempt.coordinators[9] = {"machine": "m"}, [{"e": "prepare", "t": 79.9}]
    record.closed[1] = 82
    struck = [{"what": "kill_worker", "handoff": "1", "at": at, "by": at + 0.1} for at in (75, 80, 81.5, 83)]
    for deaths, inside in [({}, [80, 81.5]), ({("1", 9): 81}, [80])]:
        assert count_faults(struck, {"1": list(handoffs(attempt, record, deaths))}).handoff_faults_at == inside


def test_the_command_exits_with_1_on_a_broken_promise_and_2_with_no_history(forgery, tmp_path):
    assert "holds no history" in run_command("audit", tmp_path, cwd=tmp_path, status=2).stderr
    assert "No promise was broken" in run_command("audit", forgery.write(), cwd=tmp_path).stdout

    forgery.first("injector", "expected")["digest"] = "wrong"
    assert "right-answer: job" in run_command("audit", forgery.write(), cwd=tmp_path, status=1).stdout
    verdict = json.loads(run_command("audit", tmp_path, "--json", cwd=tmp_path, status=1).stdout)
    assert [check["promise"] for check in verdict["checks"] if check["broken"]] == [6]
    assert "skipped" in run_command("audit", tmp_path, "--skip", "right-answer", cwd=tmp_path).stdout
