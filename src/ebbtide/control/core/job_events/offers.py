"""Looks for a checkpoint before it is recorded, in a store that is a copy of another folder.

A host that had that folder mounted goes on writing there, and sees the same mark in it.
"""

from ebbtide.control.core.job import Job
from ebbtide.control.core.job_events import recovery, reports
from ebbtide.control.core.store_requests import FindOffer, Outcome
from ebbtide.job.spec import CheckpointRef
from ebbtide.protocol.control import Broken

PATIENCE_S = 75.0  # NFS may go on showing a folder as it was for a minute
_ELSEWHERE = "what it saves is not in the controller's `stores.checkpoints`; mount that folder again on its hosts"


def is_unconfirmed(job: Job, now: float, offer: CheckpointRef) -> bool:
    """Whether the offer must wait for a later report, while the store is asked about it."""
    found = job.attempt.found_offer
    if offer == found or not (job.context.store.has_twin and reports.is_own(job, offer) and job.work.is_news(offer)):
        return False
    if not job.attempt.is_offer_sought:
        job.attempt.is_offer_sought = True
        job.outbox.request(FindOffer(job.full_id, offer, job.work.resume_point))
    if found:  # or a job that saves as often as it reports would save nothing
        reports.record_checkpoint(job, now, found, runs_on=True)
    return True


def sought(job: Job, now: float, request: FindOffer, outcome: Outcome) -> None:
    attempt, ref = job.attempt, request.ref
    if ref.term != job.record.term:
        return
    attempt.is_offer_sought = False
    attempt.offer_missing_since = (attempt.offer_missing_since or now) if outcome is None else None
    if outcome == ref:
        attempt.found_offer = ref
    elif now - (attempt.offer_missing_since or now) > PATIENCE_S:
        recovery.pass_over(job, job.tasks.by_number)
        attempt.saves_elsewhere = True
        attempt.mark_broken(Broken(_ELSEWHERE))
