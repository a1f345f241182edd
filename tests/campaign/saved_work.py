"""Clients that also do what the owner of a job does with its saved work: read it, start from it, and delete it."""

import random
import secrets
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import numpy as np

from ebbtide.client import RefusedError
from ebbtide.protocol.api import JobStatus
from tests.campaign.clients import BLOCKS, SIZES, Clients, DrawPlan, JobPlan
from tests.campaign.compare import differences_in_states, differences_so_far, published_from
from tests.campaign.jobs import ComputingChurn, Ported, SerialChurn
from tests.campaign.programs import ProgramOutcome, ProgramPlan, saved_by, wrong_so_far

VARIANTS = {"tidy": 3, "scratch": 5, "daemon": 2, "typo": 2, "rank": 2}
ARCHIVED_S = 10.0  # twice the time after which an ended job leaves for the archive
REQUIRED_ACTIONS = (  # a campaign in which one of these never happened has not tried it
    "read a running job",
    "read a stopped job",
    "read an unfinished program",
    "read a completed job",
    "read a job whose variables had been restored",
    "read a program that had been moved and restored",
    "read an archived job",
    "started from a job",
    "deleted a job",
    "listed the jobs",
)


def with_ported_jobs(others: DrawPlan, folder: Path, *, large: bool) -> DrawPlan:
    """Makes half of the jobs `Ported` jobs, whose inputs it writes to `folder`. Some get a limit on their time."""
    lengths = [6144, 8192] if large else [4, 4, 512, 512, 2048]  # words between two blocks in an `Alltoall`
    folder.mkdir()
    for length in lengths:
        field = np.random.default_rng(length).integers(1 << 63, size=(BLOCKS, BLOCKS * length), dtype=np.uint64)
        np.save(folder / f"{length}.npy", field)

    def draw_plan(draw: random.Random, iterations: int) -> JobPlan:
        plan = others(draw, iterations)
        if draw.random() < 0.5:
            params = {
                "field": str(folder / f"{draw.choice(lengths)}.npy"),
                "iterations": draw.randint(iterations // 8, iterations // (4 if large else 2)),
                "variant": draw.choices(list(VARIANTS), list(VARIANTS.values()))[0],
                "seed": draw.getrandbits(32),
            }
            plan = replace(plan, kind=Ported, params=params)
        return replace(plan, options={"max_time_s": draw.uniform(2.0, 15.0)}) if draw.random() < 0.3 else plan

    return draw_plan


class SavedWorkClients(Clients):
    """`Clients` that also read, continue and delete their jobs, and check every reply."""

    def __init__(self, *arguments: object) -> None:
        self.deleted: set[str] = set()
        self._kept: dict[str, float] = {}  # the completed jobs that no lane is using, and when each was first verified
        self._ended: set[str] = set()  # every job that has ended for good, and that no lane has begun to delete
        self._last_read: dict[str, ProgramOutcome] = {}
        super().__init__(*arguments)

    def _run(self, plan: JobPlan, draw: random.Random) -> None:
        if isinstance(plan, ProgramPlan):
            super()._run(plan, draw)
        else:
            self._run_to_end(self._submit(plan), plan, _without_typo(plan).reference(), draw)
        self._revisit(draw)

    def _run_to_end(self, job: str, plan: JobPlan, expected, draw: random.Random) -> None:
        self._history.note("expected", job=job, digest=expected.digest)
        if not (status := self._follow(job, plan, expected, draw)):
            return
        variant, error = plan.params.get("variant"), status.error or ""
        if variant == "typo" and "a typo in the result" in error:
            self._record_check(
                "ran a typo", job, [f"last checkpoint: {status.saved}"] * (status.saved != expected.iterations)
            )
            self._read_stopped(status, plan, expected, draw)
            self._ended.add(job)
            self._start_from(status, _without_typo(plan), draw, delete=draw.random() < 0.5)
        else:
            self._conclude(status, plan, expected, draw)

    def _on_status(self, status: JobStatus, plan: JobPlan, expected, draw: random.Random) -> bool:
        if status.saved is None:
            return True
        if status.state == "suspended":
            refusal = self._refusal(self._client.delete, status.id)
            wrong = [f"answer: {refusal}"] * (refusal != 409)
            self._record_check("tried to delete an unfinished job", status.id, wrong)
        if isinstance(plan, ProgramPlan):
            if status.state in ("suspended", "cancelled") or draw.random() < 0.25:
                self._read_program(status.id, expected)
        elif status.state in ("suspended", "cancelled"):
            self._read_stopped(status, plan, expected, draw)
            if status.state == "cancelled" and self._starts_another(0.4, draw):
                self._start_from(status, plan, draw, delete=(delete := draw.random() < 0.5))
                return not delete
        elif status.id not in self._cancelled and draw.random() < 0.02 and not self._closing.is_set():
            self._cancel(status.id)
        elif draw.random() < 0.25:
            wrong = self._retry(differences_so_far, self._client, status.id, expected, status.saved, draw)
            self._record_check("read a running job", status.id, wrong)
        return True

    def _conclude(self, status: JobStatus, plan: JobPlan, expected, draw: random.Random) -> None:
        super()._conclude(status, plan, expected, draw)
        if (job := status.id) not in self.completed:
            return
        if isinstance(plan, ProgramPlan):
            self.tried["read a program that had been moved and restored"] += bool(status.resizes and status.term > 1)
        elif _has_variables(plan):
            self.tried["read a job whose variables had been restored"] += status.term > 1
        self._ended.add(job)
        may_extend = isinstance(plan, JobPlan) and "iterations" in plan.params
        if may_extend and self._starts_another(0.3, draw):
            longer = replace(plan, params={**plan.params, "iterations": plan.params["iterations"] + 20})
            self._start_from(status, longer, draw, delete=draw.random() < 0.5)
        elif draw.random() < 0.15:
            self._delete(job)
        if job not in self.deleted:
            self._kept[job] = time.monotonic()

    def _starts_another(self, chance: float, draw: random.Random) -> bool:
        """On busy cores few jobs end while the faults last, so the first that does is always taken."""
        return (draw.random() < chance or not self.tried["started from a job"]) and not self._closing.is_set()

    def _read_program(self, job: str, expected: ProgramOutcome) -> None:
        found = self._retry(saved_by, self._client, job)
        earlier, self._last_read[job] = self._last_read.get(job, found), found
        self._record_check("read an unfinished program", job, wrong_so_far(found, earlier, expected))

    def _read_stopped(self, status: JobStatus, plan: JobPlan, expected, draw: random.Random) -> None:
        client, job = self._client, status.id
        states, blocks = _without_typo(plan).reference(status.saved).states, draw.sample(range(BLOCKS), 3)
        wrong = self._retry(differences_in_states, client, job, states, blocks)
        wrong += self._retry(differences_so_far, client, job, expected, status.saved, draw)
        if self._retry(client.job, job).term == status.term:  # a request to resume it that was slow may arrive late
            self._record_check("read a stopped job", job, wrong)

    def _start_from(self, source: JobStatus, plan: JobPlan, draw: random.Random, *, delete: bool) -> None:
        """Runs `plan` from the state of `source`, which is deleted at once if `delete` is set."""
        options = {"from_job": source.id, "variables": "new" if plan.params.get("variant") == "daemon" else None}
        plan = replace(plan, key=secrets.token_hex(8), workers=draw.choice(SIZES), options=options)
        job = self._submit(plan)
        if delete:
            self._delete(source.id)
        began = self._retry(self._client.job, job).origin.iteration
        self._record_check("started from a job", job, [f"first iteration: {began}"] * (began != source.saved))
        if _has_variables(plan):
            self._await_refusal(job)
        else:
            self._run_to_end(job, plan, published_from(_without_typo(plan).reference(), began), draw)

    def _await_refusal(self, job: str) -> None:
        """A job takes only states and files from another. If that one had more, it must fail before any step."""
        while not (status := self._retry(self._client.job, job, 1.0)).has_stopped and time.monotonic() < self._deadline:
            pass
        is_refused = status.state == "failed" and "kept more than its state" in status.error and status.saved is None
        self._record_check("started from a job with variables", job, [f"end: {status.reason}"] * (not is_refused))

    def _revisit(self, draw: random.Random) -> None:
        """Reads again a job that has had time to reach the archive, and perhaps deletes it."""
        old = [job for job, since in list(self._kept.items()) if time.monotonic() > since + ARCHIVED_S]
        if old and (since := self._kept.pop(job := draw.choice(old), None)):
            self._verify(job, *self.completed[job])
            self.tried["read an archived job"] += 1
            if draw.random() < 0.3:
                self._delete(job)
            else:
                self._kept[job] = since
        self._check_list()

    def _delete(self, job: str) -> None:
        self._ended.discard(job)
        # A call whose answer was lost may have deleted the job, and then the next call finds nothing.
        wrong = [] if (refusal := self._refusal(self._client.delete, job)) in (None, 404) else [f"answer: {refusal}"]
        self.deleted.add(job)
        self._record_check("deleted a job", job, wrong + self._still_answering(job))

    def _still_answering(self, job: str) -> list[str]:
        calls = (self._client.job, self._client.outputs, self._client.resume)
        return [f"answer to `{call.__name__}`" for call in calls if self._refusal(call, job) != 404]

    def _check_list(self) -> None:
        ended, deleted = set(self._ended), set(self.deleted)
        listed = [job.id for job in self._retry(self._client.jobs)]
        wrong = [f"absence of {job}" for job in (ended & self._ended).difference(listed)]
        wrong += [f"presence of {job}" for job in listed if job in deleted or listed.count(job) > 1]
        self._record_check("listed the jobs", "any", wrong)

    def _final_checks(self) -> None:
        self._verify_again(self.completed.keys() - self.deleted)
        for job in self.deleted:
            self._record_check("looked for a deleted job", job, self._still_answering(job))
        self._check_list()

    def _refusal(self, call: Callable, job: str) -> int | None:
        """The HTTP status with which the call is refused, if it is."""
        try:
            self._retry(call, job)
        except RefusedError as error:
            return error.status
        return None


def _has_variables(plan: JobPlan) -> bool:
    """Whether its answer depends on more than its states."""
    return plan.kind in (SerialChurn, ComputingChurn) or plan.params.get("variant") in ("scratch", "rank")


def _without_typo(plan: JobPlan) -> JobPlan:
    """The same job with no typo in its `result`."""
    return replace(plan, params={**plan.params, "variant": "tidy"}) if plan.params.get("variant") == "typo" else plan
