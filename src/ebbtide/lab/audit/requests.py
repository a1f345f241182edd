"""Promise 4, first half: a request takes effect at most once, all the way down to processes and machines."""

from collections import Counter
from collections.abc import Mapping
from itertools import pairwise
from urllib.parse import unquote

from .attempts import Attempt
from .checks import Checks
from .reading import Event
from .records import JobRecord, tasks_of

KEYS_KEPT_S = 7 * 86400.0  # after this a key may be used again


def judge_keys(checks: Checks, records: list[Event], clients: list[Event]) -> None:
    """Checks that each idempotency key had one effect and one outcome, across all leaders and clients."""
    expect = checks["request-once"].expect
    effects: dict[str, Event] = {}
    outcomes: dict[str, str] = {}
    known, jobs = set(), set()
    for event in records:
        key = event.get("key", "")
        if event["e"] == "request":
            fresh = key not in known or (key in effects and event["t"] - effects[key]["t"] > KEYS_KEPT_S)
            # Before 0.5.0 a drain kept no record of its key. Draining twice is the same as draining once.
            expect(fresh or event["action"].startswith("drain "), "the key %r took effect twice", key)
            effects[key] = event
            outcomes.pop(key, None)
        elif event["e"] == "concluded":
            expect(key not in outcomes, "the request %r was %s, and then %s", key, outcomes.get(key), event["state"])
            outcomes[key] = event["state"]
        if event["e"] in ("request", "repeat"):
            known.add(key)
        jobs.add(event.get("job"))

    answers: dict[str, object] = {}
    for event in clients:
        key, body = event.get("key", ""), event.get("body")
        if event["e"] == "reply" and event["path"] == "/v1/jobs":
            assert body
            expect(body["id"] in jobs, "a client was given job %s, which no controller recorded", body["id"])
            expect(answers.setdefault(key, body["id"]) == body["id"], "the key %r made two jobs", key)
        elif event["e"] == "reply":
            expect(key in known, "a client was told that %r was carried out, which no controller recorded", key)
        if scale := _scale_status(event):
            same = answers.setdefault(key, scale["workers"]) == scale["workers"]
            settled = scale["state"] == "queued" or outcomes.setdefault(key, scale["state"]) == scale["state"]
            expect(same and settled, "the request %r was answered in two ways", key)


def granted_sizes(clients: list[Event], records: list[Event]) -> dict[str, set[int]]:
    """By job, the sizes that clients were told had been granted."""
    jobs = {event["key"]: event["job"] for event in records if event["e"] in ("request", "concluded")}
    sizes: dict[str, set[int]] = {}
    for event in clients:
        if (scale := _scale_status(event)) and scale["state"] == "granted" and event["key"] in jobs:
            sizes.setdefault(jobs[event["key"]], set()).add(scale["workers"])
    return sizes


def count_resumes(job: str, record: JobRecord, sent: list[Event]) -> int:
    """Counts the requests to resume the job. `sent` holds the clients' own lines for such requests, for all jobs.

    The clients' lines count too, since a leader may carry out a request and die before it writes its own line.
    """
    actions = {event["key"]: event["action"] for event in record.events if event["e"] == "request"}
    names = {
        job.partition("#")[0],
        *(action.removeprefix("submit ") for action in actions.values() if action.startswith("submit ")),
    }
    keys = {key for key, action in actions.items() if action.startswith("resume ")}
    return len(keys | {event["key"] for event in sent if unquote(event["path"].split("/")[-2]) in names})


def judge_job(checks: Checks, job: str, record: JobRecord, attempts: Mapping[int, Attempt], granted: set[int]) -> None:
    """Checks that the job ran at every granted size, and that each assignment was applied at most once."""
    sizes = {len(epoch.blocks) for attempt in attempts.values() for epoch in attempt.epochs.values()}
    for size in granted:
        checks["granted-true"].expect(size in sizes, "job %s was granted %d workers, and never had them", job, size)

    expect = checks["assignment-once"].expect
    assignments = [event for event in record.events if event["e"] == "assignment"]
    served: list[str | None] = [None]
    for old, new in pairwise(assignments):
        expect(new["number"] > old["number"], "job %s: assignment %d was numbered twice", job, new["number"])
    for event in assignments:
        if event["request"] and event["request"] != served[-1]:
            replaced = event["request"] in served
            checks["request-once"].expect(not replaced, "job %s went back to the request %r", job, event["request"])
            served.append(event["request"])
        for task, machine in tasks_of(event).items():
            checks["seat-once"].expect(record.placed[task] == machine, "job %s: task %d has two machines", job, task)
    for kind in ("settled", "change"):
        numbers = Counter(event["assignment"] for attempt in attempts.values() for event in attempt.lines_of[kind])
        for number, times in numbers.items():
            expect(number is None or times == 1, "job %s: assignment %s was applied %d times", job, number, times)


def judge_tasks(checks: Checks, job: str, record: JobRecord, heads: list[Event], starts: list[Event]) -> None:
    """Checks that each task started at most once, and on its assigned machine.

    `heads` are the first lines of the tasks' own files, and `starts` are the agents' lines about starting them.
    """
    expect = checks["seat-once"].expect
    for lines in (heads, starts):
        for task, times in Counter(line["seat"] for line in lines).items():
            expect(times == 1, "job %s: task %d was started %d times", job, task, times)
    for head in heads:
        placed = record.placed.get(head["seat"]) == head["machine"]
        expect(placed, "job %s: task %d ran on %s, where no record put it", job, head["seat"], head["machine"])


def judge_launches(checks: Checks, records: list[Event], clouds: list[Event]) -> None:
    """Checks that each launch token was recorded, and bought no more machines than were asked for."""
    expect = checks["launch-once"].expect
    asked: dict[str, int] = {}
    for event in records:
        if event["e"] == "launch":
            token = event["token"]
            expect(asked.setdefault(token, event["count"]) == event["count"], "token %s named two launches", token)
    bought: dict[str, set[str]] = {}
    for event in clouds:
        if event["e"] == "requested":
            bought.setdefault(event["token"], set()).add(event["machine"])
    for token, machines in bought.items():
        wanted = asked.get(token, 0)
        expect(len(machines) <= wanted, "token %s bought %d machines, and %d were asked", token, len(machines), wanted)


def _scale_status(event: Event) -> Event | None:
    if event["e"] == "reply" and event["path"].endswith("/scale"):
        return dict(event["body"])
    return event if event["e"] == "scaled" else None
