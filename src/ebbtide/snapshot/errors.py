"""The ways in which saving or restoring a rank can fail. Each error's text names the cause, for the job's user."""

from ebbtide.snapshot.table import Refusal


class SnapshotError(Exception):
    pass


class Unsavable(SnapshotError):
    """The rank cannot be saved as it is now. It is unharmed, and runs on once it is thawed."""

    def __init__(self, detail: str = "", cause: Refusal | None = None) -> None:
        super().__init__(": ".join(filter(None, [cause and cause.value, detail])))
        self.cause = cause


class Unfit(SnapshotError):
    """The image cannot be restored on this host. Nothing of the rank is left here."""


class RankGone(SnapshotError):
    """The rank has ended, or a process of it was killed in the middle of the operation. All of it is then ended."""


class CannotGoOn(SnapshotError):
    """The rank was killed, because it was about to do what the tracer could not make come out right."""
