"""What a sync has done, and how that is told."""

import re
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Literal

from ebbtide.base.text import some_of
from ebbtide.client.sync.listing import shown
from ebbtide.snapshot.stand_in import KEPT_FOLDER
from ebbtide.store.redundancy import DamagedError

# While a job runs, only its changes are brought. At its stop, so is what is missing here. A fetch brings everything.
Occasion = Literal["save", "stop", "fetch"]

_BELOW_THE_JOBS_KEPT = re.compile(f"({re.escape(KEPT_FOLDER)}/[^/]*)/.*".encode(), re.DOTALL)


@dataclass
class Outcome:
    """What one sync has done. Names are relative to the folder."""

    files: list[Path] = field(default_factory=list)  # the job's regular files that the folder has
    changed: list[bytes] = field(default_factory=list)  # the shipped names that the job has changed so far
    kept: dict[bytes, bytes] = field(default_factory=dict)  # where the user's earlier file of each name is
    waiting: list[bytes] = field(default_factory=list)  # for the job's stop, since they have changed here too
    remarks: list[str] = field(default_factory=list)
    errors: dict[bytes, OSError | DamagedError] = field(default_factory=dict)
    clashes: list[str] = field(default_factory=list)  # a sentence on each file whose two versions cannot be joined
    held_back: list[bytes] = field(default_factory=list)  # which the job wrote after one of the `errors`
    losses: list[str] = field(default_factory=list)  # stored lists of files that are damaged
    missed: list[str] = field(default_factory=list)  # as `Client.missed_files` gives
    exit_status: int | None = None  # if these are the files with which a program has ended

    def after(self, earlier: "Outcome") -> "Outcome":
        """With what an earlier try has done, whose checkpoint the job has deleted meanwhile."""
        return replace(self, kept=earlier.kept | self.kept, clashes=earlier.clashes + self.clashes)

    @property
    def failures(self) -> list[str]:
        """Why the folder is not as the job has left it, in sentences."""
        causes = {name: getattr(error, "strerror", None) or error for name, error in self.errors.items()}
        failed = [f"{shown(name)} could not be brought back: {cause}" for name, cause in causes.items()]
        if self.held_back:
            failed.append(f"so {some(self.held_back)}, which the job wrote later, must wait")
        damage = [f"stored data is damaged beyond repair: {loss}" for loss in self.losses]
        return failed + damage + self.clashes + self.missed

    @property
    def on_kept(self) -> list[str]:
        """A line that says where the replaced and removed files are, if there are any."""
        tops = dict.fromkeys(_BELOW_THE_JOBS_KEPT.sub(rb"\1", place, count=1) for place in self.kept.values())
        return [f"kept the earlier {some(sorted(self.kept))} in {some(tops)}"] if tops else []


def some(names: Iterable[bytes]) -> str:
    return some_of([shown(name) for name in names])
