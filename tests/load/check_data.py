"""Results, states, output, arrays and files are the models', as of a saved iteration."""

# ruff: noqa: B023 (`Record.check` calls its function at once)

import itertools
import re

from tests.load import models
from tests.load.check_commands import check_printed
from tests.load.record import has_ended_for, unedited


def check_data(record):
    for life in list(record.seen):
        if (s := record.full(life)) and s["from_job"] and len(record.lives[s["from_job"]]) == 1:
            began = min(c["began"] for c in record.posts[life[0]] if c["op"] == "submit")
            saved = max(
                (
                    o["saved"] or 0
                    for o in record.seen[s["from_job"], record.lives[s["from_job"]][0]]
                    if o["at"] < began
                ),
                default=0,
            )
            record.check(
                "--from takes the newest state",
                s["origin"]["iteration"] >= saved,
                lambda: f"{life[0]} {s['origin']} < {saved}",
            )
    for read in record.of("read"):
        id, op, value = read["job"], read["op"], read.get("value")
        value = unedited(value) if op == "files" and value else value
        born = [b for b in record.lives[id] if b < read["began"]]
        if (
            not born
            or any(a < read["at"] and b > born[-1] for a, b, _ in record.effects(id, "delete"))
            or not record.full(life := (id, born[-1]))
        ):
            continue
        s, m, seen = record.full(life), record.model(life), record.seen[life]
        before, after = [o for o in seen if o["at"] < read["began"]], [o for o in seen if o["asked"] > read["at"]]
        first, end = record.extent(life)
        low = max([first, *(o["saved"] or 0 for o in before)])
        high = max(first, min((o["saved"] or 0 for o in after), default=10**6))
        done = any(has_ended_for(record, o, read["at"]) for o in before)
        high, where = min(high, end), f"{id} {record.when(read)} saved {low}..{high}"
        if "error" in read:
            fine = {
                "result": not done,
                "state": low == 0,
                "array": not any(models.writes(i) for i in range(first, low)),
            }.get(op, False)
            fine = (
                fine
                and read["type"] in ("RefusedError", "ClientError")
                and re.search("has no result|saved nothing|saved no array", read["error"])
            )
            fine = fine or (
                read["type"] == "UnreachableError"
                and record.faults_near(read["began"], read["at"], "controllers|garages|etcd records|down")
            )
            fine = fine or (read["who"] not in ("operator", s["owner"]) and re.search("no job|may not", read["error"]))
            fine = fine or (
                "cannot be read just now" in read["error"]
                and record.faults_near(read["began"], read["at"], "garage|s3|black|down", 10)
            )
            record.check("a read of saved data succeeds", fine, lambda: f"{where} {read['type']} {read['error']}")
            continue
        record.tried["a read of saved data succeeds"] += 1
        blocks = range(m.blocks)
        if op == "result":
            record.check("the result", value == m.after(end), lambda: where)
        elif op == "state":
            n, b = value["n"], value["block"]
            record.check(
                "a saved state",
                low <= n <= high
                and value["x"] == m.after(n)[b]
                and value["u"] == [m.sums[n][b]] * 2
                and value["ballast"]
                == m.sums[n][b] + (size := s["spec"]["params"]["ballast"]) * (size - 1) // 2 + size * b,
                lambda: f"{where} {value}",
            )
        elif op == "outputs":
            count = max((i + 1 for i, _, _ in value), default=first)
            record.check(
                "output, once each",
                any(value == m.emitted(first, n) for n in range(max(low, count), min(high, count + 3) + 1)),
                lambda: f"{where} {len(value)} values to {count}",
            )
        elif op == "arrays":
            got = value.get("field", [])
            record.check(
                "the list of arrays",
                any(got == [i for i in range(first, n) if models.writes(i)] for n in range(low, high + 1)),
                lambda: f"{where} {got}",
            )
        elif op == "array":
            last = {
                max((i for i in range(max(first, n - 16), n) if models.writes(i)), default=None)
                for n in range(low, high + 1)
            } - {None}
            record.check(
                "the newest array",
                any(value == [x for x in m.after(i + 1) for _ in range(models.WIDTH)] for i in last),
                lambda: where,
            )
        elif op.endswith("log"):
            stopped = list(record.effects(id, "cancel")) or any(o["state"] == "failed" for o in seen)
            most = high if op == "saved log" and not stopped and id not in record.programs else None
            check_printed(
                record,
                f"the {op}",
                life,
                value,
                where,
                end if done else low,
                most,
                gaps="are missing here" in value and not done,
            )
        elif id in record.programs:
            steps = [value.get(f"rank{r}/log.txt", "").count("\n") for r in blocks]
            good = (
                value == m.files()
                if done
                else max(steps) - min(steps) <= 1
                and all(m.log(r).startswith(value.get(f"rank{r}/log.txt", "")) for r in blocks)
            )
            record.check("a program's saved files", good, lambda: f"{where} {steps} {sorted(value)}")
        else:  # exactly those of one saved iteration, in mid-run too
            n = value.get("log-0.txt", "").count("\n")
            want = m.files(min(n, end))
            record.check(
                "files are those of the saved iteration",
                low <= n <= high and value == want,
                lambda: f"{where} at {n}: {[k for k in {*value, *want} if want.get(k) != value.get(k)]}",
            )
    for call in record.calls:
        life = (call["job"], record.lives[call["job"]][0]) if len(record.lives.get(call["job"], ())) == 1 else None
        if call["status"] != 200 or not life or not (s := record.full(life)):
            continue
        seen = record.seen[life]
        done = [o for o in seen if o["state"] == "completed" and o["at"] < call["asked"]]
        if call["op"] == "resizes" and done:
            got = call["reply"]
            record.check(
                "every resize is listed",
                len(got) == done[0]["resizes"],
                lambda: f"{life[0]} {len(got)} of {done[0]['resizes']}",
            )
            record.check(
                "resizes form a chain",
                all(a["term"] != b["term"] or a["to_workers"] == b["from_workers"] for a, b in itertools.pairwise(got)),
                lambda: f"{life[0]} {[(r['term'], r['epoch'], r['from_workers'], r['to_workers']) for r in got]}",
            )
