"""Finds the other job's heading in a stream of which there is no record, by its likeness to this build's."""

import io
import os
import re
import struct
import tarfile
import time
from contextlib import suppress

from ebbtide.runtime.worker import time_stamps

# A UUID and the worker's folder count as numbers.
_NUMBER = rb" *+(?:[0-9a-f]{8}-[-0-9a-f]{27}|/\S+/code\b|[-+]?+\d[\d.]*+(?:[eEdD][-+]?\d+)?+) *+"
_LONGEST_BUILD_S = 3600
_CLOCK_FORMATS = [struct.Struct(order + kind) for order in "<>" for kind in "dI"]


def is_like(heading: bytes, saved: bytes) -> bool:
    """Whether `saved` begins with the same text, but for its numbers."""
    return bool(_with_any_numbers(heading).match(saved))


def end_in(heading: bytes, saved: bytes) -> int | None:
    """Where that text ends in `saved`. None if its last line could be one that the steps wrote."""
    if not heading.endswith(b"\n") or not (old := _with_any_numbers(heading).match(saved)):
        return None
    *earlier, last = heading.splitlines()
    if not earlier or re.sub(_NUMBER, b"", last).strip(b" ,;\t"):
        return old.end()
    later = saved[old.end() :].splitlines()
    is_labelled = bool(re.sub(_NUMBER, b"", earlier[-1]).strip(b" ,;\t"))
    return old.end() if is_labelled and later and not any(map(_with_any_numbers(last).fullmatch, later)) else None


def _with_any_numbers(text: bytes) -> re.Pattern[bytes]:
    return re.compile(_NUMBER.join(map(re.escape, re.split(_NUMBER, text))))


def may_differ_by_chance(heading: bytes, saved: bytes) -> bool:
    """Whether it has something of this process's in it, whose old value cannot be told from an old setting."""
    pid = os.getpid()
    marks = [os.getcwdb(), os.uname().nodename.encode(), b"%d" % pid, pid.to_bytes(2 if pid < 1 << 16 else 4, "little")]
    marks += ((time.time_ns() // 2**40 - before).to_bytes(3, "little") for before in range(4))  # its last hour
    has_mark = any(mark in heading for mark in marks) or time_stamps.UUID.search(heading.decode("latin-1"))
    return bool(has_mark) or differs_only_in_times(heading, saved)


def differs_only_in_times(heading: bytes, saved: bytes) -> bool:
    """Of a heading that is not text."""
    if heading[257:262] == b"ustar":
        pairs = zip(_members_in(heading), _members_in(saved), strict=False)
        return all(new == old or time_stamps.recent().search(ascii(new)) for new, old in pairs)
    masked, now = bytearray(heading), time.time()
    for form in _CLOCK_FORMATS:
        for at in range(min(len(heading), len(saved)) - form.size + 1):
            if 0 <= now - form.unpack_from(heading, at)[0] < _LONGEST_BUILD_S:
                masked[at : at + form.size] = saved[at : at + form.size]
    pickled = re.escape(f"C\n{time.localtime().tm_year.to_bytes(2).decode('latin-1')}") + "(?s:.{8})"  # a datetime
    for stamp in re.finditer(f"{time_stamps.recent().pattern}|{pickled}", heading.decode("latin-1")):
        masked[slice(*stamp.span())] = saved[slice(*stamp.span())]
    return len(masked) == len(heading) and saved.startswith(masked)


def _members_in(start: bytes) -> list[tuple[str, bytes]]:
    """Those that are whole in the start of a tar file."""
    found = []
    with suppress(tarfile.TarError), tarfile.open(fileobj=io.BytesIO(start), mode="r:") as archive:
        for one in archive:
            found.append((one.name, file.read() if one.isreg() and (file := archive.extractfile(one)) else b""))
    return found
