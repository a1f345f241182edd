"""Amounts as people read them."""


def size_text(size_bytes: int | None) -> str:
    """Such as "1.5 GiB". A dash stands for a size that is not known."""
    if size_bytes is None:
        return "-"
    power = min(4, max(0, size_bytes.bit_length() - 1) // 10)
    return f"{size_bytes / 1024**power:.1f} {' KMGT'[power]}iB" if power else f"{size_bytes} B"
