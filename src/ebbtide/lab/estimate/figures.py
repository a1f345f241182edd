"""What is known of one ordinary run. `ebbtide estimate --save` writes it."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from ebbtide.autoscale.adaptive import why_tight
from ebbtide.job.spec import Limits
from ebbtide.lab.workload.format import RANKS_PER_WORKER, Count, Seconds

LEAST_S, MOST_S = 0.001, 1e8


class Figures(Struct, frozen=True, forbid_unknown_fields=True):
    """A job at its fixed size, with a core for each rank."""

    name: str
    cores: Count
    seconds: Annotated[float, Meta(ge=LEAST_S, le=MOST_S)]
    # The part of its cores that compute, in each of some equal parts of its time.
    busy: Annotated[list[Annotated[float, Meta(ge=0, le=1)]], Meta(min_length=1)]
    waits_per_s: Annotated[float, Meta(ge=0, le=1e9)] = 0.0  # of a rank
    core_bytes: Annotated[int, Meta(ge=0, le=2**40)] = 0  # of memory
    threads: Count = 1  # of a rank
    ranks_per_worker: Annotated[int, Meta(ge=1, le=RANKS_PER_WORKER)] = 1  # that it is to have under Ebbtide
    start_s: Seconds = 0.0  # within its fleet
    doubts: list[str] = []  # what the figures could not tell apart
    version: Literal[1] = 1

    @property
    def mean_busy(self) -> float:
        return sum(self.busy) / len(self.busy)

    @property
    def end_s(self) -> float:
        return self.start_s + self.seconds

    @property
    def why_it_cannot_lend(self) -> str | None:
        if self.threads > 1:
            return f"each rank computes on {self.threads} cores"
        has_spare_ranks = Limits(1, 1, 1).has_spare(self.ranks_per_worker)
        return why_tight(1 / max(self.waits_per_s, 1), self.mean_busy, has_spare_ranks)
