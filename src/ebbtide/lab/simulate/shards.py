"""Divides the jobs of a simulation among processes. Jobs meet only in `Cores`, so that cannot change a result."""

import multiprocessing
import traceback
from collections.abc import Mapping, Sequence
from multiprocessing.connection import Connection

import msgspec
import numpy as np
from msgspec import Struct

from ebbtide.autoscale.policy import Recommendation
from ebbtide.autoscale.registry import make_policy
from ebbtide.lab.simulate.job import Charges, VirtualJob
from ebbtide.lab.workload.format import Workload
from ebbtide.lab.workload.report import Resize

REFRESH_S = 10.0  # a job that wants nothing new is heard this often, for its slack


class Assign(Struct, tag=True, array_like=True):
    """Starts a job on these workers, or resizes it to them."""

    job: int
    attempt: int
    workers: dict[int, str]
    numbers: dict[str, int]  # of those machines, in `Cores`
    new_coordinator: bool


class Claim(Struct, tag=True, array_like=True):
    """Sets the cores that a job is guaranteed."""

    job: int
    cores: float | None


class Crash(Struct, tag=True, array_like=True):
    """Ends a job's current attempt."""

    job: int


class Slow(Struct, tag=True, array_like=True):
    """Changes how slowly a machine computes."""

    machine: str
    factor: float


class ResetPolicies(Struct, tag=True, array_like=True):
    """The controller was replaced, and its policies with it."""


Order = Assign | Claim | Crash | Slow | ResetPolicies


class Tick(Struct, array_like=True):
    """Asks a shard to apply orders, and to advance its jobs up to a time."""

    until: float
    boot_s: float | None  # None while no controller decides
    orders: list[Order]
    ended: bytes  # what `Cores.run` returned, after those orders


class Ending(Struct, array_like=True):
    """The figures of a job that has finished."""

    started_s: float
    finished_s: float
    rollbacks: int
    resizes: list[Resize]
    used_s: float


class JobUpdate(Struct, array_like=True):
    """What the controller learns of one job. It is sent only when something has changed, or every `REFRESH_S`."""

    job: int
    changing: bool
    recommendation: Recommendation | None = None
    ending: Ending | None = None


class Answer(Struct, array_like=True):
    """A shard's reply to a `Tick`."""

    updates: list[JobUpdate]
    iterations: dict[int, bytes]  # by job, for `Cores.push`


class _Tracked(Struct):
    job: VirtualJob
    asked: int
    claim: float | None = None
    has_run: bool = True  # since its policy last decided
    told: tuple[object, ...] = ()
    told_at: float = 0.0


class Shard:
    """The jobs of one process. Each `tick` applies orders, asks the policies, and schedules more iterations."""

    def __init__(self, workload: Workload, policy: str, options: Mapping[str, float], charges: Charges) -> None:
        self._workload, self._policy, self._options, self._charges = workload, policy, options, charges
        self._jobs: dict[int, _Tracked] = {}
        self._ended: set[int] = set()
        self._slow: dict[str, float] = {}

    def tick(self, tick: Tick) -> Answer:
        for order in tick.orders:
            self._apply_order(order)
        for number, began_s, ended_s in np.frombuffer(tick.ended).reshape(-1, 3).tolist():
            if tracked := self._jobs.get(int(number)):
                tracked.job.ended(began_s, ended_s, shared=tracked.claim is not None)
                tracked.has_run = True
        answer = Answer([], {})
        for index, tracked in list(self._jobs.items()):
            job = tracked.job
            if job.started_s is not None and job.finished_s is not None:
                ending = Ending(job.started_s, job.finished_s, job.rollbacks, job.resizes, job.used_s)
                answer.updates.append(JobUpdate(index, False, ending=ending))
                del self._jobs[index]
                self._ended.add(index)
                continue
            recommendation, told = None, (job.changing, *tracked.told[1:])
            if tick.boot_s is not None and tracked.has_run:
                recommendation = job.decide(tick.until, tracked.asked, tick.boot_s, tracked.claim)
                tracked.asked, tracked.has_run = recommendation.size, False
                told = (
                    job.changing,
                    recommendation.size,
                    recommendation.sharing and recommendation.sharing.claim,
                    recommendation.avoid,
                    recommendation.sharing and recommendation.sharing.may_lodge,
                    recommendation.sharing and recommendation.sharing.is_undemanding,
                    recommendation.sharing and recommendation.sharing.needs_home,
                )
            waiting = tracked.asked > job.size
            if told != tracked.told or (recommendation and (waiting or tick.until - tracked.told_at >= REFRESH_S)):
                tracked.told, tracked.told_at = told, tick.until
                answer.updates.append(JobUpdate(index, job.changing, recommendation))
            if iterations := job.schedule_iterations(tick.until):
                answer.iterations[index] = iterations
        return answer

    def _apply_order(self, order: Order) -> None:
        match order:
            case Assign(index) | Claim(index) | Crash(index) if index in self._ended:
                pass  # the order was sent before its end was known
            case Assign(index, attempt, workers, numbers, new_coordinator):
                if index not in self._jobs:
                    spec, policy = self._workload.jobs[index], make_policy(self._policy, self._options)
                    job = VirtualJob(spec, self._workload.seed, policy, self._charges, index)
                    self._jobs[index] = _Tracked(job, spec.workers)
                    for machine, factor in self._slow.items():
                        job.slow(machine, factor)
                self._jobs[index].job.assign(attempt, workers, numbers, new_coordinator)
                self._jobs[index].told = ()
            case Claim(index, cores):
                self._jobs[index].claim = cores
            case Crash(index):
                self._jobs[index].job.crash()
            case Slow(machine, factor):
                self._slow[machine] = factor
                for tracked in self._jobs.values():
                    tracked.job.slow(machine, factor)
            case ResetPolicies():
                for tracked in self._jobs.values():
                    tracked.job.reset_policy()
                    tracked.told = ()


def _serve(shard: Shard, pipe: Connection, others: Sequence[Connection]) -> None:
    for other in others:
        other.close()  # or no shard would see the end of its pipe when the parent dies
    decode = msgspec.msgpack.Decoder(Tick).decode
    try:
        while True:
            tick = decode(pipe.recv_bytes())
            try:
                answer: Answer | str = shard.tick(tick)
            except Exception:
                answer = traceback.format_exc()
            pipe.send_bytes(msgspec.msgpack.encode(answer))
    except (EOFError, ConnectionError, KeyboardInterrupt):
        return


class Shards:
    """Sends each tick to the shards, and merges their answers. A single shard runs in this process."""

    def __init__(self, shard: Shard, count: int) -> None:
        self._local = shard
        self._local_answer = Answer([], {})
        self._awake: list[int] = []
        self._pipes: list[Connection] = []
        self._processes = []
        self._home: dict[int, int] = {}
        self._jobs_in = [0] * count
        self._decode = msgspec.msgpack.Decoder(Answer | str).decode
        context = multiprocessing.get_context("fork")
        for _ in range(count if count > 1 else 0):
            ours, theirs = context.Pipe()
            self._pipes.append(ours)
            self._processes.append(context.Process(target=_serve, args=(shard, theirs, self._pipes), daemon=True))
            self._processes[-1].start()
            theirs.close()

    def send(self, tick: Tick) -> None:
        """Sets the shards going. The caller works while they do, and then calls `receive`."""
        if not self._pipes:
            self._local_answer = self._local.tick(tick)
            return
        orders: list[list[Order]] = [[] for _ in self._pipes]
        for order in tick.orders:
            if isinstance(order, Slow | ResetPolicies):
                for theirs in orders:
                    theirs.append(order)
                continue
            if order.job not in self._home:
                self._home[order.job] = self._jobs_in.index(min(self._jobs_in))
                self._jobs_in[self._home[order.job]] += 1
            orders[self._home[order.job]].append(order)
        self._awake = [shard for shard, theirs in enumerate(orders) if theirs or self._jobs_in[shard]]
        for shard in self._awake:
            self._pipes[shard].send_bytes(msgspec.msgpack.encode(msgspec.structs.replace(tick, orders=orders[shard])))

    def receive(self) -> Answer:
        """To the last tick that was sent, in the order of the jobs."""
        updates, iterations = self._local_answer.updates, self._local_answer.iterations
        self._local_answer = Answer([], {})
        for shard in self._awake:
            answer = self._decode(self._pipes[shard].recv_bytes())
            if isinstance(answer, str):
                raise RuntimeError(f"a simulated job failed:\n{answer}")
            self._jobs_in[shard] -= sum(item.ending is not None for item in answer.updates)
            updates += answer.updates
            iterations |= answer.iterations
        return Answer(sorted(updates, key=lambda item: item.job), dict(sorted(iterations.items())))

    def close(self) -> None:
        for pipe in self._pipes:
            pipe.close()
        for process in self._processes:
            process.join()
