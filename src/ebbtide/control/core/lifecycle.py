"""A job's lifecycle: its states, the events that change them, and the one table of legal transitions.

A job runs as a series of **attempts**. An attempt begins when the job is granted tasks (its worker and coordinator
processes), and starts from the job's newest checkpoint. It ends when all the tasks are taken away. Attempts are
numbered, and whatever an earlier attempt still sends or stores is ignored. The stored field for the number is `term`.

    state         has tasks   meaning
    queued        no          waits for machines, after being submitted or resumed
    starting      yes         its tasks load the code and the state; no iteration has begun
    running       yes         iterates, also while it is being resized
    recovering    either      an attempt broke; the job waits for machines, and then starts the next attempt
    suspending    either      saves before it is suspended or cancelled; with no tasks, waits to restore a fast copy
    suspended     no          waits for its owner to resume it
    completed     no          its final checkpoint is recorded
    failed        no          its own code failed, or its attempts kept crashing
    cancelled     no          its owner cancelled it

The usual paths are these:

               GRANT             ITERATE            COMPLETE
    queued ------------> starting ------> running ------------> completed
       ^                                  |  ^  |
       | RESUME                 ROLL_BACK |  |  | STOP
       |                                  v  |  v             CANCEL
       |                          recovering-+  suspending ------------> cancelled
       |                             ITERATE    |
    suspended <---------------------------------+
                            SUSPEND

A failed or cancelled job keeps its checkpoints, and can be resumed like a suspended one. A completed job never runs
again, since a second run could fail or give another result.

This file says only which transitions exist. `job_events` decides when an event has happened, and makes the changes
that go with it. `Job.move` is the only code that changes a job's state, and it looks every change up here.
"""

from enum import Enum, auto

from ebbtide.protocol.api import JobState


class Event(Enum):
    """What can change a job's state."""

    # These leave the attempt number as it is.
    GRANT = auto()  # the allocator has granted tasks to a job that had none
    ITERATE = auto()  # the attempt's first iteration has begun
    STOP = auto()  # a job is to save and stop: on request, at a limit, or for a shutdown
    CONTINUE = auto()  # the stop is called off, and the attempt has iterated
    CONTINUE_STARTING = auto()  # the stop is called off before the attempt's first iteration
    CONTINUE_RECOVERING = auto()  # the stop is called off between two attempts
    RESUME = auto()  # the owner resumes a suspended job, whose attempt number was raised when it was suspended

    # These take all tasks away and raise the attempt number, in one atomic write.
    ROLL_BACK = auto()  # the attempt has broken, and the next one will start from the newest checkpoint
    SUSPEND = auto()  # a job that is being stopped has saved, has nothing to save, or has run out of time to save
    REOPEN = auto()  # the owner resumes a job that has ended

    # These take all tasks away and end the job, in one atomic write.
    COMPLETE = auto()  # the final checkpoint is recorded
    EXIT = auto()  # the same, for a program whose exit status is not 0
    FAIL = auto()  # the runtime reports an error in the job's code, or the back-off rules give up on the job
    CANCEL = auto()  # as SUSPEND, for a stop whose cause is a cancellation


TRANSITIONS: dict[JobState, dict[Event, JobState]] = {
    "queued": {
        Event.GRANT: "starting",
        Event.COMPLETE: "completed",  # its last attempt had finished, and was stopped while the store was down
        Event.EXIT: "failed",
        Event.SUSPEND: "suspended",
        Event.CANCEL: "cancelled",
    },
    "starting": {
        Event.ITERATE: "running",
        Event.STOP: "suspending",
        Event.ROLL_BACK: "recovering",
        Event.COMPLETE: "completed",  # the whole attempt ran while no controller was listening
        Event.EXIT: "failed",
        Event.FAIL: "failed",
    },
    "running": {
        Event.STOP: "suspending",
        Event.ROLL_BACK: "recovering",
        Event.COMPLETE: "completed",
        Event.EXIT: "failed",
        Event.FAIL: "failed",
    },
    "recovering": {
        Event.GRANT: "recovering",
        Event.ITERATE: "running",
        Event.STOP: "suspending",
        Event.ROLL_BACK: "recovering",
        Event.SUSPEND: "suspended",
        Event.COMPLETE: "completed",
        Event.EXIT: "failed",
        Event.FAIL: "failed",
        Event.CANCEL: "cancelled",
    },
    "suspending": {
        Event.GRANT: "suspending",
        Event.ITERATE: "suspending",
        Event.CONTINUE: "running",
        Event.CONTINUE_STARTING: "starting",
        Event.CONTINUE_RECOVERING: "recovering",
        Event.ROLL_BACK: "suspending",  # only so that the next attempt saves the job's fast copy
        Event.SUSPEND: "suspended",  # also when its attempt breaks, and it has no such copy
        Event.COMPLETE: "completed",
        Event.EXIT: "failed",
        Event.FAIL: "failed",
        Event.CANCEL: "cancelled",
    },
    "suspended": {
        Event.RESUME: "queued",
        Event.CANCEL: "cancelled",
    },
    "completed": {},
    "failed": {Event.REOPEN: "queued"},
    "cancelled": {Event.REOPEN: "queued"},
}


class TransitionError(Exception):
    """The controller tried a transition that the table does not have. That is a bug in the controller."""


def next_state(state: JobState, event: Event) -> JobState:
    if event not in TRANSITIONS[state]:
        raise TransitionError(f"{event.name} cannot happen to a job that is {state}")
    return TRANSITIONS[state][event]
