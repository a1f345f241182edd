"""What a tree was given under one name, by an earlier job of a chain or by the directory that its ranks once shared.

A listing holds all that differs from the shipped files, so by itself it cannot tell such a version from the tree's own
work. See journal/what-a-job-hands-on.md.
"""

from collections.abc import Sequence

from msgspec import Struct

_MOST_VERSIONS = 64  # of one name. A job that is shipped with an older one stops, as at any version that is unknown


class Version(Struct, frozen=True, array_like=True):
    """One state of a name. With a mode of 0, its removal."""

    mode: int
    size: int
    modified_ns: int
    digest: bytes  # as `Entry.digest`


class Given(Struct, frozen=True, array_like=True):
    versions: tuple[Version, ...]  # that the name has had along the chain, in order. The tree began with the last
    is_common: bool = True  # every rank's tree began with it. Otherwise it is this rank's own work in an earlier job

    @classmethod
    def after(cls, earlier: Sequence[Version], last: Version, is_common: bool = True) -> "Given":
        others = [version for version in earlier if version != last]
        return cls(tuple([*others, last][-_MOST_VERSIONS:]), is_common)
