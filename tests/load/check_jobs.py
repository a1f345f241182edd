"""A job's status, over time: what never falls, what changes only on request, and that it makes progress."""

# ruff: noqa: B023 (`Record.check` calls its function at once)

import math
import re

from tests.load.record import ENDED, HITS, earlier_pairs


def check_status(record):
    for (id, born), seen in record.seen.items():
        resumes, most, last = list(record.effects(id, "resume")), {}, None
        stops, cancels = list(record.effects(id, "suspend")), list(record.effects(id, "cancel"))
        for s, fresh in earlier_pairs(seen):
            for old in fresh:
                last = old if last is None or old["asked"] > last["asked"] else last
                for field in ("saved", "term", "rollbacks", "resizes", "run_s", "machine_minutes"):
                    if old.get(field) is not None and (field not in most or old[field] > most[field][field]):
                        most[field] = old
            for field, old in most.items():
                if field in s:
                    slack = {"run_s": 0.5, "machine_minutes": 0.01 * record.args["speed"]}.get(field, 0)
                    record.check(
                        f"{field} never falls",
                        (s[field] or 0) >= old[field] - slack,
                        lambda: f"{id} {old[field]} {record.when(old)} then {s[field]} {record.when(s)}",
                    )
            if last and last["state"] == "completed":
                record.check(
                    "completed is final",
                    s["state"] == "completed",
                    lambda: f"{id} {record.when(last)} then {s['state']} {record.when(s)}",
                )
            if last and last["state"] in ("cancelled", "failed", "suspended") and s["state"] != last["state"]:
                asked = any(a < s["at"] and b > last["asked"] for a, b, _ in resumes) or record.faults_near(
                    last["asked"], s["at"], "down"
                )
                record.check(
                    "goes on only on resume",
                    asked or (last["state"], s["state"]) == ("suspended", "cancelled"),
                    lambda: f"{id} {last['state']} {record.when(last)} then {s['state']} {record.when(s)}",
                )
            if (
                last
                and last["state"] == "suspending"
                and last["stop_cause"] != "preempt"
                and s["state"] in ("running", "queued", "recovering", "starting")
            ):
                asked = any(a < s["at"] and b > last["asked"] for a, b, _ in resumes) or record.faults_near(
                    last["asked"], s["at"], "down"
                )
                record.check(
                    "a stop is not forgotten",
                    asked,
                    lambda: f"{id} {last['stop_cause']} {record.when(last)} then {s['state']} {record.when(s)}",
                )
            if (
                last
                and last["state"] == s["state"] == "suspended"
                and not any(a < s["at"] and b > last["asked"] for a, b, _ in resumes)
            ):
                record.check(
                    "suspended time is free",
                    abs(s["run_s"] - last["run_s"]) < 0.1 and abs(s["time_s"] - last["time_s"]) < 0.1,
                    lambda: (
                        f"{id} {last['run_s']},{last['time_s']} {record.when(last)} then {s['run_s']},{s['time_s']} "
                        f"{record.when(s)}"
                    ),
                )
            if (
                last
                and s["state"] in ("suspended", "cancelled", "completed")
                and last["state"] == "running"
                and s["rollbacks"] == last["rollbacks"]
            ):
                slow = record.faults_near(last["asked"], s["at"], "garage|s3|" + HITS, 20)
                record.check(
                    "a stop saves first",
                    slow or (s["saved"] or 0) >= last["iteration"],
                    lambda: (
                        f"{id} at {last['iteration']} {record.when(last)} then {s['state']} saved {s['saved']} "
                        f"{record.when(s)}"
                    ),
                )
            if s["state"] == "cancelled":
                record.check(
                    "cancelled only on request",
                    any(a < s["at"] for a, _, _ in cancels) or record.awaited(id),
                    lambda: f"{id} {record.when(s)} {s['reason']}",
                )
            if s["stop_cause"] == "request":
                record.check(
                    "suspended only on request", any(a < s["at"] for a, _, _ in stops), lambda: f"{id} {record.when(s)}"
                )
            record.check(
                "no sound job fails",
                s["state"] != "failed" or record.may_fail((id, born), s),
                lambda: f"{id} {record.when(s)} {s.get('error') or s['reason']}",
            )
            record.check(
                "saved <= iteration",
                (s["saved"] or 0) <= s["iteration"],
                lambda: f"{id} {s['saved']} {s['iteration']} {record.when(s)}",
            )
            record.check(
                "times are not negative",
                min(s["time_s"], s["run_s"], s["machine_minutes"]) >= 0,
                lambda: f"{id} {record.when(s)}",
            )
            if s["state"] in (*ENDED, "suspended"):
                record.check("a stopped job has no workers", s["workers"] == 0, lambda: f"{id} {record.when(s)}")
            limits = s["limits"]
            record.check(
                "wanted within limits",
                s["state"] in (*ENDED, "suspended") or limits["min_workers"] <= s["wanted"] <= limits["max_workers"],
                lambda: f"{id} {record.when(s)} {s['wanted']}",
            )
            if (
                (request := s.get("request"))
                and request["state"] == "granted"
                and s["pinned"] == request["workers"]
                and s["state"] == "running"
                and s["workers"]
            ):
                record.check(
                    "granted means whole cores",
                    s["claim"] is None,
                    lambda: f"{id} {record.when(s)} {request['key']} {s['workers']} workers on {s['claim']}",
                )
                if s["rollbacks"] == 0 and s["term"] == 1:
                    # A new leader gives no reason until the coordinator has reported, so the one before holds.
                    told = [
                        o["reason"] for o in seen if o["asked"] <= s["asked"] and "not yet reported" not in o["reason"]
                    ]
                    reason = "".join(told[-1:]) if "not yet reported" in s["reason"] else s["reason"]
                    record.check(
                        "a pinned job stays",
                        s["workers"] == s["pinned"] or "changing" in reason,
                        lambda: f"{id} {record.when(s)} {s['workers']} pinned {s['pinned']}: {s['reason']}",
                    )
            if (
                request
                and request["state"] == "refused"
                and "ended first" in request["reason"]
                and s["state"] == "running"
            ):
                record.check(
                    "a refused size has no effect",
                    s["pinned"] != request["workers"],
                    lambda: f"{id} {record.when(s)} {request}",
                )
            if (
                s["state"] == "running"
                and limits["max_time_s"]
                and last
                and last["limits"] == limits
                and last["state"] == "running"
            ):
                record.check(
                    "--max-time holds",
                    last["run_s"] < limits["max_time_s"]
                    or s["asked"] - last["at"] < 2
                    or record.faults_near(last["asked"], s["at"], "contr|etcd|cut|black", 10),
                    lambda: f"{id} {record.when(s)}",
                )
        rolled = [s for s in seen if s["rollbacks"]]
        for count in sorted({s["rollbacks"] for s in rolled}):
            first = min((s for s in seen if s["rollbacks"] >= count), key=lambda s: s["at"])
            since = max((s["asked"] for s in seen if s["rollbacks"] < count and s["at"] < first["at"]), default=born)
            hit = record.faults_near(since, first["at"], HITS, 90)
            # Piped input passes through the controller, so with none the program stands, and loses its machines.
            hit = hit or (
                id in record.programs
                and record.programs[id]["case"]["stdin"] == "pipe"
                and record.faults_near(since, first["at"], "controllers", 30)
            )
            record.check(
                "only a hit rolls back",
                hit,
                lambda: f"{id} rollback {count} between {since - record.began:.1f} and {record.when(first)}",
            )
        record.tried["only a hit rolls back"] += not rolled


def spans(seen, key):
    """(first, last) of each run of observations in which the job was running and `key` stayed the same."""
    first = last = None
    for s in [*sorted(seen, key=lambda s: s["at"]), None]:
        if first and (s is None or s["state"] != "running" or key(s) != key(first)):
            yield first, last
            first = None
        if s and s["state"] == "running":
            first, last = first or s, s


def check_pace(record):
    """The bounds are wide, since the host may be busy. Look at what breaks them before you believe it."""
    for (id, born), seen in record.seen.items():
        for name, key, bound_s, excuse in (
            (
                "a running job advances",
                lambda s: (s["iteration"], s["rollbacks"]),
                12,
                "rank|seat|machine|agent|preempt|wave|black|down|contr|records|s3|garage",
            ),
            (
                "a running job saves",
                lambda s: (s["saved"], s["rollbacks"]),
                60,
                "rank|seat|machine|agent|wave|black|down|contr|records|s3|garage",
            ),
            (
                "a job keeps to max_workers",
                lambda s: s["workers"] > s["limits"]["max_workers"] or s["at"],
                20,
                "rank|seat|machine|agent|black|down|contr|records",
            ),
            (
                "--max-cost holds",
                lambda s: s["machine_minutes"] > (s["limits"]["max_cost"] or math.inf) or s["at"],
                3,
                "black|down|contr|records|etcd",
            ),
        ):
            for first, last in spans(seen, key):
                large = ("saves" in name and record.is_heavy((id, born))) or (
                    ("advances" in name or "saves" in name)
                    and id in record.programs
                    and record.programs[id]["case"]["stdin"] == "pipe"
                )
                good = (
                    last["asked"] - first["at"] < bound_s
                    or large
                    or record.faults_near(first["at"], last["at"], excuse, 10)
                )
                record.check(
                    name,
                    good,
                    lambda: (
                        f"{id} {record.when(first)} to {record.when(last)} at {first['iteration']}: "
                        f"{last['reason'][-120:]}"
                    ),
                )


def check_losses(record):
    """A fast copy outlasts any one machine, and a long notice costs no work, since a job either moves or saves."""
    for (id, _), seen in record.seen.items():
        best = None
        for s, fresh in earlier_pairs(seen):
            best = max(
                [*(old for old in fresh if old.get("copied")), *[best] * bool(best)],
                key=lambda old: old["asked"],
                default=None,
            )
            if s["state"] not in ("running", "recovering"):
                best = None
            elif best and s["state"] == "running" and s["rollbacks"] > best["rollbacks"]:
                lost = record.faults_near(best["asked"], s["at"], "machine|agent|preempt|wave|blackout|down", 60)
                many = len(lost) > 1 or any(re.search("all its|wave|blackout|down", f["what"]) for f in lost)
                stopped = any(
                    a < s["at"] and b > best["asked"] for a, b, _ in record.effects(id, "suspend", "cancel", "resume")
                )
                if not many and not stopped:
                    record.check(
                        "one loss goes back only to the fast copy",
                        s["iteration"] >= best["copied"],
                        lambda: f"{id} {best['copied']} {record.when(best)} then {s['iteration']} {record.when(s)}",
                    )
        for wave in (f for f in record.faults if f["what"] == "wave" and f["notice_s"] >= 30):
            before = [s for s in seen if s["at"] < wave["began"]]
            others = record.faults_near(wave["began"], wave["at"] + 20, HITS + "|contr|etcd|garage|cut|down", 30)
            if before and (last := before[-1])["state"] == "running" and others == [wave]:
                for s in (s for s in seen if wave["began"] < s["asked"] < wave["at"] + 20):
                    if s["state"] == "failed":
                        break
                    record.check(
                        "a long notice loses no work",
                        s["iteration"] >= last["iteration"],
                        lambda: f"{id} {last['iteration']} {record.when(last)} then {s['iteration']} {record.when(s)}",
                    )
