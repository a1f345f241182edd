"""Who shares cores, that a shortage shrinks no job, and that a spot machine is drained at its notice."""

# ruff: noqa: B023 (`Record.check` calls its function at once)

import itertools

from tests.load.record import HITS

LEADERLESS = "contr|etcd|records|black|down"


def listings(record):
    return [call for call in record.calls if call["op"] == "machines" and call["status"] == 200]


def check_cores(record):
    whole, drains = set(), list(record.effects(None, "drain"))
    for (id, born), seen in record.seen.items():
        spec = (record.full((id, born)) or {}).get("spec", {})
        if spec.get("policy") == "fixed" or spec.get("policy_options", {}).get("lend") == 0:
            whole.add(id)
            sharing = [s for s in seen if s["claim"] is not None]
            record.check("`fixed` and `lend=0` never share", not sharing, lambda: f"{id} {record.when(sharing[0])}")
        asked = list(record.effects(id, "scale", "limits", "unpin"))
        for last, s in itertools.pairwise(sorted(seen, key=lambda s: s["at"])):
            same = all(last[key] == s[key] for key in ("state", "rollbacks", "preemptions")) and s["state"] == "running"
            if not same or not 0 < s["workers"] < last["workers"] or last["at"] > s["asked"]:
                continue
            since = last["asked"] - 30
            record.check(
                "a job shrinks only if it wants to, or its machine is going",
                any(o["wanted"] <= s["workers"] for o in seen if since < o["at"] < s["at"] + 2)
                or any(a < s["at"] and b > since for a, b, _ in asked)
                or any(a < s["at"] and b > since - 60 for a, b, _ in drains)
                or record.faults_near(since, s["at"], HITS + "|down", 30),
                lambda: f"{id} {last['workers']} then {s['workers']} {record.when(s)} {s['reason']}",
            )
    for call in listings(record):
        for m in (m for m in call["reply"] if whole.intersection(m["jobs"])):
            held = sum(workers for id, workers in m["jobs"].items() if id in whole)
            record.check(
                "whole cores are not shared",
                held + (m["used"] > held) <= m["slots"],
                lambda: f"{record.when(call)} {m['id']} {m['slots']} {m['jobs']}",
            )


def check_waves(record):
    """A wave that takes every spot machine drains each one that was up."""
    shown = listings(record)
    for wave in (f for f in record.faults if f["what"] == "wave" and f["share"] == 1 and f["notice_s"] >= 8):
        up = {m["id"] for call in shown if call["at"] < wave["began"] for m in call["reply"] if m["state"] == "up"}
        for call in (call for call in shown if wave["began"] + 5 < call["asked"] < wave["at"]):
            if not record.faults_near(wave["began"], call["at"], LEADERLESS + "|cloud|machine|agent", 10):
                left = [m["id"] for m in call["reply"] if m["id"] in up and m["state"] == "up" and "spot" in m["offer"]]
                record.check("a notice drains a machine", not left, lambda: f"{record.when(call)} {left}")
