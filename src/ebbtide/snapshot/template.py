"""A process that has loaded common libraries, and forks ranks."""

from collections.abc import Mapping, Sequence


class Template:
    """Runs `argv`, which loads its libraries and then calls `ebbtide.snapshot.forking.serve_forks()`.

    That call returns only in each rank, with the `sys.argv`, `os.environ` and directory of its `Command`.
    """

    def __init__(self, argv: Sequence[str], env: Mapping[str, str]) -> None:
        raise NotImplementedError

    def close(self) -> None:
        """Ends the template. Its ranks run on."""
        raise NotImplementedError
