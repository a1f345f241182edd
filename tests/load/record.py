"""A run's record, indexed for the checks.

A reply is taken to hold at some moment between `asked` (the try that was answered) and `at`. A request may take effect
from `began` (its first try) until `at`, or for ever if it was never answered. A deleted job's id may be used again, so
a job's *life* is its id and its time of submission.
"""

import json
import math
import re
import signal
from collections import Counter, defaultdict
from pathlib import Path

from tests.load import models

ENDED = ("completed", "failed", "cancelled")
STEERS = ("unpin", "limits", "suspend", "resume", "cancel", "share")  # the requests that a job's status answers
SEES_ALL = ("operator", "wall")
HITS = "seat|machine|agent|preempt|wave|blackout|rank"  # the faults that may cause a rollback
NEEDS = {
    "read": ("logs", "resizes", "seats"),
    "steer": ("scale", "unpin", "limits", "suspend", "resume", "cancel", "edits"),
    "delete": ("delete",),
    "own": ("share",),
}
LEVELS = [None, "see", "read", "steer", "delete", "own"]


def read_events(out):
    """A line that is still being written is left out."""
    with Path(out, "record.jsonl").open() as lines:
        return [json.loads(line) for line in lines if line.endswith("\n")]


def until(call):
    return call["at"] if call["status"] else math.inf


def earlier_pairs(seen):
    """Each observation, with those that had been answered before it was asked and have not been given yet."""
    by_end, place = sorted(seen, key=lambda s: s["at"]), 0
    for later in sorted(seen, key=lambda s: s["asked"]):
        fresh = []
        while place < len(by_end) and by_end[place]["at"] < later["asked"]:
            fresh.append(by_end[place])
            place += 1
        yield later, fresh


def newest(writes, born, s):
    """The writes that `s` may show: those that no other has surely replaced. The first stands for the job's start."""
    writes = [writes[0], *(w for w in writes[1:] if w[1] > born)]
    floor = max(w[0] for w in writes if w is writes[0] or w[1] < s["asked"])
    return [w for w in writes if w[0] < s["at"] and w[1] >= floor]


def unedited(files):
    """Without the files of `put`, and an `--own` folder's, which have checks of their own."""
    return {name: text for name, text in files.items() if not re.search(r"(knob|once|taken|outside-\d+)\.", name)}


def has_ended_for(record, s, moment):
    """Whether the job had run to its end at `s`, and was still there at `moment`. A failed program can be resumed."""
    resumed = any(a < moment and b > s["asked"] for a, b, _ in record.effects(s["id"], "resume"))
    return s["state"] == "completed" or (s["exit_status"] and not resumed)


class Record:
    def __init__(self, events, out):
        self.events, self.out, self.began, self.args = events, Path(out), events[0]["at"], events[0]["args"]
        self.tried, self.broken, self._models, self._kinds = Counter(), defaultdict(list), {}, defaultdict(list)
        for event in events:
            self._kinds[event["kind"]].append(event)
        self.calls, healed = self.of("call"), self.of("fault")
        lasting = [
            e
            for e in self.of("strike")
            if not any(f["what"] == e["what"] and 0 <= e["at"] - f["began"] < 1 for f in healed)
        ]
        self.faults = healed + [{**e, "began": e["at"], "at": math.inf} for e in lasting]
        self.programs, self.ran = ({e["job"]: e for e in self.of(kind)} for kind in ("program", "ran"))
        self.calls_of, self.posts, self.lives = defaultdict(list), defaultdict(list), defaultdict(list)  # by id
        self.seen, self.fates = defaultdict(list), defaultdict(list)  # of each life, and of each scaling request
        self.lists = [
            (e["began"], e["at"], [tuple(job) for job in e["jobs"]], "pages", e["who"]) for e in self.of("paged")
        ]
        for call in self.calls:
            self.calls_of[call["job"]].append(call)
            if call["method"] == "POST":
                self.posts[call["job"]].append(call)
        for call in self.calls:
            if call["status"] == 200:
                self._take_reply(call)
        for id, born in sorted(self.seen):
            self.lives[id].append(born)

    def _take_reply(self, call):
        reply, op, span = call["reply"], call["op"], {"asked": call["asked"], "at": call["at"]}
        # After a deletion, a repeat gets the first answer without `spec.params`, which a program never has. Such an
        # answer does not show the job as it is now. `check_repeats` judges it.
        if op in STEERS and not reply["spec"]["params"]:
            deletes = (c for c in self.posts[call["job"]] if c["op"] == "delete" and c["status"] in (200, None))
            is_late_repeat = (call.get("repeat") or call["doubt"]) and any(c["began"] < call["at"] for c in deletes)
            if call["job"] not in self.programs or is_late_repeat:
                call["replayed"] = True
                return
        shown = (
            reply
            if op in ("list", "page")
            else [reply["job"]]
            if op == "explain"
            else reply["jobs"]
            if op == "fleet"
            else [reply]
        )
        for job in shown:
            if isinstance(job, dict) and "submitted_at" in job:
                self.seen[job["id"], job["submitted_at"]].append(
                    job | span | {k: call[k] for k in ("op", "key", "who")}
                )
        if op == "list":
            self.lists.append(
                (call["asked"], call["at"], [(job["id"], job["submitted_at"]) for job in reply], "list", call["who"])
            )
        if isinstance(reply, dict) and (request := reply if op in ("scale", "fate") else reply.get("request")):
            self.fates[request["key"]].append(request | span)

    def of(self, kind):
        return self._kinds[kind]

    def check(self, name, good, why):
        self.tried[name] += 1
        if not good:
            self.broken[name].append(why())

    def when(self, event):
        began = event.get("asked", event.get("began", event["at"])) - self.began
        return f"[{began:.2f}..{event['at'] - self.began:.2f} {event.get('op', '')} {event.get('key') or ''}]"

    def faults_near(self, start, end, pattern, before=0.0):
        return [
            f for f in self.faults if f["began"] <= end and f["at"] + before >= start and re.search(pattern, f["what"])
        ]

    def effects(self, id, *ops):
        """(earliest, latest, call) for each key that may have had an effect. Only a key's first success can."""
        keys = defaultdict(list)
        if "cancel" in ops:  # `run` cancels its job at SIGTERM, but not at a hangup
            terms = (e for e in self.of("signal") if e["job"] == id and e["number"] == signal.SIGTERM)
            yield from ((e["at"], self.ran.get(id, {"at": math.inf})["at"], e) for e in terms)
        for call in self.posts[id]:
            if call["op"] in ops:
                keys[call["key"]].append(call)
        for calls in keys.values():
            if done := [call for call in calls if call["status"] == 200]:
                first = min(done, key=until)
                is_refused = first["op"] == "scale" and first["reply"]["state"] == "refused"
                if not is_refused or not re.search("outside|has ended|cannot fit", first["reply"]["reason"]):
                    yield min(call["began"] for call in calls), first["at"], first
            elif any(call["status"] is None for call in calls):
                yield min(call["began"] for call in calls), math.inf, calls[0]

    def has_lost_right(self, first, repeat):
        """Whether the repeat was turned away after a share had taken the right to it. Rights come before keys."""
        need = next((LEVELS.index(level) for level, ops in NEEDS.items() if repeat["op"] in ops), 0)
        return repeat["status"] in (403, 404) and any(
            b > first["began"] and a < repeat["at"] and LEVELS.index(share["body"]["allow"]) < need
            for a, b, share in self.effects(repeat["job"], "share")
            if share["body"]["user"] == repeat["who"]
        )

    def full(self, life):
        return next((s for s in self.seen[life] if "spec" in s and not s["is_outline"]), None)

    def awaited(self, id):
        if id in self.programs:
            return self.programs[id]["after"]
        return next((c["body"]["after"] for c in self.posts[id] if c["op"] == "submit"), [])

    def is_doubted(self, id):
        """Whether a try of its submission may have been cut short. The commands do not tell."""
        tries = [c for c in self.posts[id] if c["op"] == "submit"]
        return not tries or any(c["doubt"] or c["status"] != 200 for c in tries)

    def is_heavy(self, life):
        if life[0] in self.programs:
            return self.programs[life[0]]["case"]["kib"] > 10_000
        return not self.full(life) or self.full(life)["spec"]["params"]["ballast"] > 10**6

    def may_fail(self, life, s):
        cause = s.get("error") or s["reason"]
        if life[0] not in self.programs:
            return s["is_outline"] or "tripped on purpose" in cause
        case = self.programs[life[0]]["case"]
        if s["exit_status"] is not None:
            return s["exit_status"] == case["status"] != 0
        return case["outside"] == "stray" and (s["is_outline"] or "/outside-" in cause)

    def model(self, life):
        if life not in self._models and life[0] in self.programs:
            self._models[life] = models.Braid(**self.programs[life[0]]["case"])
        if life not in self._models:
            s = self.full(life)
            params, salts = s["spec"]["params"], [(0, s["spec"]["params"]["salt"])]
            if s["from_job"]:
                parents = [born for born in self.lives[s["from_job"]] if born < life[1]]
                first, inherited = s["origin"]["iteration"], self.model((s["from_job"], parents[-1])).salts
                salts = [*((i, salt) for i, salt in inherited if i < first), (first, params["salt"])]
            self._models[life] = models.Weave(
                params["seed"], params["blocks"], salts, s["spec"]["entry"].endswith("Weave")
            )
        return self._models[life]

    def extent(self, life):
        """The first iteration, and the count at the end."""
        if life[0] in self.programs:
            return 0, 10**6
        s = self.full(life)
        first = s["origin"]["iteration"] if s["origin"] else 0
        return first, first if s["origin"] and s["origin"]["result_only"] else max(
            s["spec"]["params"]["iterations"], first + 1
        )
