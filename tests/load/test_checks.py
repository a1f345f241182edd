"""The checks pass a sound record, and notice each way of spoiling it."""

import json
import lzma
from pathlib import Path

from tests.load.record import Record
from tests.load.spoil import try_spoils
from tests.load.verdict import report


def test_a_spoiled_record_is_noticed(tmp_path):
    """The record is of 200 s with five groups of faults. Most of its polls, and one script, are left out."""
    with lzma.open(Path(__file__).with_name("sound.jsonl.xz"), "rt") as lines:
        events = list(map(json.loads, lines))
    assert report(Record(events, tmp_path), 0)
    assert [(name, outcome) for name, outcome in try_spoils(events, tmp_path) if outcome != "noticed"] == []
