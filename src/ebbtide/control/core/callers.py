"""Who makes a request. A job's name is looked up among the caller's own jobs, and its id among everybody's."""

from msgspec import Struct

NO_OWNER = ""  # of what an earlier release recorded. It belongs to the operator


class Caller(Struct, frozen=True):
    """The sender of a request, by its own word."""

    name: str = NO_OWNER
    is_operator: bool = True  # the user that the controller runs as

    def owns(self, owner: str) -> bool:
        return owner == self.name or (self.is_operator and owner == NO_OWNER)


OPERATOR = Caller()
