"""What `python -m ebbtide.agent SETTINGS.json` is told. The file holds the machine's credentials."""

from typing import Annotated

from msgspec import Meta, Struct

from ebbtide.cloud.provider import Enlistment
from ebbtide.protocol.control import ABANDONED_S

# Files in the agent's directory, by which it and its cloud signal to each other.
ENLISTED_FILE = "enlisted"  # the agent makes it once it is up, and will from then on power itself off if abandoned
PREEMPTED_FILE = "preempted"  # the cloud makes it to give notice

Seconds = Annotated[float, Meta(gt=0)]


class Timeouts(Struct, frozen=True, forbid_unknown_fields=True):
    """In real seconds."""

    abandoned_s: Seconds = ABANDONED_S  # with no controller heard and no live job served, before powering off
    unclaimed_s: Seconds = 100.0  # from launch, for a machine that no controller has ever accepted
    first_contact_s: Seconds = 15.0  # but at least this long from the agent's start, however slow the boot
    stopped_s: Seconds = 4.0  # a process that stays stopped for this long is ended
    linger_s: Seconds = 10.0  # a job's template outlives its last seat by this much, for a quick new term


class Settings(Struct, frozen=True, forbid_unknown_fields=True):
    machine: str  # the provider's id
    host: str  # seats listen here, and other machines dial it
    slots: Annotated[int, Meta(ge=1)]
    directory: str  # the machine's own scratch space
    enlistment: Enlistment
    memory_bytes: int | None = None  # for all slots together; by default, the host's
    # The CPUs that are this machine's alone. The agent and all that it starts are confined to them. None: shared CPUs.
    cpus: Annotated[list[int], Meta(min_length=1)] | None = None
    launched_at: float | None = None  # Unix time; by default, when the agent starts
    history: str | None = None  # by default, the folder that EBBTIDE_HISTORY names
    timeouts: Timeouts = Timeouts()
    seat_entry: str = "ebbtide.runtime.main:run"  # called with a Seat in each forked process
