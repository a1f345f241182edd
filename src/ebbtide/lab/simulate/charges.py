"""The simulator's constants. journal/simulating-measured-load.md says where each comes from."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from ebbtide.lab.workload.synthetic import EXCHANGES
from ebbtide.protocol.control import SAVE_EVERY_S


@dataclass(frozen=True)
class Charges:
    """What the runtime, the machines and its neighbours cost a job."""

    # Machines.
    speed_spread: float = 0.0  # the fastest machine is at most this much faster than the slowest
    least_idle: float = 0.05  # of a machine's shared cores stays idle, however many jobs want them
    # If others keep the shared cores busy, computing takes longer by the first figure, and parallel work by the second
    # for each doubling of its ranks beyond its fixed size. It also loses the third at each wait, as its ranks queue.
    crowding: float = 0.04
    crowding_by_ranks: float = 0.05
    shared_wait_s: float = 0.005
    round_trip_s: float = 0.0001  # between machines. A job that is on several loses half of it at each wait.
    # Iterations.
    exchanges: Mapping[str, int] = field(default_factory=EXCHANGES.copy)  # in an iteration, by the kind of job
    waits: Mapping[str, float] = field(default_factory=dict)  # in an iteration, by the name of a job that was measured
    iteration_s: float = 0.0031  # of each worker's core in an iteration, with the next two
    block_s: float = 0.00012  # for each of its ranks
    exchange_s: float = 0.00005  # for each exchange of each of those ranks
    worker_s: float = 0.0001  # of an iteration's latency, for each worker
    # The estimate of the fixed-size time.
    baseline_error: float = 0.0  # the deviation of its logarithm, drawn once for each job
    baseline_doubt: float = 0.01  # the part of the estimate that the job reports as doubtful
    # Starts, moves and saves.
    rank_bytes: int = 13 << 20  # of each rank's image, beside its state
    start_s: float = 0.4  # from the grant to the first iteration, plus the next for each of a worker's ranks
    start_rank_s: float = 0.06
    pause_s: float = 0.03  # of a handoff, plus the next two for one worker's ranks
    move_rank_s: float = 0.04
    move_bytes_per_s: float = 1e9
    checkpoint_s: float = 0.02  # plus the next for each of a worker's ranks, and their state at the rate after that
    copy_rank_s: float = 0.015
    copy_bytes_per_s: float = 2e9
    restore_bytes_per_s: float = 5e8  # of a worker's images, which a start after a crash takes besides
    store_bytes_per_s: float = 3e8  # at which a job's state is saved
    save_every_s: float = SAVE_EVERY_S
