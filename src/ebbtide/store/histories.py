"""What a job has done to the file that has one name, as a listing records it for the syncs."""

from enum import IntEnum

from msgspec import Struct


class Growth(IntEnum):
    """How a file has come by its contents. The value only ever falls, so the least of several counts."""

    REWRITTEN = 0  # it has been emptied, removed or replaced, or written anywhere but at its end
    FILLED = 1  # it has only grown from nothing, without O_APPEND. Fortran does that whether it appends or not
    APPENDED = 2  # every write has gone to its end, by O_APPEND or by a seek past what was there
    EMPTY = 3  # nothing has been written yet


class Inherited(Struct, frozen=True, array_like=True):
    """What an earlier job of a chain (`--files-from`) has appended to a file."""

    mark: int  # of the file in that job
    end: int


class History(Struct, frozen=True, array_like=True):
    """The default is that of a name which has just been made."""

    mark: int = 0  # drawn when the job first changes the file, and again whenever another file takes the name
    growth: Growth = Growth.EMPTY
    is_shipped_file: bool = False  # the name still stands for the very file that was shipped
    start: int = 0  # the file's size before any job appended to it
    inherited: tuple[Inherited, ...] = ()  # these lie end to end from `start`, and the job's own bytes follow
    begun_ns: int = 0  # when it took the name or was emptied, if its own time is older, as after `mv` or `cp -p`

    @classmethod
    def begun_with(cls, size: int, is_shipped_file: bool = False) -> "History":
        """That of a file which a job is given."""
        return cls(0, Growth.APPENDED if size else Growth.EMPTY, is_shipped_file, size)

    def handed_on(self, size: int) -> "History":
        """That of the file in the next job of a chain, if that job's shipped version lacks what this one appended."""
        if self.growth != Growth.APPENDED or not (self.mark or self.inherited):
            return History.begun_with(size)
        own = [Inherited(self.mark, size)] if self.mark else []
        return History(0, Growth.APPENDED, False, self.start, (*self.inherited, *own))
