"""Tells apart the jobs that have had one id, one after the other. The second is renamed `<id>#2`, and so on."""

from collections import defaultdict
from collections.abc import Iterable

from .reading import Event


class Incarnations:
    """Renames the jobs in the controllers' lines, which must be in commit order, and can then rename other lines."""

    def __init__(self, committed: list[Event]) -> None:
        self._began: defaultdict[str, dict[str, float]] = defaultdict(dict)  # by id, and then by incarnation
        for event in committed:
            if event["e"] == "leading":
                event["jobs"] = [_name(job, len(self._began[job])) for job in event["jobs"]]
            elif job := event.get("job"):
                began = self._began[job]
                if "job_incarnation" in event or not began:
                    began.setdefault(event.get("job_incarnation", ""), event["t"])
                event["job"] = _name(job, len(began))
                if event["e"] == "request" and event["action"].startswith("submit "):  # a deletion has freed its key
                    event["key"] = _name(event["key"], len(began))

    def rename(self, events: Iterable[Event]) -> None:
        """A client's line names no incarnation, and is of the job that had the id at the time."""
        for event in events:
            if len(began := self._began.get(event.get("job", ""), {})) > 1:
                if (incarnation := event.get("job_incarnation")) in began:
                    number = list(began).index(incarnation) + 1
                else:
                    number = sum(at <= event["t"] for at in began.values())
                event["job"] = _name(event["job"], number)


def _name(job: str, number: int) -> str:
    return f"{job}#{number}" if number > 1 else job
