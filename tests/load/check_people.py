"""Tokens, roles, shares, quotas and `--after`."""

# ruff: noqa: B023 (`Record.check` calls its function at once)

import math

from tests.load.check_requests import check_register
from tests.load.record import LEVELS, NEEDS, SEES_ALL, newest


def check_people(record):
    for call in record.calls:
        if call["op"] == "token" and call["status"]:
            record.check(
                "only the newest token works",
                call["status"] == (200 if call["live"] else 401),
                lambda: f"{record.when(call)} {call['status']}",
            )
        elif call["status"]:
            record.check("a token lasts", call["status"] != 401, lambda: record.when(call))
        if call["who"] == "wall" and call["method"] == "POST" and call["status"]:
            record.check("a viewer changes nothing", call["status"] == 403, lambda: record.when(call))
        if call["who"] != "operator" and call["op"] in ("pool", "drain") and call["status"]:
            record.check("only an operator changes the pool", call["status"] == 403, lambda: record.when(call))
        if call["who"] not in SEES_ALL and call["op"] == "cost" and call["status"] == 200:
            owners = {
                record.seen[one["job"], record.lives[one["job"]][0]][0]["owner"]
                for one in call["reply"]["lines"]
                if record.lives.get(one["job"])
            }
            record.check(
                "a user sees only their own bill", owners <= {call["who"]}, lambda: f"{record.when(call)} {owners}"
            )
    for (id, born), seen in record.seen.items():
        owner = seen[0]["owner"]
        record.check("a job keeps its owner", all(s["owner"] == owner for s in seen), lambda: id)
        for who in {"user1", "user2", "wall"} - {owner} if len(record.lives[id]) == 1 else ():
            shares = [(a, b, c["body"]["allow"]) for a, b, c in record.effects(id, "share") if c["body"]["user"] == who]
            check_register(
                record,
                "shares are the last request's",
                id,
                born,
                seen,
                lambda s: s["shared_with"].get(who),
                shares,
                None,
            )

            def levels(s):
                return [
                    max(LEVELS.index(v), who == "wall")
                    for _, _, v in newest([(born - 1, born - 1, None), *shares], born, s)
                ]

            for s in (s for s in seen if s["who"] == who):
                record.check(
                    "a job shows only as shared",
                    max(levels(s)) >= (1 if s["is_outline"] else 2),
                    lambda: f"{id} {who} {record.when(s)}",
                )
                record.check(
                    "an outline has no secrets",
                    not s["is_outline"]
                    or not (s.get("error") or s.get("spec", {}).get("params") or "tripped" in s["reason"]),
                    lambda: f"{id} {record.when(s)}",
                )
            for call in (c for c in record.calls_of[id] if c["who"] == who and c["status"] and not c.get("repeat")):
                if need := next((LEVELS.index(level) for level, ops in NEEDS.items() if call["op"] in ops), None):
                    may = levels({**call, "asked": call["began"]})
                    record.check(
                        "a share allows no more",
                        call["status"] in (403, 404) or max(may) >= need,
                        lambda: f"{id} {who} {record.when(call)}",
                    )
                    record.check(
                        "a share allows what it says",
                        call["status"] != 403 or min(may) < need or who == "wall",
                        lambda: f"{id} {who} {record.when(call)}",
                    )


def check_queue(record):
    for (id, _born), seen in record.seen.items():
        record.check(
            "only a preemptible job is preempted",
            all(s["limits"]["preemptible"] or not (s["preemptions"] or s["stop_cause"] == "preempt") for s in seen),
            lambda: id,
        )
        started = min((s["at"] for s in seen if s["state"] in ("starting", "running", "completed")), default=None)
        for other in record.awaited(id) if started and len(record.lives[id]) == 1 else ():
            later = [s for s in record.seen[other, record.lives[other][0]] if s["asked"] > started]
            record.check(
                "a job starts after those that it awaits",
                all(s["state"] == "completed" for s in later),
                lambda: f"{id} at {started - record.began:.1f}, after {other}",
            )
    counted = {}
    for call in record.calls:
        if call["op"] == "list" and call["status"] == 200 and call["who"] == "operator":
            jobs = {job["id"]: job for job in call["reply"]}
            active = [job for job in jobs.values() if job["state"] in ("starting", "running")]
            record.check(
                "an owner's quota",
                sum(j["limits"]["workers"] for j in active if j["owner"] == "user2") <= 6,
                lambda: record.when(call),
            )
            for job in active:  # with `admit_by_load`, a job that has shared cores may have been counted for its need
                need = job["claim"] if record.args["admit_by_load"] and job["claim"] is not None else math.inf
                counted[job["id"]] = min(counted.get(job["id"], math.inf), job["limits"]["workers"], need)
            record.check(
                "admitted jobs fit the quota",
                sum(counted[j["id"]] for j in active) <= record.args["quota"] * record.args["slots"],
                lambda: record.when(call),
            )
            for job in jobs.values():
                if (
                    job["state"] == "queued"
                    and len(record.lives[job["id"]]) == 1
                    and all(len(record.lives[o]) == 1 for o in record.awaited(job["id"]))
                ):
                    left = sum(o in jobs and jobs[o]["state"] != "completed" for o in record.awaited(job["id"]))
                    record.check(
                        "a job awaits just the unfinished",
                        job["awaits"] == left,
                        lambda: f"{job['id']} {record.when(call)} {job['awaits']} for {left}",
                    )
