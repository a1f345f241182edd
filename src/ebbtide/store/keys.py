"""What both checkpoint stores accept as a key or a range, so that they behave alike."""

import re

_SEGMENT = r"[A-Za-z0-9_-][A-Za-z0-9_.=-]{0,199}"
_KEY = re.compile(rf"{_SEGMENT}(/{_SEGMENT}){{0,15}}")
MAX_KEY_LENGTH = 900
SPACE_KEY = ".space"  # no object's key; our Garage nodes answer a read of it with their free space


def check_key(key: str) -> str:
    """No part may start with a dot, which rules out `..` and keeps such names free for the store's own use."""
    if len(key) > MAX_KEY_LENGTH or not _KEY.fullmatch(key):
        raise ValueError(
            f"bad key {key[:100]!r}: expected up to 16 parts of letters, digits and _.=- joined by slashes, "
            f"none starting with a dot, {MAX_KEY_LENGTH} characters at most"
        )
    return key


def check_prefix(prefix: str) -> str:
    """Returns the prefix without its last slash."""
    if not prefix.endswith("/"):
        raise ValueError(f"bad prefix {prefix[:100]!r}: it must end in a slash")
    return check_key(prefix[:-1])


def check_range(offset: int, length: int | None) -> None:
    if offset < 0 or (length is not None and length < 0):
        raise ValueError(f"bad range: offset {offset}, length {length}")
