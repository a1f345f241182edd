"""Makes the text of any exception fit to travel in a message and to be stored with its job."""

CAUSE_CHARS = 16_000
PART_CHARS = 1_500  # for one frame or message of a traceback, so that a huge message does not crowd out the stack


def clipped(text: str, limit: int = CAUSE_CHARS) -> str:
    """Returns valid UTF-8 that keeps the start and the end of `text`, about `limit` characters in all."""
    if len(text) > limit:
        half = limit // 2
        text = f"{text[:half]} [{len(text) - 2 * half:,} characters left out] {text[-half:]}"
    return text.encode(errors="backslashreplace").decode()
