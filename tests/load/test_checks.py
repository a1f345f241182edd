"""The checks pass a sound record, and notice each way of spoiling it."""

import json
import lzma
from pathlib import Path

from tests.load.record import Record
from tests.load.spoil import try_spoils
from tests.load.verdict import report


def with_clashes(events):
    """The record is from before a clash gave status 74. This gives each job with one the ending that it has now."""
    meddled = {e["job"] for e in events if e["kind"] == "meddled"}
    scripted = {e["job"] for e in events if e["kind"] == "script"}
    for e in (e for e in events if e.get("job") in meddled):
        if e["kind"] == "ran" and e["code"] == 0:
            e["code"] = None if e["job"] in scripted else 74
            e["err"] += "ebbtide: notes.txt has been written both here and in the job, and the two cannot be joined\n"
        elif e["kind"] == "script":
            e |= {"trace": ["begun"], "code": 143, "repeat": [*e["repeat"][:2], 143], "found": {}}
            e["err"] += "ebbtide: stopping the script. Its step has ended with status 74\n"
    return events


def test_a_spoiled_record_is_noticed(tmp_path):
    """The record is of 200 s with five groups of faults. Most of its polls, and one script, are left out."""
    with lzma.open(Path(__file__).with_name("sound.jsonl.xz"), "rt") as lines:
        events = with_clashes(list(map(json.loads, lines)))
    assert report(Record(events, tmp_path), 0)
    assert [(name, outcome) for name, outcome in try_spoils(events, tmp_path) if outcome != "noticed"] == []
