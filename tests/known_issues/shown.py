"""Lets an expected failure count only for its bug, and not for a wait or a check that fails on the way there."""


class Shown(AssertionError):
    """The bug has shown itself."""


def expect(is_right: object, otherwise: str) -> None:
    if not is_right:
        raise Shown(otherwise)
