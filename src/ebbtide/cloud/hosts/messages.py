"""What hosts, rosters and the provider say to each other.

They use JSON and ignore unknown fields, so that a host of another release can still be listed. They give durations and
never dates, so that no two clocks have to agree.
"""

import re
from typing import Annotated, Literal

from msgspec import Meta, Struct

from ebbtide.protocol.agent_settings import Bootstrap
from ebbtide.transport.identity import client_context

REPORT_EVERY_S = 2.0  # and at every change
SILENT_S = 5.0  # a host that has not reported for this long is not claimed
NAME_PATTERN = r"\A[a-z0-9][a-z0-9._-]{0,99}\Z"
MOST_SLOTS = 1024


class Invitation(Struct, frozen=True):
    """The contents of a cluster's join.json. One file serves every host."""

    addresses: Annotated[list[Annotated[str, Meta(pattern="^https?://")]], Meta(min_length=1)]  # of the rosters
    token: str  # the hosts' token, which can neither list nor claim a host
    ca_pem: str | None
    folders: dict[str, str]  # that every machine must see, by the setting that names each
    history: str | None = None
    format: Literal[1] = 1

    def __post_init__(self) -> None:
        try:
            if self.ca_pem:
                client_context(self.ca_pem)
        except OSError:
            raise ValueError("its certificate is damaged") from None


class Traits(Struct, frozen=True):
    """What a host has. It stays the same for as long as the host's service runs."""

    slots: Annotated[int, Meta(ge=1, le=MOST_SLOTS)]
    memory_bytes: int
    mode: str  # the best `snapshot.setup.Mode` that works there
    processor: str  # a short name for its class
    weighs_ranks: bool  # through control groups
    release: str
    link_version: int


class Machine(Struct, frozen=True):
    """A machine that a host runs, or ran."""

    id: str
    deployment: str
    token: str
    age_s: float
    enlisted: bool = False
    frozen: bool = False
    ended_ago_s: float | None = None
    why_ended: str = ""


class Report(Struct, frozen=True):
    """Host to roster: all that there is to know of the host."""

    name: Annotated[str, Meta(pattern=NAME_PATTERN)]
    incarnation: str  # drawn afresh each time that the host's service starts
    serial: int  # rises with each report of this incarnation
    traits: Traits
    address: str = ""
    offer: str | None = None  # the id of its next machine, if it can start one now
    machines: list[Machine] = []  # the latest few, of which only the last may still run
    leaving: bool = False
    obstacle: str = ""  # what an operator must mend before it can start a machine
    answers: int = 0  # the number of the last order on this link that it has dealt with

    @property
    def running(self) -> Machine | None:
        return next((machine for machine in self.machines if machine.ended_ago_s is None), None)


class Start(Struct, frozen=True, tag=True):
    """Claims a host. The host accepts only the id that it offers, so a late or repeated claim starts nothing."""

    machine: str
    deployment: str
    token: str
    bootstrap: Bootstrap


class End(Struct, frozen=True, tag=True):
    """Ends a machine, if it still runs and is this deployment's."""

    machine: str
    deployment: str


Order = Start | End


class Numbered(Struct, frozen=True, tag=True):
    """Roster to host: an order, which the host answers with a report."""

    number: int
    order: Order


class NameTaken(Struct, frozen=True, tag=True):
    """Roster to host: another host of this name is reporting."""


class Entry(Struct):
    """What a roster knows of one host."""

    report: Report
    silent_s: float  # since that report
    is_linked: bool

    @property
    def is_heard(self) -> bool:
        return self.is_linked and self.silent_s < SILENT_S


class Outline(Struct, frozen=True):
    """What a roster tells a host that is about to join."""

    release: str
    link_version: int
    mode: str = ""  # that of most slots of the other hosts, like the next; empty if there are none
    processor: str = ""


def host_name(text: str) -> str:
    """A host's name as it is stored. Like the DNS, it ignores case."""
    if not re.match(NAME_PATTERN, name := text.strip().lower()):
        raise ValueError(f"a host's name is up to 100 letters, digits, dots, hyphens or underscores, not {text!r:.120}")
    return name


def machine_id(host: str, suffix: str) -> str:
    return f"{host}-{suffix}"


def host_of(machine: str) -> str:
    return machine.rpartition("-")[0]
