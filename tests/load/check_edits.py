"""`put`: edits are durable, and reach all ranks together, once and in order, whatever is rolled back."""

# ruff: noqa: B023 (`Record.check` calls its function at once)

import base64
import math
import re
from collections import defaultdict


def reports(text, letter):
    """Each rank's printed (iteration, value). `K` is a new knob, `C` a consumed file, and `T` its last look."""
    found = defaultdict(list)
    for rank, iteration, value in re.findall(rf"(?m)^{letter} (\d+) (\d+) (\d+)\n", text):
        found[int(rank)].append((int(iteration), int(value)))
    return found


def check_edits(record):
    for (id, born), seen in record.seen.items():
        puts = [call for call in record.posts[id] if call["op"] == "edits"]
        if not puts or len(record.lives[id]) != 1 or not (job := record.full((id, born))):
            continue
        done = [call for call in puts if call["status"] == 200]
        pairs = {(int(base64.b64decode(call["body"]["files"][0]["data"])), call["reply"]["number"]) for call in done}
        numbers = dict(pairs)
        record.check(
            "an edit has one number, of its own",
            len(pairs) == len(numbers) == len(set(numbers.values())),
            lambda: f"{id} {pairs}",
        )
        for s in (s for s in seen if "edit" in s and not s["is_outline"]):
            least = max((call["reply"]["number"] for call in done if call["at"] < s["asked"]), default=0)
            record.check(
                "an answered edit is durable",
                (s["edit"] or {"number": 0})["number"] >= least,
                lambda: f"{id} {record.when(s)} {s['edit']}",
            )
        unsure = {int(base64.b64decode(call["body"]["files"][0]["data"])) for call in puts if not call["status"]}
        ended = min((s["at"] for s in seen if s["state"] == "completed"), default=math.inf)
        logs = [
            e["value"]
            for e in record.of("read")
            if e["job"] == id and e["op"] == "log" and e["began"] > ended and "value" in e
        ]
        if not logs or unsure - numbers.keys():
            continue
        shown = [call for call in record.calls_of[id] if call["op"] == "edit" and call["status"] == 200]
        knobs, blocks = reports(logs[-1], "K"), range(job["spec"]["blocks"])
        for lines in (*knobs.values(), *reports(logs[-1], "C").values()):
            order = [numbers.get(value, 0) for _, value in lines]  # 0: a file of the job that this one started from
            good = order == sorted(set(order)) and (0 not in order or job["from_job"])
            record.check("edits are applied once and in order", good, lambda: f"{id} {order}")
        if id in record.programs:
            for rank, ((_, looked_at),) in reports(logs[-1], "T").items():
                least = max(
                    (
                        call["reply"]["number"]
                        for call in shown
                        if call["reply"]["state"] == "taken" and call["at"] < looked_at
                    ),
                    default=0,
                )
                last = numbers.get(knobs[rank][-1][1], 0) if knobs[rank] else 0
                record.check(
                    "a program has the edits that it has taken",
                    last >= least,
                    lambda: f"{id} rank {rank} has {last} of {least}",
                )
            continue
        record.check(
            "all blocks get an edit together", all(knobs[b] == knobs[0] for b in blocks), lambda: f"{id} {dict(knobs)}"
        )
        final = {call["reply"]["number"]: call["reply"] for call in shown if call["asked"] > ended}
        end, got = record.extent((id, born))[1], {i: numbers[value] for i, value in knobs[0] if value in numbers}
        if final.keys() >= set(numbers.values()):
            record.check(
                "no edit waits for a completed job",
                all(edit["state"] != "waiting" for edit in final.values()),
                lambda: id,
            )
            want = {
                final[n]["iteration"]: n
                for n in sorted(final)
                if final[n]["state"] == "taken" and final[n]["iteration"] < end
            }
            record.check("a job takes each edit at the stated iteration", got == want, lambda: f"{id} {got} for {want}")
        for call in shown:
            if (edit := call["reply"])["state"] == "taken" and edit["number"] in final:
                record.check(
                    "a rollback keeps an edit's iteration",
                    edit == final[edit["number"]],
                    lambda: f"{id} {record.when(call)} {edit} then {final[edit['number']]}",
                )
