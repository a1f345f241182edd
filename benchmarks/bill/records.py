"""What a run of the benchmark has measured. Seconds are real ones, and minutes are the cloud's."""

from msgspec import Struct


class JobRun(Struct):
    """One job on the cluster."""

    name: str
    kind: str
    size: int
    faults: list[str]  # how its answer differs from that under `mpiexec`, or why it has none
    queued_s: float  # until it had machines, which does not count towards its time
    start_s: float  # until its first iteration
    iterating_s: float
    end_s: float  # until it was seen to have completed
    estimate_s: float  # Ebbtide's, of its fixed-size time
    slowness: float  # of the machines that it used, on average
    machines: float  # that it was spread over, on average
    handoffs: int
    paused_s: float  # for those
    rollbacks: int

    @property
    def time_s(self) -> float:
        return self.start_s + self.iterating_s + self.end_s


class FleetRun(Struct):
    """A whole mix on the cluster."""

    machine_minutes: int
    held_s: float  # machine-seconds, and likewise the next two, which are parts of it
    booting_s: float
    empty_s: float  # up, with no worker
    launches: int
    held: list[int]  # machines, about once a second
    core_seconds: dict[str, float]  # see `usage.py`
    jobs: list[JobRun]
    money: float = 0.0  # in on-demand machine-minutes, if the cloud has a spot market
    reclaimed: int = 0


class Run(Struct):
    """All that the report needs."""

    cores_a_machine: int
    speed: float
    boot_s: float  # the mean, on the cloud's clock
    slowness: float  # the mean of all machines
    fleet: FleetRun
    mpiexec_s: dict[str, list[float]]  # each job's time in each reference run, on cores that were not slowed
    computing_s: dict[str, float]  # each job's core-seconds outside MPI's waits, in those runs
