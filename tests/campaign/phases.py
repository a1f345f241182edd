"""Finds in which phases of their jobs a campaign's faults fell. A phase that none fell in has not been tried."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import msgspec

PHASES = ("draining for a move", "draining for a save", "restoring a rank")
LARGE_PHASES = ("preparing", "sending within a host", "sending between hosts", "in a later wave", "uploading")

Event = dict
Interval = tuple[str, float, float]


def faults_by_phase(history: Path, programs: bool = False) -> Counter[str]:
    """Counts the faults that hit Python jobs, or `programs`, or their store in each phase."""
    hosts = {line["machine"]: line["host"] for file in _read(history, "cloud") for line in file if line["e"] == "up"}
    injected = [line for file in _read(history, "injector") for line in file]
    program_ids = {line["job"] for line in injected if line.get("program")}
    terms: defaultdict[tuple[str, int], list[list[Event]]] = defaultdict(list)
    for file in [*_read(history, "worker"), *_read(history, "coordinator")]:
        if (file[0]["job"] in program_ids) == programs:
            terms[file[0]["job"], file[0]["term"]].append(file)
    intervals = [(job, *interval) for (job, _), files in terms.items() for interval in _intervals(files, hosts)]
    struck: Counter[str] = Counter()
    for fault in (line for line in injected if line["e"] == "fault"):
        on_all = fault["what"].endswith(("garage", "cluster"))
        hit = [interval for interval in intervals if on_all or interval[0] in fault.get("jobs", ())]
        struck.update({phase for _, phase, began, ended in hit if began <= fault["at"] <= ended})
    return struck


def _intervals(files: list[list[Event]], hosts: dict[str, str]) -> Iterator[Interval]:
    """The phases of one attempt. A phase that was cut short is taken to end with the attempt's last line."""
    host_of = {file[0]["seat"]: hosts.get(file[0]["machine"]) for file in files}
    lines = sorted(((file[0]["seat"], line) for file in files for line in file), key=lambda pair: pair[1]["t"])
    under_way: dict[object, tuple[str, float]] = {}
    waves = 0
    for task, line in lines:
        ends: list[object] = []
        begins: dict[object, str] = {}
        match line["e"]:
            case "prepare":
                ends, begins, waves = ["handoff"], {"handoff": "preparing"}, 0
            case "epoch":
                waves += 1
                ends, begins = ["handoff", "drain"], {"handoff": "in a later wave"} if waves > 1 else {}
            case "change" | "declined" | "succeeded":
                ends, waves = ["handoff"], 0
            case "gave":
                for block, taker in zip(line["blocks"], line["to"], strict=True):
                    where = "within a host" if host_of.get(taker) == host_of[task] else "between hosts"
                    begins["block", block] = f"sending {where}"
            case "took":
                ends = [("block", line["block"])]
            case "copied":
                ends, begins = ["drain"], {("part", task): "uploading"}
            case "part":
                ends = [("part", line["seat"])]
            case "storing_ranks":
                begins = {("ranks", line["iteration"], line["owner"]): "uploading"}
            case "ranks_stored":
                ends = [("ranks", line["iteration"], line["owner"])]
            case "gave_up_save":
                ends = [key for key in under_way if key[:2] == ("ranks", line["iteration"])]
            case "hold":
                begins = {"drain": f"draining for a {line['purpose']}"}
            case "hold_refused" | "resumed":
                ends = ["drain"]
            case "restoring":
                begins = {("restore", block): "restoring a rank" for block in line["blocks"]}
            case "thawed":
                ends = [("restore", line["block"])]
        yield from ((*under_way.pop(key), line["t"]) for key in ends if key in under_way)
        under_way |= {key: (phase, line["t"]) for key, phase in begins.items()}
    yield from ((*interval, lines[-1][1]["t"]) for interval in under_way.values())


def _read(history: Path, role: str) -> list[list[Event]]:
    texts = (path.read_bytes().rpartition(b"\n")[0] for path in history.glob(f"{role}-*.jsonl"))
    return [msgspec.json.Decoder().decode_lines(text) for text in texts if text]
