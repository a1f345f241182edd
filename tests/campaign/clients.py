"""Clients that keep a cluster busy with jobs and handoffs, repeat their keys, and check all that they get back."""

import contextlib
import random
import secrets
import time
import traceback
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from threading import Event

import ebbtide
from ebbtide.base.history import History
from ebbtide.client import Client, ClientError, RefusedError
from ebbtide.client.errors import UnreachableError
from ebbtide.protocol.api import JobStatus
from tests.campaign import jobs as campaign_jobs
from tests.campaign.compare import differences

JOBS = Path(campaign_jobs.__file__)
BLOCKS = 24
BLOCK_S = 0.02  # so an iteration takes 0.06 to 0.24 s
SIZES = range(2, 9)
HEAL_S = 240.0  # for the jobs to end, once no more are submitted
EMPTY_S = 130.0  # and then for the machines to go


@dataclass(frozen=True)
class JobPlan:
    """The arguments with which a job is submitted, and from which its reference answer is computed."""

    kind: type[ebbtide.Job]
    params: dict[str, object]
    workers: int
    policy: str
    key: str
    options: dict[str, object] = field(default_factory=dict)  # further arguments of `Client.submit`

    def submit(self, client: Client, block_s: float = BLOCK_S, **more: object) -> str:
        target, params = f"{JOBS}:{self.kind.__name__}", {**self.params, "block_s": block_s, **more}
        sizes = {"workers": self.workers, "min_workers": 1, "max_workers": max(12, self.workers)}
        return client.submit(target, params, policy=self.policy, submission_id=self.key, **sizes | self.options).id

    def reference(self, max_iterations: int | None = None):
        if max_iterations is None:
            return ebbtide.run(self.kind, **self.params, block_s=0)
        return ebbtide.run_for(max_iterations, self.kind, **self.params, block_s=0)

    differences = staticmethod(differences)


DrawPlan = Callable[[random.Random, int], JobPlan]


def churn(
    iterations: int, workers: int = 4, words: int = 64, seed: int = 0, policy: str = "fixed", state_only: bool = False
) -> JobPlan:
    params = {"blocks": BLOCKS, "iterations": iterations, "words": words, "seed": seed, "state_only": state_only}
    return JobPlan(campaign_jobs.Churn, params, workers, policy, secrets.token_hex(8))


def draw_plan(draw: random.Random, iterations: int) -> JobPlan:
    workers, policy = draw.choice(SIZES), draw.choice(["adaptive", "balanced", "fixed"])
    iterations = draw.randint(iterations // 2, iterations)
    if draw.random() < 0.6:
        # The larger sizes use the bulk channel in a handoff, and the largest is stored by the workers themselves.
        words = draw.choices([64, 16_000, 100_000], [6, 3, 1])[0]
        return churn(iterations, workers, words, draw.getrandbits(32), policy, state_only=draw.random() < 0.3)
    example, params = draw.choice(
        [
            ("heat:Heat", {"size": 48, "iterations": iterations}),
            ("cg:ConjugateGradients", {"size": 48, "inner": 1, "iterations": iterations}),
            ("relax:Relax", {"size": 48, "moves": iterations // 2, "sweeps": 1}),
            ("integrate:Integrate", {"cases": 48, "iterations": iterations, "frequency": 2.0, "swing": 4.0}),
        ]
    )
    params = {"example": example, "params": {**params, "blocks": BLOCKS}}
    return JobPlan(campaign_jobs.Paced, params, workers, policy, secrets.token_hex(8))


class Clients:
    """Keeps `lanes` jobs running, from its creation until `finish`. Whatever was wrong is then in `problems`."""

    extra_lanes: tuple[DrawPlan, ...] = ()  # each keeps one more job running, of its own kind

    def __init__(
        self,
        client: Client,
        history: History,
        seed: int,
        lanes: int,
        iterations: int = 200,
        draw_next: DrawPlan = draw_plan,
    ) -> None:
        self.problems: list[str] = []
        self.tried: Counter[str] = Counter()  # how many replies of each kind were judged
        self.completed: dict[str, tuple[JobPlan, object]] = {}
        self._client, self._history, self._seed, self._iterations = client, history, seed, iterations
        self._closing = Event()
        self._deadline = float("inf")
        self._unpinned: set[str] = set()  # the keys of requests whose pins must never hold again
        self._cancelled: set[str] = set()  # the jobs that this load has asked to cancel
        draws = [draw_next] * lanes + [*self.extra_lanes]
        self._threads = ThreadPoolExecutor(2 * len(draws))
        self._lanes = [self._threads.submit(self._lane, *lane) for lane in enumerate(draws)]

    def close(self) -> None:
        self._deadline = 0.0
        self._closing.set()
        self._threads.shutdown()

    def finish(self) -> None:
        """Call it once every fault is healed. It demands progress, and that nothing confirmed has been lost since."""
        self._deadline = time.monotonic() + HEAL_S
        self._closing.set()
        for lane in self._lanes:
            lane.result()
        self._deadline = time.monotonic() + EMPTY_S
        with self._reporting("the last look"):
            self._final_checks()
            spare = self._retry(self._client.pool).spare_machines
            while len(machines := self._retry(self._client.machines)) > spare and time.monotonic() < self._deadline:
                time.sleep(0.5)
            if len(machines) > spare:
                self.problems.append(f"machines are still held: {[(one.id, one.state) for one in machines]}")

    def _final_checks(self) -> None:
        self._verify_again(self.completed)

    def _verify_again(self, jobs: Iterable[str]) -> None:
        list(self._threads.map(lambda job: self._verify(job, *self.completed[job]), jobs))

    def _lane(self, number: int, draw_next: DrawPlan) -> None:
        count = 0
        while not self._closing.is_set():
            draw = random.Random(f"{self._seed}/job/{number}/{(count := count + 1)}")
            plan = draw_next(draw, self._iterations)
            with self._reporting(f"the job with the key {plan.key}"):
                self._run(plan, draw)

    def _run(self, plan: JobPlan, draw: random.Random) -> None:
        job, expected = self._submit(plan), plan.reference()
        self._history.note("expected", job=job, digest=expected.digest, program=not isinstance(plan, JobPlan))
        if status := self._follow(job, plan, expected, draw):
            self._conclude(status, plan, expected, draw)

    def _submit(self, plan: JobPlan) -> str:
        job, again = self._twice(lambda: plan.submit(self._client))
        if job != again:
            self.problems.append(f"one key made the jobs {job} and {again}")
        return job

    def _follow(self, job: str, plan: JobPlan, expected, draw: random.Random) -> JobStatus | None:
        """Sends random requests until the job completes or fails. Returns None if it gave up before that."""
        client, asked = self._client, {}
        while (status := self._retry(client.job, job, draw.uniform(0.1, 0.8))).state not in ("completed", "failed"):
            if time.monotonic() > self._deadline:
                self.problems.append(f"job {job} is stuck: {status.state} at {status.iteration}: {status.reason}")
                return None
            if (
                asked
                and status.pinned not in (None, asked[next(reversed(asked))])
                and not self._fell_back(status, asked)
            ):
                self.problems.append(f"job {job} is pinned at {status.pinned}, which is not the last size asked for")
            if status.state == "cancelled" and job not in self._cancelled:
                self.problems.append(f"job {job} was cancelled unasked: {status.reason}")
                return None
            if not self._on_status(status, plan, expected, draw):
                return None
            if status.state in ("suspended", "cancelled"):
                self._unless_ended(lambda job: client.resume(job, max_time_s=0), job)
            elif status.state == "running" and not self._closing.is_set():
                self._send_request(job, status.workers, asked, draw)
        return status

    def _fell_back(self, status: JobStatus, asked: dict[str, int]) -> bool:
        """Whether the last request was refused, as by a cancellation, and the pin is that of the last granted one."""
        states = {key: self._retry(self._client.wait_scaled, status.id, key, 0.0).state for key in asked}
        granted = [asked[key] for key, state in states.items() if state == "granted" and key not in self._unpinned]
        return states[next(reversed(asked))] == "refused" and granted[-1:] == [status.pinned]

    def _unpin(self, job: str, asked: dict[str, int]) -> None:
        self._unless_ended(self._client.unpin, job)
        self._unpinned.update(asked)

    def _on_status(self, status: JobStatus, plan: JobPlan, expected, draw: random.Random) -> bool:
        """Called with each status of a job that can still go on. Returns whether to keep following the job."""
        return True

    def _conclude(self, status: JobStatus, plan: JobPlan, expected, draw: random.Random) -> None:
        if status.state != "completed":
            self.problems.append(f"job {status.id} {status.state}: {status.error}")
            return
        self._verify(status.id, plan, expected)
        self.completed[status.id] = plan, expected

    def _send_request(self, job: str, size: int, asked: dict[str, int], draw: random.Random) -> None:
        client, chance = self._client, draw.random()
        if chance < 0.01:
            self._unless_ended(client.suspend, job)
        elif chance < 0.015:
            self._cancel(job)
        elif chance < 0.06:
            self._unpin(job, asked)
        elif chance < 0.2 and asked:
            key = draw.choice(list(asked))  # an old request, whose repetition must change nothing
            self._retry(lambda: client.scale(job, asked[key], key=key))
        else:
            key = secrets.token_hex(8)
            asked[key] = draw.choice([other for other in SIZES if other != size])
            if self._twice(lambda: client.scale(job, asked[key], key=key))[0].state == "refused":
                del asked[key]
            else:
                self._retry(client.wait_scaled, job, key, draw.choice([0.0, 1.0, 3.0]))

    def _cancel(self, job: str) -> None:
        self._cancelled.add(job)
        self._retry(self._client.cancel, job)

    def _verify(self, job: str, plan: JobPlan, expected) -> None:
        self._record_check("read a completed job", job, self._retry(plan.differences, self._client, job, expected))
        if self._retry(plan.submit, self._client) != job or self._retry(self._client.job, job).state != "completed":
            self.problems.append(f"repeating the submission of job {job} made a new one")

    def _record_check(self, what: str, job: str, wrong: list[str]) -> None:
        """Records the verdict on one reply. `wrong` names each part of it that is not as promised."""
        self.tried[what] += 1
        self._history.note("judged", what=what, job=job, wrong=wrong)
        if wrong:
            self.problems.append(f"job {job}, when a client {what}: wrong {', '.join(wrong)}")

    def _twice(self, call: Callable):
        """Makes the call twice at once, as when a caller retries a request that is still under way."""
        other = self._threads.submit(self._retry, call)
        return self._retry(call), other.result()

    def _unless_ended(self, call: Callable, job: str) -> None:
        try:
            self._retry(call, job)
        except RefusedError as error:
            if "has ended" not in str(error):
                raise

    def _retry(self, call: Callable, *arguments: object):
        while True:
            try:
                return call(*arguments)
            except UnreachableError as error:
                if time.monotonic() > self._deadline:
                    raise
                self._history.note("retry", cause=str(error))
                time.sleep(0.2)

    @contextlib.contextmanager
    def _reporting(self, subject: str):
        try:
            yield
        except ClientError as error:
            self.problems.append(f"{subject}: {error!r}")
        except Exception:
            self.problems.append(f"{subject}: {traceback.format_exc()}")
