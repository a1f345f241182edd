"""Whether this host can restore an image. It takes only the head, so it can be asked before any page is sent."""

from ebbtide.snapshot.image import MappedFile


def check_fit(head: bytes) -> None:
    """Raises `Unfit` unless the processor, the mode, the limits and the files outside the job's directory will do."""
    raise NotImplementedError


def lacking_files(head: bytes) -> list[MappedFile]:
    """The mapped files that are missing or different on this host. Hashing them blocks the first time."""
    raise NotImplementedError
