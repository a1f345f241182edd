"""All the ways in which some jobs of the corpus are not simply expected to move and to leave the same bytes."""

from fnmatch import fnmatchcase

# They communicate over all of `COMM_WORLD`, so they can have no company.
ALONE = ["*.mpi_reduction_*", "*.mpi_communicator_*"]
# Their blocks use each other's files in the job's directory. With no shared file system they must stop, and say so.
SHARE_FILES = ["passing_files.*"]
# They hold child processes between steps. Without namespaces they must run on unmoved, and say so.
KEEP_CHILDREN = []
# What differs between any two runs, since it comes from the clock, from chance or from a path.
VARIES = {}
# Files that several blocks append lines to.
IN_ANY_ORDER = {}
# The clock decides what it emits. So that is compared with its own account, and not with the plain run's.
RETURNS_WHAT_IT_EMITS = ["*-EmitByClock"]


def has(name, patterns):
    return any(fnmatchcase(name, pattern) for pattern in patterns)


def listed(name, table):
    return [thing for pattern, things in table.items() if fnmatchcase(name, pattern) for thing in things]


def group_of(name):
    return name if has(name, ALONE) else (has(name, SHARE_FILES), has(name, KEEP_CHILDREN))


def expected(name, site):
    if site == "private" and has(name, SHARE_FILES):
        return "needs a shared folder"
    return "unmoved" if site == "docker" and has(name, KEEP_CHILDREN) else "right"
