"""What an S3 service meant by refusing a request.

obstore has no field for an answer's status or error code, and gives both only within its message. This is the one place
that reads them, and `tests/store/test_s3.py` shows whether a new release of obstore still words them so.
"""

import re
from enum import Enum, auto


class Refusal(Enum):
    """The kinds of answer on which the store acts."""

    NO_KEY = auto()
    NO_BUCKET = auto()
    BEYOND_END = auto()
    FULL = auto()
    SLOW_DOWN = auto()
    DENIED = auto()
    UNSUPPORTED = auto()


_BY_CODE = {
    "NoSuchKey": Refusal.NO_KEY,
    "NoSuchBucket": Refusal.NO_BUCKET,
    "QuotaExceeded": Refusal.FULL,  # Ceph
    "XMinioAdminBucketQuotaExceeded": Refusal.FULL,
    "SlowDown": Refusal.SLOW_DOWN,
    "AccessDenied": Refusal.DENIED,
}
_BY_STATUS = {
    400: Refusal.UNSUPPORTED,
    403: Refusal.DENIED,
    405: Refusal.UNSUPPORTED,
    416: Refusal.BEYOND_END,
    429: Refusal.SLOW_DOWN,
    501: Refusal.UNSUPPORTED,
    507: Refusal.FULL,
}
_CODE = re.compile(r"(?:<Code>|\(code: )(\w+)")  # the second form is for one key of a `DeleteObjects`
_STATUS = re.compile(r"status code: (\d{3})")


def refusal_in(error: Exception) -> Refusal | None:
    refusal = _BY_CODE.get(code := code_in(error)) or _BY_STATUS.get(status_in(error))
    return None if refusal is Refusal.DENIED and not code else refusal  # that may be a proxy, or the metadata service


def describe(error: Exception) -> str:
    return str(error).partition("\n\nDebug source")[0][:500]


def status_in(error: Exception) -> int:
    return int(found[1]) if (found := _STATUS.search(str(error))) else 0


def code_in(error: Exception) -> str:
    return found[1] if (found := _CODE.search(str(error))) else ""
