"""Tells, while a campaign runs, how many of its faults have struck in mid-handoff. The audit counts them afresh."""

import time
from collections.abc import Collection

import msgspec

from tests.campaign.injector import Injector

HANDOFF_STEPS = ("prepare", "change", "declined", "succeeded", "broken")  # the first begins a handoff; the rest end it
SETTLED_S = 1.0  # by then a coordinator has recorded the end of a handoff that was over before the fault
SILENT_S = 0.3  # a coordinator that had written nothing for longer may have been dead already


class HandoffTally:
    """Leaves out the kinds of fault in `apart`, which are aimed at other moments."""

    def __init__(self, injector: Injector, apart: Collection[str]) -> None:
        self._injector, self._apart = injector, apart
        self._is_inside: dict[float, bool] = {}  # by the time of the fault
        self.kinds_inside: set[str] = set()  # as of the last call of `share`

    def share(self) -> float:
        faults = [one for one in self._injector.recorded("injector", "fault") if one["what"] not in self._apart]
        settled = [fault for fault in faults if fault["by"] < time.time() - SETTLED_S]
        for fault in (fault for fault in settled if fault["at"] not in self._is_inside):
            files = self._injector.files("coordinator", job=fault["handoff"]) if fault["handoff"] else []
            recent = [path.read_bytes() for path in files if path.stat().st_mtime > fault["at"] - SETTLED_S]
            histories = [msgspec.json.Decoder().decode_lines(text.rpartition(b"\n")[0]) for text in recent]
            self._is_inside[fault["at"]] = any(is_inside(fault, lines) for lines in histories)
            self.kinds_inside |= {fault["what"]} if self._is_inside[fault["at"]] else set()
        return sum(self._is_inside.values()) / len(settled) if settled else 1.0


def is_inside(fault: dict, lines: list[dict]) -> bool:
    """Whether one coordinator's `lines` place the fault in a handoff. In doubt they do not."""
    steps = [line for line in lines if line["e"] in HANDOFF_STEPS]
    before = [step for step in steps if step["t"] <= fault["at"]]
    if not before or before[-1]["e"] != "prepare":
        return False
    if after := steps[len(before) :]:
        return after[0]["e"] not in ("change", "succeeded") or fault["by"] <= after[0]["t"]
    return lines[-1]["t"] > fault["at"] - SILENT_S
