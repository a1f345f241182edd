"""The head of an image: a stored format."""

from collections.abc import Iterable


def locate(head: bytes, ranges: Iterable[tuple[int, int]]) -> list[tuple[int | None, int]]:
    """Where ranges of the first process's memory, each an address and a size, lie in `Image.pages`.

    Returns offsets and sizes, which give the ranges' bytes when joined in order. An offset of None stands for zeros.
    Raises `LookupError` for bytes that are not in the image, such as those of a mapped file.
    """
    raise NotImplementedError
