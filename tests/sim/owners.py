"""What a job's owner may do with its saved work. Each story leaves the job able to end with the right answer."""

from ebbtide.protocol.api import ENDED, LimitsChange, Resume
from ebbtide.store.blobs import BlobsError
from ebbtide.store.origin import copy_states
from ebbtide.store.redundancy import DamagedError

STORIES = {}
NO_LIMIT = Resume(max_time_s=0)


def story(tell):
    STORIES[tell.__name__] = tell
    return tell


@story
def cancel_and_resume(world, job, wait_s):
    """The longer waits let the job be archived first."""
    world.client.ask("cancel", job, then=lambda: world.client.later(wait_s, world.client.ask, "resume", job, NO_LIMIT))


@story
def shut_down_and_resume(world, job, wait_s):
    def resume_all():
        for name in world.client.jobs:
            _when(world, name, lambda _: True, lambda name=name: world.client.ask("resume", name, NO_LIMIT))

    world.client.ask("tear_down", then=lambda: world.client.later(wait_s, resume_all))


@story
def reach_a_limit(world, job, wait_s):
    client = world.client
    change = LimitsChange(max_time_s=1.0)
    client.ask("change_limits", job, change, then=lambda: client.later(wait_s, client.ask, "resume", job, NO_LIMIT))


@story
def mend_a_typo(world, job, wait_s):
    def mend():
        """An attempt that another story resumed may have met the typo already, and then the job fails once more."""
        world.typos.discard(job)
        if world.judge.jobs[job].record.state != "completed":
            world.client.ask("resume", job, NO_LIMIT, then=mend_once_ended)

    def mend_once_ended():
        _when(world, job, lambda record: record.state in ENDED, lambda: world.client.later(wait_s, mend))

    world.typos.add(job)
    world.judge.jobs[job].asked.add("typo")
    mend_once_ended()


@story
def start_another_from_it(world, job, wait_s):
    def follow():
        if (checkpoints := world.judge.jobs[job].record.checkpoints) and not world.client.jobs[job].program:
            ref = checkpoints[-1]
            try:
                world.client.submit_from(job, lambda new: copy_states(world.judge.blobs, ref, new, "1", ref.stopped))
            except (BlobsError, DamagedError):
                assert world.judge.jobs[job].damaged

    _when(world, job, lambda record: record.checkpoints or record.state in ENDED, follow)


def _when(world, job, holds, then):
    record = world.judge.jobs[job].record
    if record and holds(record):
        then()
    else:
        world.client.later(0.5, _when, world, job, holds, then)
