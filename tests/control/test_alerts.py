"""The alerting rules, against the metrics of a real controller and under Prometheus's own checker."""

import json
import re
import shutil
import subprocess

import pytest

from tests.conftest import run_command
from tests.docs.pages import listings, text

needs_promtool = pytest.mark.skipif(not shutil.which("promtool"), reason="it needs Debian's prometheus")

# An hour and a half of each metric, a sample a minute. The second controller takes over halfway.
LEADS = {"a": "{0}x44 stale", "b": "_x45 {0}x45"}
WELL = {
    'up{instance="a"}': "1x90",
    'up{instance="b"}': "1x90",
    'ebbtide_leading{instance="a"}': "1x44 0x45",
    'ebbtide_leading{instance="b"}': "0x44 1x45",
    'ebbtide_warnings{instance="a"}': "0x90",
    'ebbtide_errors_total{instance="a"}': "2x90",
    'ebbtide_store_member_up{instance="a",member="etcd-0"}': "1x90",
    'ebbtide_commit_seconds_bucket{instance="b",le="1"}': "0+9x90",
    'ebbtide_commit_seconds_bucket{instance="b",le="3"}': "0+9x90",
    'ebbtide_commit_seconds_bucket{instance="b",le="+Inf"}': "0+9x90",
}
for instance, span in LEADS.items():
    for name, value in dict(
        jobs_not_saving=0, jobs_late=0, jobs_waiting=1, machines_max=9, boots_failed_total=7, orphans_total=3
    ).items():
        WELL[f'ebbtide_{name}{{instance="{instance}"}}'] = span.format(value)
    WELL[f'ebbtide_machines{{instance="{instance}",state="up"}}'] = span.format(8)
CASES = [
    ([], {}),
    (["NoLeader"], {'ebbtide_leading{instance="b"}': "0x90"}),
    (
        ["NoLeader", "ControllerDown"],
        {
            key.format(one): "0x90" if key[0] == "u" else "_x90"
            for one in "ab"
            for key in ('up{{instance="{}"}}', 'ebbtide_leading{{instance="{}"}}')
        },
    ),
    (["ControllerDown"], {'up{instance="a"}': "0x90"}),
    (["StoreMemberDown"], {'ebbtide_store_member_up{instance="a",member="etcd-0"}': "0x90"}),
    (["Warnings"], {'ebbtide_warnings{instance="a"}': "1x90"}),
    (["JobsNotSaving"], {'ebbtide_jobs_not_saving{instance="b"}': "_x45 1x45"}),
    (["JobsLate"], {'ebbtide_jobs_late{instance="b"}': "_x45 1x45"}),
    (["BootsFailing"], {'ebbtide_boots_failed_total{instance="b"}': "_x45 7+1x45"}),
    (["OrphansFound"], {'ebbtide_orphans_total{instance="b"}': "_x45 3x20 4x25"}),
    (["PoolFull"], {f'ebbtide_machines_max{{instance="{one}"}}': span.format(8) for one, span in LEADS.items()}),
    (["SlowCommits"], {'ebbtide_commit_seconds_bucket{instance="b",le="1"}': "0x90"}),
    (["ControllerErrors"], {'ebbtide_errors_total{instance="a"}': "0x80 1x9"}),
]


@pytest.fixture
def rules(tmp_path):
    (file := tmp_path / "ebbtide-alerts.yml").write_text(run_command("alerts", cwd=tmp_path).stdout)
    return file


def promtool(*words):
    done = subprocess.run(["promtool", *map(str, words)], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_a_controller_has_each_metric_that_a_rule_names(rules, client):
    served = client.metrics()
    named = set(re.findall(r'ebbtide_\w+(?:\{\w+="\w+"\})?', rules.read_text()))
    assert len(named) > 10
    assert [name for name in named if not re.search(rf"^(# TYPE )?{re.escape(name)}[ {{]", served, re.M)] == []


def test_the_manual_and_the_cases_have_every_alert(rules):
    alerts = set(re.findall(r"alert: Ebbtide(\w+)", rules.read_text()))
    assert set(re.findall(r"`Ebbtide(\w+)`", text("docs/operating.md"))) == alerts
    assert {name for firing, _ in CASES for name in firing} == alerts


@needs_promtool
def test_the_manuals_settings_and_the_rules_are_valid(rules, tmp_path):
    (settings := tmp_path / "prometheus.yml").write_text(*listings("docs/operating.md", "yaml"))
    for name in "ca.pem", "ebbtide-token":
        (tmp_path / name).touch()
    promtool("check", "config", settings)


@needs_promtool
def test_each_trouble_fires_its_own_alert_and_a_takeover_fires_none(rules, tmp_path):
    def case(firing, changed):
        series = [{"series": key.replace("{", '{job="ebbtide",'), "values": v} for key, v in (WELL | changed).items()]
        expected = [{"labels": f'{{alertname="Ebbtide{name}"}}', "value": 1} for name in firing]
        fired = 'group by (alertname) (max_over_time(ALERTS{alertstate="firing"}[2h]))'
        return {
            "interval": "1m",
            "input_series": series,
            "promql_expr_test": [{"expr": fired, "eval_time": "89m", "exp_samples": expected}],
        }

    (tests := tmp_path / "tests.yml").write_text(
        json.dumps({"rule_files": [rules.name], "tests": [case(*one) for one in CASES]})
    )
    promtool("test", "rules", tests)
