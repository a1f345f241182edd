"""All the ways in which some jobs of the corpus are not simply expected to move and to leave the same bytes."""

from fnmatch import fnmatchcase

# They use `COMM_WORLD` or start MPI themselves, so they can have no company.
ALONE = ["*.mpi_*"]
# Their blocks use each other's files in the job's directory. With no shared file system they may stop, and say so.
SHARE_FILES = ["passing_files.*-directory", "*.changed_shipped_file-0", "*.compressed_table", "*.changed_mode"]
# They write outside the job's directory. With no shared file system a rollback may be unable to undo that.
WRITE_ELSEWHERE = [
    *("files_elsewhere.*", "cleared_output.*", "*.file_opened_by_c-[234]", "written_files.log_*"),
    "*.file_read_back-[456]",
    *("*-AppendsLines", "*-ShellStatus", "*-SqliteRows", "*-GuardedSnapshot", "*-MappedTally", "*-RollingFiles"),
    *("*-WritesFiles", "*-CountsInFiles", "*-CountsThroughOnce", "passing_files.*-elsewhere"),
]
# They change a file outside the job's directory through a map. Nothing shows who made that change, so no rollback can
# undo it, and they may stop at any site.
MAP_ELSEWHERE = ["*-kept_map-elsewhere", "*-MappedTally", "*-CountsInFiles"]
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


def may_stop(name, site):
    return has(name, MAP_ELSEWHERE) or (site == "private" and has(name, SHARE_FILES + WRITE_ELSEWHERE))


def group_of(name, site):
    """One job that shares files would take its whole company out of private mode."""
    return name if has(name, ALONE) or may_stop(name, site) else has(name, SHARE_FILES)


def allows(name, site, word):
    return word == "right" or (word == "needs a shared folder" and may_stop(name, site))
