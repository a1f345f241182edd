"""The bill, the machines and the store; and that in the end every job completes and the audit passes."""

# ruff: noqa: B023 (`Record.check` calls its function at once)

import math
import re
from collections import defaultdict

from tests.load.record import HITS, SEES_ALL, earlier_pairs


def check_environments(record, end, listed):
    """Jobs share a stored environment, which stays for as long as any of them, and no longer."""
    users = defaultdict(list)
    for life in list(record.seen):
        if (s := record.full(life)) and (shipped := s["spec"].get("environment")):
            users[shipped["sha256"]].append(life[0])
    # An upload that was cut short keeps its own for an hour.
    uploading = {sha256 for folder, sha256 in end.get("shippers", ()) if folder.partition(".")[0] not in listed}
    strays = set(end["environments"]) - users.keys() - uploading
    record.check("a refused job leaves no environment", not strays, lambda: str(strays))
    for sha256, ids in users.items():
        where, is_stored = f"{sha256[:8]} of {ids}", sha256 in end["environments"]
        if listed.intersection(ids):
            record.check("an environment stays with its last job", is_stored, lambda: where)
        elif sha256 not in uploading and all(
            b < end["at"] - 30 for id in ids for _, b, _ in record.effects(id, "delete")
        ):
            record.check("an environment goes with its last job", not is_stored, lambda: where)


def check_pool(record):
    bills = [
        {**c, "sum": c["reply"]["machine_minutes"]}
        for c in record.calls
        if c["op"] == "cost" and c["status"] == 200 and c["who"] in SEES_ALL
    ]
    most = None
    for bill, fresh in earlier_pairs(bills):
        most = max([*fresh, *([most] if most else [])], key=lambda b: b["sum"], default=None)
        lines = bill["reply"]["lines"]
        record.check(
            "the lines add up",
            abs(sum(one["machine_minutes"] for one in lines) - bill["sum"]) < 1e-3,
            lambda: record.when(bill),
        )
        if markets := bill["reply"]["markets"]:
            record.check(
                "the markets add up",
                abs(sum(m["machine_minutes"] for m in markets) - bill["sum"]) < 1e-3,
                lambda: record.when(bill),
            )
        record.check(
            "a job has one line",
            len(lines) == len({(one["job"], one["owner"]) for one in lines}),
            lambda: record.when(bill),
        )
        record.check(
            "the bill never falls",
            not most
            or bill["sum"] >= most["sum"] - 1e-3
            or record.faults_near(most["at"], bill["at"], HITS + "|controllers", 30),
            lambda: f"{most['sum']} {record.when(most)} then {bill['sum']} {record.when(bill)}",
        )
    for statement in record.of("statement"):
        if not record.faults_near(0, math.inf, "blackout|down"):
            spans = [
                ((statement["now_s"] if m["ended_s"] is None else m["ended_s"]) - m["requested_s"])
                for m in statement["machines"]
            ]
            true = sum(max(1, math.ceil(span / 60)) for span in spans)
            record.check(
                "the bill is the cloud's",
                abs(bills[-1]["sum"] - true) <= 2 + 0.03 * true,
                lambda: f"cost {bills[-1]['sum']}, cloud {true}, {len(spans)} machines",
            )
            spot = sum(
                max(1, math.ceil(span / 60))
                for span, m in zip(spans, statement["machines"], strict=True)
                if m["offer"].get("spot")
            )
            shown = sum(m["machine_minutes"] for m in bills[-1]["reply"]["markets"] if m["market"] == "spot")
            record.check(
                "the spot bill is the cloud's",
                abs(shown - spot) <= 2 + 0.03 * spot,
                lambda: f"cost {shown}, cloud {spot}",
            )
    caps = [
        (0, 0, record.args["quota"]),
        *((a, b, c["body"]["max_machines"]) for a, b, c in record.effects(None, "pool")),
    ]
    for _a, b, drain in record.effects(None, "drain"):
        machine = drain["path"].split("/")[2]
        for call in record.calls_of[None]:
            if call["op"] == "machines" and call["status"] == 200 and call["asked"] > b:
                record.check(
                    "a drain is final",
                    all(m["id"] != machine or m["state"] not in ("up", "booting") for m in call["reply"]),
                    lambda: f"{machine} {record.when(call)}",
                )
    for call in record.calls:
        if call["op"] == "machines" and call["status"] == 200:
            record.check(
                "no more machines than the quota",
                sum(m["state"] in ("up", "booting", "draining") for m in call["reply"]) <= record.args["quota"],
                lambda: record.when(call),
            )
            if held := [m for m in call["reply"] if m["state"] in ("up", "booting", "draining")]:
                newest = max(m["launched_at"] for m in held)  # a lower cap takes nothing away, but allows no launch
                floor = max(a for a, b, _ in caps if b < newest - 15)
                cap = max(cap for a, b, cap in caps if a < call["at"] and b >= floor)
                record.check(
                    "no launch beyond the cap", len(held) <= cap, lambda: f"{record.when(call)} {len(held)} of {cap}"
                )
            for m in call["reply"]:
                record.check("workers a core", m["used"] <= 32 * max(1, m["slots"]), lambda: f"{record.when(call)} {m}")
    for end in record.of("end"):
        record.check(
            "every job completes",
            not end["left"],
            lambda: str([(id, record.seen[id, record.lives[id][-1]][-1]["reason"]) for id in end["left"]]),
        )
        listed = {
            id
            for id, _ in record.lists
            and max((one for one in record.lists if one[3] == "list"), key=lambda one: one[0])[2]
        }
        if end.get("environments") is not None:
            check_environments(record, end, listed)
        for id in list(record.lives) if end["stored"] else ():
            # A job's folder is <id>.<incarnation>. A try of a submission that was cut short may leave its upload for
            # an hour, but never anything that a job has saved.
            sizes = sorted(
                size
                for folder, (size, ran) in end["stored"].items()
                if size and folder.partition(".")[0] == id and (ran or not record.is_doubted(id))
            )
            if not record.lives[id]:
                continue
            if id not in listed:
                record.check(
                    "a deleted job leaves nothing",
                    not sizes or end["at"] - max((b for _, b, _ in record.effects(id, "delete")), default=0) < 30,
                    lambda: f"{id} {sizes}",
                )
            elif (last := record.seen[id, record.lives[id][-1]][-1])["state"] == "completed" and last["at"] - last[
                "finished_at"
            ] > 20:
                true = abs(sum(sizes) - (last["stored_bytes"] or 0)) < 0.02 * sum(sizes) + 20_000
                record.check("stored bytes are true", true, lambda: f"{id} {sizes} shown {last['stored_bytes']}")
    for command in record.of("command"):
        lines = command["text"].splitlines()
        record.check(
            f"`{command['words'][0]}` succeeds",
            command["code"] == 0 or "has reached" in command["text"],
            lambda: "\n      ".join(lines[:12]),
        )
    for log in record.out.glob(".ebbtide/services/**/*log"):
        if log.is_file() and "/data/" not in str(log).replace("/cloud/data/", ""):
            text = log.read_text(errors="replace")
            record.check(
                "no traceback in a log",
                not (found := re.search(r"(?m)^Traceback", text)),
                lambda: f"{log}: {text[max(0, found.start() - 200) :][:2300]}",
            )
    for event in record.of("harness"):
        record.check("(the load itself)", "CloudError" in event["error"], lambda: event["error"][-300:])
