"""All the ways in which some jobs of the corpus are not simply expected to move and to leave the same bytes."""

from fnmatch import fnmatchcase
from typing import NamedTuple

# They use `COMM_WORLD` or start MPI themselves, so they can have no company.
ALONE = ["*.mpi_*"]
# They change files outside the job's directory, so they need `--own`.
WRITE_ELSEWHERE = [
    *("files_elsewhere.*", "*.file_opened_by_c-[234]", "*.file_read_back-[456]", "*.log_with_a_header-*"),
    *("cleared_output.cleared-*", "cleared_output.*_by_*", "*.lock_folder", "*.log_that_only_a_logger_holds-1"),
    *("*-AppendsLines", "*-ShellStatus", "*-SqliteRows", "*-GuardedSnapshot", "*-MappedTally", "*-RollingFiles"),
    *("*-BestSoFar", "*-WritesFiles", "*-CountsInFiles", "*-CountsThroughOnce", "passing_files.*-elsewhere"),
]
# Several of their blocks write one name, so they need `--folders one`.
WRITE_ONE_NAME = [
    "*.ring-kept_map-*",
    "*.ring-offsets-*",
    "*.changed_shipped_file-*",
    "*.compressed_table",
    "*.file_emptied_by_c",
    "*-CountsInFiles",
]
# They change the job's directory. With no shared file system they need `--folders each`.
WRITE_IN_DIRECTORY = [
    *("fortran_output.*-unit_never_opened", "fortran_output.*-binary_records", "once.file_with_other_contents-1"),
    *("*.writer_in_the_background-*", "*.changed_shipped_file-1", "*.file_emptied_by_c", "*.file_read_back-[0-3]"),
    *("*.database*_with_*", "*.two_databases-*", "*.open_dataset-*", "*.never_closed"),
]
# Their blocks use each other's files, so they cannot run at all with no shared file system.
SHARE_FILES = ["passing_files.*", "*.changed_shipped_file-0", "*.compressed_table", "*.changed_mode"]
# What differs between any two runs, since it comes from the clock, from chance or from a path.
VARIES = {
    "*-PrintByClock": ["stdout 0"],
    "*-TimingTable": ["stdout 0"],
    "*-ProgressBar": ["stderr 0"],
    "*-Unseeded": ["state *"],
    "written_files.*database*": ["file *[0-9a-f].db*"],
    "*-WarnsThrice": ["stderr *"],
    # A descriptor's number depends on the sockets that MPI has open. These emit whether a move has kept it.
    "python_objects.number_of_a_descriptor": ["state *"],
    "python_objects.descriptor_*in_the_state": ["state *"],
    "python_objects.drawn_*descriptor": ["state *"],
}
# Files that several blocks add lines or rows to at once.
IN_ANY_ORDER = {
    "*-AppendsLines": ["elsewhere *"],
    "*-Counts*": ["elsewhere descriptor", "elsewhere by a program", "elsewhere database"],
}
# The clock decides what it emits. So that is compared with its own account, and not with the plain run's.
RETURNS_WHAT_IT_EMITS = ["*-EmitByClock"]


def has(name, patterns):
    return any(fnmatchcase(name, pattern) for pattern in patterns)


def listed(name, table):
    return [thing for pattern, things in table.items() if fnmatchcase(name, pattern) for thing in things]


class Flags(NamedTuple):
    """The options that a job needs at a site."""

    own: bool = False
    folders: str | None = None


def flags_of(name, site):
    own = has(name, WRITE_ELSEWHERE)
    if site == "private":
        return Flags(own, "each" if own or has(name, WRITE_IN_DIRECTORY + SHARE_FILES) else None)
    return Flags(own, "one" if has(name, WRITE_ONE_NAME) else None)


def can_run(name, site):
    return site != "private" or not has(name, SHARE_FILES)


def group_of(name, site):
    return name if has(name, ALONE) else flags_of(name, site)
