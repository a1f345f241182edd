"""Shows that the checks can fail: each spoil changes one event of a sound record, and one named check must notice."""

import copy
import re

from tests.load import verdict
from tests.load.record import Record


def without_a_line(text):
    return re.sub(r"(?m)^O 1 5 .*\n", "", text)


def spoils(events):
    """(the group of checks, the check that must break, which event, the change). The last such event is taken."""
    deleted = {e["job"] for e in events if e.get("op") == "delete" and e["status"] == 200}

    def of(kind, op=None, test=lambda e: True):
        return lambda e: (
            e["kind"] == kind and e.get("op") == op and e.get("job") not in deleted and "error" not in e and test(e)
        )

    def old(e):
        return next(job for job in e["reply"] if job["state"] == "completed" and job["id"] not in deleted)

    def went_on(e):
        return e["kind"] == "script" and e["trace"][1:]

    completed = {
        e["job"] for e in filter(of("call", "status", lambda e: e["reply"].get("state") == "completed"), events)
    }
    ran = of("ran", test=lambda e: e["code"] in (0, 74) and "O 1 5 " in e["out"])
    listed = of("call", "list", lambda e: e["status"] == 200 and e["who"] == "operator")
    edited = of("read", "log", lambda e: "\nC 0 " in e["value"] and e["job"] in completed)
    followed = of(
        "followed",
        test=lambda e: (
            e["words"] == ["logs", "-f"] and "O 1 5 " in e["out"] and "O 1 8 " in e["out"] and not e["given_up"]
        ),
    )
    billed = of("call", "cost", lambda e: e["status"] == 200 and e["reply"]["markets"])
    meddled = {e["job"] for e in events if e["kind"] == "meddled"}
    clashed = of("ran", test=lambda e: e["job"] in meddled and e["code"] == 74)
    stopped = of("script", test=lambda e: e["job"] in meddled and "status 74" in e["err"])
    fixed = of("call", "status", lambda e: e["reply"].get("policy") == "fixed")
    shipped = of("end", test=lambda e: e.get("environments"))
    commands, data, people = verdict.check_commands, verdict.check_data, verdict.check_people
    return [
        (commands, "the output of `run`", ran, lambda e: e.update(out=without_a_line(e["out"]))),
        (
            commands,
            "the output of `run`",
            ran,
            lambda e: e.update(out=e["out"] + re.search(r"(?m)^O .*\n", e["out"])[0]),
        ),
        (commands, "the files that come back", ran, lambda e: e["files"].update({"stale.txt": "stale\n"})),
        (commands, "the exit status of `run`", ran, lambda e: e.update(code=9)),
        (
            commands,
            "an --own folder",
            of("ran", test=lambda e: e["code"] in (0, 74) and e["outside"]),
            lambda e: e["outside"].popitem(),
        ),
        (commands, "marks rollbacks and gaps", followed, lambda e: e.update(out=without_a_line(e["out"]))),
        (
            verdict.check_syncs,
            "is the start of the whole",
            of("synced", test=lambda e: e["files"]),
            lambda e: e["files"].update({"rank0/log.txt": "1 1\n"}),
        ),
        (
            commands,
            "nothing of the user's is lost",
            of("ran", test=lambda e: e["job"] in meddled and not e["given_up"]),
            lambda e: e["files"].pop("mine.txt"),
        ),
        (commands, "a clash is named", clashed, lambda e: e.update(code=0)),
        (commands, "the files that come back", clashed, lambda e: e["files"].pop("rank0/log.txt")),
        (
            commands,
            "the files that come back",
            of("ran", test=lambda e: e["code"] is None and e["job"] in meddled and "completed after" in e["err"]),
            lambda e: e["files"].pop("rank0/log.txt"),
        ),
        (verdict.check_scripts, "a clash stops a script", stopped, lambda e: e["trace"].append("74")),
        (verdict.check_again, "the output across resumes", of("ran again"), lambda e: e.update(out=e["out"] * 2)),
        (verdict.check_scripts, "a script runs once", went_on, lambda e: e["trace"].append("begun")),
        (verdict.check_scripts, "only with finished results", went_on, lambda e: e["found"].pop("rank0/log.txt")),
        (verdict.check_cores, "never share", fixed, lambda e: e["reply"].update(claim=1.5)),
        (verdict.check_pool, "stays with its last job", shipped, lambda e: e.update(environments=[])),
        (verdict.check_pool, "leaves no environment", shipped, lambda e: e["environments"].append("0" * 64)),
        (data, "the result", of("read", "result"), lambda e: e["value"].reverse()),
        (
            data,
            "output, once each",
            of("read", "outputs", lambda e: e["value"]),
            lambda e: e["value"].append(e["value"][-1]),
        ),
        (data, "a saved state", of("read", "state"), lambda e: e["value"].update(ballast=e["value"]["ballast"] + 1)),
        (
            data,
            "files are those of the saved iteration",
            of("read", "files", lambda e: "log-1.txt" in e["value"]),
            lambda e: e["value"].pop("log-1.txt"),
        ),
        (
            data,
            "the log",
            of("read", "log", lambda e: "O 1 5 " in e["value"]),
            lambda e: e.update(value=without_a_line(e["value"])),
        ),
        (
            verdict.check_edits,
            "once and in order",
            edited,
            lambda e: e.update(value=re.sub(r"(?m)^C 0 .*\n", r"\g<0>\g<0>", e["value"])),
        ),
        (
            verdict.check_edits,
            "is durable",
            of("call", "status", lambda e: e["reply"].get("edit")),
            lambda e: e["reply"].update(edit=None),
        ),
        (verdict.check_status, "saved never falls", listed, lambda e: old(e).update(saved=0)),
        (verdict.check_status, "completed is final", listed, lambda e: old(e).update(state="queued")),
        (verdict.check_lists, "no job is missing", listed, lambda e: e["reply"].remove(old(e))),
        (people, "shares are the last request's", listed, lambda e: old(e).update(shared_with={"wall": "own"})),
        (
            people,
            "only the newest token works",
            of("call", "token", lambda e: e["status"] == 401),
            lambda e: e.update(status=200),
        ),
        (
            verdict.check_repeats,
            "a repeated `scale` is the first",
            of("call", "scale", lambda e: e["status"] == 200 and e.get("repeat")),
            lambda e: e["reply"].update(asked_at=e["at"]),
        ),
        (
            verdict.check_pool,
            "the markets add up",
            billed,
            lambda e: e["reply"]["markets"][0].update(machine_minutes=1e6),
        ),
        (
            verdict.check_pool,
            "a deleted job leaves nothing",
            of("end", test=lambda e: e["stored"] and deleted),
            lambda e: e.update(at=e["at"] + 60, stored={f"{job}.x": [9, True] for job in deleted}),
        ),
    ]


def try_spoils(events, out):
    """Yields each spoil's check, with "noticed", "MISSED" or "no such event"."""
    for group, name, is_chosen, change in spoils(events):
        place = next((n for n in reversed(range(len(events))) if is_chosen(events[n])), None)
        if place is None:
            yield name, "no such event"
            continue
        change(spoiled := copy.deepcopy(events[place]))
        group(record := Record([*events[:place], spoiled, *events[place + 1 :]], out))
        yield name, "noticed" if any(name in broken for broken in record.broken) else "MISSED"
