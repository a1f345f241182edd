"""Pieces of messages to users."""

import unicodedata
from collections.abc import Sequence
from json import JSONDecodeError


def explain_syntax_error(text: str, line: int, column: int, otherwise: str) -> str:
    """Advice for a parser that stopped at this line and column, both counted from 1.

    In a file that was typed or pasted, the cause is often an invisible character.
    """
    rest = "".join(text.split("\n")[line - 1 : line])[column - 1 :]
    if rest.startswith("```"):
        return "remove the lines of ``` that came with the pasted text"
    if rest and not (rest[0].isascii() and rest[0].isprintable()):
        name = unicodedata.name(rest[0], "control character").lower()
        return f"the character there is U+{ord(rest[0]):04X} ({name}); delete it, or type the plain one in its place"
    return otherwise


def explain_json_error(error: JSONDecodeError) -> str:
    otherwise = "JSON has double quotes, no comments, and no comma before a closing bracket"
    return f"{error}; {explain_syntax_error(error.doc, error.lineno, error.colno, otherwise)}"


def size_text(size_bytes: int | None) -> str:
    """Such as "1.5 GiB". A dash stands for a size that is not known."""
    if size_bytes is None:
        return "-"
    power = min(4, max(0, size_bytes.bit_length() - 1) // 10)
    return f"{size_bytes / 1024**power:.1f} {' KMGT'[power]}iB" if power else f"{size_bytes} B"


def some_of(names: Sequence[str], most: int = 3) -> str:
    """Such as "a, b, c and 12 more"."""
    return ", ".join(names[:most]) + f" and {len(names) - most:,} more" * (len(names) > most)
