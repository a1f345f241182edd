"""What a job's performance model tells its policy. All times are policy seconds."""

from msgspec import Struct


class Curve(Struct, frozen=True, array_like=True):
    """The busiest worker's predicted part of the parallel work, by size: two little-endian arrays of one length."""

    sizes: bytes = b""  # uint16, rising
    shares: bytes = b""  # float32


class Load(Struct, frozen=True):
    """All of a job's estimates, so a report that is lost or repeated does no harm. Totals run from its start.

    An iteration takes `serial_s + overhead_s + work_s * share`, and at fixed size it would take
    `serial_s + credit_s + work_s * fixed_share`.
    """

    iterations: int = 0  # observed so far
    size: int = 0  # the workers that ran the newest one
    baseline_s: float = 0.0  # total: the baseline, which is what the job so far would have taken under `mpiexec`
    doubt_s: float = 0.0  # by how much `baseline_s` may be too high
    reference_s: float | None = None  # the whole job's fixed-size time, if its owner has given that
    wall_s: float = 0.0  # total: what the iterations did take
    lost_s: float = 0.0  # total: the part of `wall_s` that is Ebbtide's overhead, pauses included
    setup_s: float = 0.0  # total: the part of `baseline_s` that is loading, setup and the result
    busy_s: float = 0.0  # total: the mean worker's time in user code, so busy_s / wall_s is the classic load
    used_s: float = 0.0  # total: core-seconds that other jobs could not have had
    core_wait_s: float = 0.0  # total: the part of `wall_s` that was lost in waiting for the core scheduler
    # All below rests on samples: iterations that no handoff, checkpoint or stall disturbed, short ones in batches.
    samples: int = 0  # total
    settled: int = 0  # how many of them ran at this size, since it was taken
    iteration_s: float = 0.0  # an iteration's wall time lately, with its wait for cores
    work_s: float = 0.0  # the parallel work of one, over the last few
    serial_s: float = 0.0  # phases that one block has to itself
    overhead_s: float = 0.0  # wall time that the busiest workers do not account for: communication, mostly
    credit_s: float = 0.0  # what an ideal MPI would spend on messages, at fixed size
    share: float = 0.0  # the busiest worker's part of `work_s`, measured at this size
    fixed_share: float = 0.0  # the same at the fixed size
    curve: Curve = Curve()  # empty until there is something to go by
    miss: float = 1.0  # measured shares over the curve's, lately
    pause_s: float = 0.0  # what a resize is expected to cost
    state_bytes: int = 0
    overhead_bytes: int = 0  # the ranks' interpreters and libraries, which move with them but are not computed on
    turn_s: float = 0.0  # how long a worker computes between two waits for others, on average; 0 if not known
    sent_bytes: float = 0.0  # in an iteration, between workers
    worker_bytes: int = 0  # the memory that the largest worker takes; 0 if not known
    probes_s: dict[str, float] = {}  # what a fixed computation takes on each of its machines, where that is known
    calibrating: bool = False  # it has had too few samples for its kind to be judged
    slow_machines: list[str] = []  # those that the job would like to leave

    @property
    def whole_bytes(self) -> int:
        """Of all the ranks' memory."""
        return self.state_bytes + self.overhead_bytes
