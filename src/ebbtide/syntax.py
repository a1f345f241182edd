"""Explains syntax errors in files that people type or paste, where the cause is often an invisible character."""

import unicodedata


def explain_syntax_error(text: str, line: int, column: int, otherwise: str) -> str:
    """Advice for a parser that stopped at this line and column, both counted from 1."""
    rest = "".join(text.split("\n")[line - 1 : line])[column - 1 :]
    if rest.startswith("```"):
        return "remove the lines of ``` that came with the pasted text"
    if rest and not (rest[0].isascii() and rest[0].isprintable()):
        name = unicodedata.name(rest[0], "control character").lower()
        return f"the character there is U+{ord(rest[0]):04X} ({name}); delete it, or type the plain one in its place"
    return otherwise
