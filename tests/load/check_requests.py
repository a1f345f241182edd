"""Each request takes effect at most once, and listings show every job once."""

# ruff: noqa: B023 (`Record.check` calls its function at once)

import math
import re
from collections import Counter, defaultdict

from tests.load.record import ENDED, SEES_ALL, STEERS, newest, until


def check_register(record, name, id, born, seen, read, writes, initial):
    """A value that is read must come from a write that no other write has surely replaced."""
    for s in seen:
        record.check(
            name,
            any(v == read(s) for _, _, v in newest([(born - 1, born - 1, initial), *writes], born, s)),
            lambda: f"{id} {record.when(s)} shows {read(s)}",
        )


def check_pins(record, id, born, seen):
    """The pin is the last request's. If the job's end comes before the grant, the earlier pin holds again."""
    pins = [(born - 1, born - 1, None, None)]
    pins += [
        (a, b, c["body"]["workers"] if c["op"] == "scale" else None, c["key"])
        for a, b, c in record.effects(id, "scale", "unpin")
    ]
    final = {
        key: next((f for f in record.fates[key] if f["state"] != "queued"), {"state": "unknown"})
        for _, _, v, key in pins
        if v
    }
    sure = [pin for pin in pins if pin[2] is None or final[pin[3]]["state"] == "granted"]
    cancels = [a for a, _, _ in record.effects(id, "cancel")]
    for s in seen:
        allowed, own = set(), s.get("request") or {}
        for _, _, v, key in newest(pins, born, s):
            if v is None or final[key]["state"] == "granted":
                allowed.add(v)
                continue
            now = own["state"] if own.get("key") == key else None
            refused = final[key]["state"] == "refused"
            if not (
                refused
                and (
                    now == "refused"
                    or s["state"] in ENDED
                    or any(f["state"] == "refused" and f["at"] < s["asked"] for f in record.fates[key])
                )
            ):
                allowed.add(v)
            queued = now == "queued" or any(f["state"] == "queued" and f["asked"] > s["at"] for f in record.fates[key])
            ended = (
                s["state"] in ENDED
                or any(a < s["at"] for a in cancels)
                or "ended first" in final[key].get("reason", "")
            )
            if ended and not queued and (not refused or "ended first" in final[key]["reason"]):
                earlier = newest(sure, born, s)
                allowed |= {pin[2] for pin in earlier}
                floor = min(pin[0] for pin in earlier)
                allowed |= {
                    v for a, b, v, k in pins if v and final[k]["state"] == "unknown" and a < s["at"] and b >= floor
                }
        record.check(
            "the pin is the last request's",
            s["pinned"] in allowed,
            lambda: f"{id} {record.when(s)} {s['state']} shows {s['pinned']}, not one of {allowed}",
        )


DRIFTS = re.compile(r"spec|machines|.*_s|.*minutes|cost|stretch")  # left out of a repeat, or figures of time and cost


def check_repeats(record):
    """If the job has been deleted since, a repeat gets the first answer, without `spec.params` and `machines`."""
    keys = defaultdict(list)
    for call in record.calls:
        if call["op"] in (*STEERS, "scale") and call["status"]:
            keys[call["key"]].append(call)
    for calls in keys.values():
        first = min(calls, key=until)
        deletes = list(record.effects(first["job"], "delete"))
        began = min(c["began"] for c in record.posts[first["job"]] if c["key"] == first["key"])
        for call in calls:
            if call.get("replayed"):
                repeat = call["doubt"] or any(
                    c["key"] == call["key"] and c is not call and c["began"] < call["at"]
                    for c in record.posts[call["job"]]
                )
                record.check(
                    "only a repeat after a deletion gets an old answer",
                    repeat and any(a < call["at"] and b > began for a, b, _ in deletes),
                    lambda: record.when(call),
                )
            if call["began"] <= first["at"] or record.has_lost_right(first, call):
                continue
            record.check(
                f"a key has one fate ({first['op']})",
                (call["status"] == 200) == (first["status"] == 200),
                lambda: (
                    f"{record.when(first)} {first['status']} {first['reply'].get('error')} then {record.when(call)} "
                    f"{call['status']} {call['reply'].get('error')}"
                ),
            )
            if not call["status"] == first["status"] == 200:
                continue
            if call["op"] == "scale":
                old, new = first["reply"], call["reply"]
                same = ("key", "workers", "asked_at") if old["state"] == "queued" else old
                record.check(
                    "a repeated `scale` is the first",
                    all(old[k] == new[k] for k in same),
                    lambda: f"{record.when(first)} {old} then {record.when(call)} {new}",
                )
                continue
            old, new, name = first["reply"], call["reply"], "a repeat after a deletion gets the first answer"
            record.check(
                "a repeat is about the same job",
                old["submitted_at"] == new["submitted_at"],
                lambda: f"{record.when(first)} then {record.when(call)}",
            )
            if any(a > first["at"] and b < call["asked"] for a, b, _ in deletes):
                record.check(
                    name,
                    call.get("replayed"),
                    lambda: f"{record.when(first)} then {record.when(call)}, which has parameters",
                )
            # A first answer that was not to the first try shows the job as it was later.
            if call.get("replayed") and not first["doubt"] and first["began"] == began:
                fields = (
                    ("id", "name", "limits") if call["op"] == "cancel" else [k for k in old if not DRIFTS.fullmatch(k)]
                )
                record.check(
                    name,
                    {**old["spec"], "params": {}} == new["spec"],
                    lambda: f"{record.when(first)} then {record.when(call)}, with another spec",
                )
                record.check(
                    name,
                    all(old[k] == new[k] for k in fields),
                    lambda: (
                        f"{record.when(first)} then {record.when(call)} "
                        f"{[(k, old[k], new[k]) for k in fields if old[k] != new[k]]}"
                    ),
                )
                if call["op"] == "cancel":  # its first answer waited for the job's end
                    record.check(
                        f"{name} (cancel)",
                        old["state"] == new["state"],
                        lambda: f"{record.when(first)} {old['state']} then {record.when(call)} {new['state']}",
                    )


def check_requests(record):
    for (id, born), seen in record.seen.items():
        if len(record.lives[id]) == 1:
            check_pins(record, id, born, seen)
            stretches = [(a, b, c["body"]["stretch"]) for a, b, c in record.effects(id, "limits")]
            check_register(
                record,
                "limits are the last request's",
                id,
                born,
                seen,
                lambda s: s["limits"]["stretch"],
                stretches,
                1.1,
            )
    keys = defaultdict(list)
    for call in record.calls:
        record.check(
            "no 500",
            call["status"] in (None, 200, 400, 401, 403, 404, 409),
            lambda: f"{record.when(call)} {call['path']} {call['status']} {call['reply']}",
        )
        record.check(
            "answered within a minute",
            call["status"] or record.faults_near(call["began"], call["at"], "controllers|garages|etcd records"),
            lambda: f"{record.when(call)} {call['path']} {call['reply']}",
        )
        if call["method"] == "POST" and call["op"] not in ("submit", "scale", "user", *STEERS) and call["status"]:
            keys[call["key"]].append(call)
        if call["op"] == "cancel" and call["status"] == 200 and not call.get("repeat"):
            resumed = any(a < call["at"] and b > call["began"] for a, b, _ in record.effects(call["job"], "resume"))
            record.check(
                "cancel ends the job",
                call["reply"]["state"] in ENDED or resumed,
                lambda: f"{record.when(call)} {call['job']} {call['reply']['state']}",
            )
    for calls in keys.values():
        first = min(calls, key=until)
        for call in calls:
            if call["began"] > first["at"] and not record.has_lost_right(first, call):
                record.check(
                    f"a key has one fate ({first['op']})",
                    (call["status"] == 200) == (first["status"] == 200),
                    lambda: (
                        f"{record.when(first)} {first['status']} {first['reply'].get('error')} then "
                        f"{record.when(call)} {call['status']} {call['reply'].get('error')}"
                    ),
                )
    for key, shown in record.fates.items():
        final = [s for s in shown if s["state"] != "queued"]
        if final:
            first = min(final, key=lambda s: s["at"])
            record.check(
                "a scaling request has one fate",
                all(s["state"] == first["state"] for s in shown if s in final or s["asked"] > first["at"]),
                lambda: f"{key} {[(s['state'], record.when(s)) for s in shown]}",
            )


def check_lists(record):
    for began, _, jobs, kind, _ in record.lists:
        record.check(
            f"each job once ({kind})",
            len(jobs) == len(set(jobs)),
            lambda: f"{began - record.began:.2f} {[j for j, n in Counter(jobs).items() if n > 1]}",
        )
    first_seen = {life: min(s["at"] for s in seen) for life, seen in record.seen.items()}
    deletes = {id: list(record.effects(id, "delete")) for id in record.lives}
    for (id, born), at in first_seen.items():
        maybe = min((a for a, b, _ in deletes[id] if b > born), default=math.inf)
        surely = min((b for a, b, _ in deletes[id] if a > at), default=math.inf)
        for began, ended, jobs, kind, who in record.lists:
            if at < began and ended < maybe and who in (*SEES_ALL, record.seen[id, born][0]["owner"]):
                record.check(
                    f"no job is missing ({kind})", (id, born) in jobs, lambda: f"{id} {began - record.began:.2f}"
                )
        record.check(
            "a deleted job never comes back",
            all(s["asked"] < surely for s in record.seen[id, born]),
            lambda: f"{id} {surely - record.began:.2f}",
        )
        if born != record.lives[id][-1]:
            record.check("one job for each id", maybe < record.lives[id][record.lives[id].index(born) + 1], lambda: id)
        for call in record.calls_of[id]:
            if (
                at < call["asked"]
                and call["at"] < maybe
                and call["op"] != "submit"
                and not call.get("repeat")
                and call["op"] != "fate"
                and call["who"] in (*SEES_ALL, record.seen[id, born][0]["owner"])
            ):
                record.check("a job is found", call["status"] != 404, lambda: f"{record.when(call)} {call['reply']}")
    for call in record.calls:
        if call["op"] == "by_name" and call["status"] in (200, 404):
            sure = [
                born
                for (id, born), at in first_seen.items()
                if at < call["asked"]
                and (record.seen[id, born][0]["name"], record.seen[id, born][0]["owner"]) == (call["name"], call["who"])
                and not any(a < call["at"] for a, _, _ in deletes[id])
            ]
            got = call["reply"]["submitted_at"] if call["status"] == 200 else -1
            record.check(
                "a name means the newest",
                got >= max(sure, default=-1) and call["reply"].get("owner", call["who"]) == call["who"],
                lambda: f"{record.when(call)} {call['name']} {call['reply'].get('id')}",
            )
        if call["op"] == "submit" and call["status"] and call["status"] != 200:
            record.check(
                "a refusal is one of the stated",
                re.search(
                    "no job|saves faster|saved nothing|may not|to start after|being taken down|cannot fit",
                    call["reply"]["error"],
                )
                or any(
                    a < call["at"]
                    for a, _, _ in [*deletes.get(call["body"]["from_job"], []), *deletes.get(call["job"], [])]
                ),
                lambda: f"{record.when(call)} {call['reply']}",
            )
        if call["op"] == "submit" and call["status"] in (400, 404, 409) and not call["doubt"]:
            others = [c for c in record.posts[call["job"]] if c["op"] == "submit" and c is not call]
            record.check(
                "a refused submission made no job",
                others or call["job"] not in record.lives,
                lambda: f"{record.when(call)}",
            )
