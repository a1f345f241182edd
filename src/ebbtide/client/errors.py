"""What a call to a cluster can raise."""


class ClientError(Exception):
    """The call did not succeed. The message is fit to show to a user."""


class RefusedError(ClientError):
    """The controller answered no, and did nothing."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(message)
        self.status = status


class UnreachableError(ClientError):
    """No leading controller answered in time. The call may have taken effect; repeating its key is safe."""
