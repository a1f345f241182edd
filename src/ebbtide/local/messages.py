"""What a caller asks of the process that conducts its job, and what it hears back."""

from msgspec import Struct

from ebbtide.base.continuing import LOCAL_JOB
from ebbtide.job.spec import CheckpointRef, JobSpec

JOB = LOCAL_JOB
REQUEST_FILE, STORE_FOLDER = "request", "store"  # in the run's folder
MOST_MESSAGE_BYTES = 1 << 16


class Disturbance(Struct, frozen=True):
    """Moves, checkpoints and rollbacks at random moments."""

    gap_s: float = 0.3  # on average, between two chances for one of them
    moves: bool = True
    rollbacks: bool = True  # each kills every worker, whatever it is doing, once there is a new checkpoint
    seed: int | None = None
    easing: float = 1.0  # once the job is well tried, each gap is so many times as long as the one before


class Request(Struct, frozen=True):
    spec: JobSpec  # its limits give the first number of workers, and the sizes that a disturbed job takes
    code: str  # the folder of the job's files, as they would be shipped; it is only read
    hosts: int = 1
    disturbance: Disturbance | None = None
    environment: dict[str, str] | None = None  # as in `LaunchSpec`; by default the caller's, less its credentials
    pause_every_s: float | None = None  # the ranks are stopped so often, to find the lines that show a time
    software: str | None = None  # a folder into which `agent/environments.py` has unpacked the job's environment


class Summary(Struct, tag=True):
    """How a run has gone so far."""

    saved: CheckpointRef | None = None  # the newest checkpoint; a final one if the job has reached its end
    error: str | None = None  # why it has not
    moves: int = 0  # resizes and rebalances
    checkpoints: int = 0  # before the job's end
    rollbacks: int = 0
    refusals: list[str] = []  # why a move or a checkpoint was put off, each cause once

    @property
    def is_well_tried(self) -> bool:
        return self.moves > 1 and self.rollbacks > 0

    @property
    def is_over(self) -> bool:
        return self.error is not None or (self.saved is not None and self.saved.final)
