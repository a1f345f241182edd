"""The record `owner`, which says whose stores these are. Only `shell.ownership` changes it."""

from ebbtide.control.core.records import Record

OWNER = "owner"


class OwnerRecord(Record):
    """The deployment that the records belong to."""

    deployment: str = ""  # releases before 0.5.0 named none, here or in an archived job
    earlier: tuple[str, ...] = ()  # the names under which these records were kept before
    marked: bool = False  # the checkpoint store has been given the deployment's mark
    seen: tuple[float, int] = (0.0, 0)  # the time of that store's mark, and its `terms`, before jobs' last progress
    accepted_mark_at: float = 0.0  # when the mark was written with which the operator took that store as it was
    first_folder: str = ""  # tells the folder that a new deployment has marked from any copy of it
    terms: int = 0  # counts leaders and jobs' progress. The checkpoint store gets it later, so more shows a restore
