"""The fleets that the benchmark can run. Change none to suit a policy: earlier figures are for exactly these."""

from dataclasses import dataclass
from typing import Literal

Kind = Literal["spare ranks", "one a core", "tight"]


@dataclass(frozen=True)
class Entry:
    """One job of a mix."""

    problem: str  # of work/problems.py, or a public program
    kind: Kind
    size: int  # its fixed size
    blocks_a_worker: int = 0  # of a Python job; with none, it is an MPI program
    begins: float = 0.0  # as parts of the run
    lasts: float = 1.0
    ranks_a_worker: int = 1  # of a program on a cluster; under `mpiexec` it has one


def spare(problem: str, size: int, **when: float) -> Entry:
    return Entry(problem, "spare ranks", size, blocks_a_worker=3, **when)


def spare_program(problem: str, size: int) -> Entry:
    return Entry(problem, "spare ranks", size, ranks_a_worker=3)


# The jobs of a lane follow each other, and so take the same cores under `mpiexec`.
Lane = list[Entry]

MIXES: dict[str, list[Lane]] = {
    # Fixed arithmetic.
    "solvers": [
        [spare("tokamak", 8)],
        [spare_program("shield", 6)],
        [Entry("thruster", "one a core", 6)],
        [Entry("droplet", "one a core", 4)],
        [Entry("groundwater", "tight", 3, blocks_a_worker=1)],
        [spare("oilfield", 3, lasts=0.45), spare("aquifer", 3, begins=0.55, lasts=0.45)],
        [Entry("wildfire", "one a core", 2)],
    ],
    # Work by the processor's clock, for tuning.
    "clocked": [
        [spare_program("swing", 9)],
        [spare("hotspot", 6)],
        [Entry("tide", "one a core", 5)],
        [Entry("chatter", "tight", 4)],
        [Entry("ripple", "one a core", 3)],
        [spare("steady", 3, lasts=0.45), spare("ripple", 3, begins=0.55, lasts=0.45)],
        [Entry("steady", "one a core", 2)],
    ],
    # Nothing may be tuned on this one. Run it under Ebbtide only to judge a finished policy.
    "held-out": [
        [spare("dosimetry", 10)],
        [spare_program("burner", 5)],
        [Entry("aquifer", "one a core", 6)],
        [Entry("espresso", "tight", 4)],
        [spare("pendulums", 2, lasts=0.4), spare("thruster", 2, begins=0.5, lasts=0.5)],
        [Entry("shield", "one a core", 3, begins=0.2, lasts=0.8)],
        [Entry("seismic", "tight", 2, blocks_a_worker=1)],
    ],
    # Shows on two cores that the benchmark works.
    "smallest": [[spare("steady", 1)], [spare_program("swing", 1)]],
}
# Without `shield` and `wildfire`, so that 32 cores have room for the machines that replace reclaimed ones.
MIXES["fewer-solvers"] = [lane for lane in MIXES["solvers"] if lane[0].problem not in ("shield", "wildfire")]


def cores_of(mix: list[Lane]) -> int:
    return sum(map(width_of, mix))


def width_of(lane: Lane) -> int:
    return max(entry.size for entry in lane)
