"""What a call to a cluster can raise."""

from pathlib import Path

_LOSSES_SHOWN = 10


class ClientError(Exception):
    """The call did not succeed. The message is fit to show to a user."""


class RefusedError(ClientError):
    """The controller refused the call, and changed nothing."""

    def __init__(self, status: int, message: str, code: str | None = None) -> None:
        super().__init__(message)
        self.status, self.code = status, code


class UnreachableError(ClientError):
    """No leading controller answered in time. The call may have taken effect; repeating its key is safe."""


class ClashError(ClientError):
    """All the job's files have come, as `paths`. But some could not be joined to what others had written to them."""

    def __init__(self, clashes: list[str], paths: list[Path]) -> None:
        super().__init__("\n".join(clashes))
        self.clashes, self.paths = clashes, paths


class DamagedDataError(ClientError):
    """Some of what was asked for is damaged in every copy. `losses` names each such part, and `intact` is the rest."""

    def __init__(self, losses: list[str], intact: object = None) -> None:
        more = [f"and {len(losses) - _LOSSES_SHOWN} more"] if len(losses) > _LOSSES_SHOWN else []
        super().__init__("\n  ".join(["stored data is damaged beyond repair:", *losses[:_LOSSES_SHOWN], *more]))
        self.losses, self.intact = losses, intact

    def refuse_to_replace(self, path: Path) -> None:
        """Raises if there is a file at `path`. It may be the only whole copy, so `intact` must not replace it."""
        if path.is_file():
            raise DamagedDataError([f"{path} is unchanged: save the rest under a new name", *self.losses]) from None
