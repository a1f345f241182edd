"""Finds a request's method by its name, whichever group of `Commands` has it."""

from ebbtide.control.core.commands import Commands


def handler(commands: Commands, verb: str):
    [group] = (one for one in (commands, commands.submissions, commands.users, commands.pool) if hasattr(one, verb))
    return getattr(group, verb)
