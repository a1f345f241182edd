"""Whose work a job holds, which decides what it may reach on the machines and on its owner's computer.

A job runs whatever it is given: its own files, another job's, an edit, or its standard input. So it runs without the
wall only if all of that came from operators, and it changes files outside its folders only if all came from its owner.
"""

from collections.abc import Callable

from msgspec import Struct

from ebbtide.control.core.records import JobRecord, SpecRecord
from ebbtide.protocol.api import Permission


class Provenance(Struct, frozen=True):
    """What a job's records say about who has had a hand in it, and who may take from it."""

    owner: str
    shared_with: dict[str, Permission]
    is_isolated: bool  # its next attempt runs within the wall
    has_others_work: bool  # somebody other than its owner has given it files, state or input


def provenance(
    submitted: SpecRecord, record: JobRecord, is_operator: Callable[[str], bool], has_users: bool
) -> Provenance:
    is_operators = submitted.by_operator is not False and is_operator(submitted.owner)
    has_others_work = record.has_others_work
    if has_others_work is None:  # up to 0.6.0 nobody recorded who had given these
        has_others_work = has_users and bool(record.edits or submitted.from_job or submitted.files_from)
    return Provenance(submitted.owner, record.shared_with, record.has_users_work or not is_operators, has_others_work)


def note_work_of(giver: str, is_users: bool, owner: str, record: JobRecord) -> None:
    """Notes that the job has been given something. `is_users` says that it came from no operator."""
    record.has_users_work |= is_users
    if giver != owner:
        record.has_others_work = True


def inherit(source: Provenance, owner: str, record: JobRecord) -> None:
    """Notes that the job starts from the state or the files of another."""
    note_work_of(source.owner, source.is_isolated, owner, record)
    if source.has_others_work:
        record.has_others_work = True
