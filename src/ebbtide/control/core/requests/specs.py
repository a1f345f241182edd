"""Checks a job's spec, limits and environment, as far as that needs no cluster."""

import math
import re
from collections.abc import Sequence

import msgspec
from msgspec import structs

from ebbtide.autoscale.registry import make_policy
from ebbtide.base import unsaved
from ebbtide.control.core.job import Job
from ebbtide.control.core.requests.refusals import (
    ConflictError,
    InvalidError,
    TooLargeError,
)
from ebbtide.directory.shared_folder import NO_SHARED_FOLDER, SharedFolder
from ebbtide.job.environment import check_environment
from ebbtide.job.spec import (
    MAX_BLOCKS,
    MAX_PRIORITY,
    MAX_RANK_BYTES,
    MAX_THREADS,
    MAX_WORKERS,
    JobSpec,
    Limits,
)
from ebbtide.protocol.api import (
    MAX_SPEC_BYTES,
    Environment,
    LimitsChange,
    Resume,
)
from ebbtide.protocol.control import FileRules
from ebbtide.scheduler.plan import Ground
from ebbtide.store.records import MAX_STEP_BYTES

MAX_NAME_CHARS = 100
LEAST_REFERENCE_S, MOST_REFERENCE_S, MOST_REFERENCE_ITERATIONS = 0.001, 10**9, 10**12
_EXACT_TIMES = 8  # the exact form of a parameter may take so many times the bytes that its JSON may
_MOST_RECORDED_BYTES = MAX_STEP_BYTES - MAX_SPEC_BYTES  # which leaves room for the record's other fields
_OPTIONAL_LIMITS = ("max_time_s", "max_cost", "reference_s", "reference_iterations")


def check_spec(spec: JobSpec) -> None:
    if not 0 < len(spec.name) <= MAX_NAME_CHARS or not spec.name.isprintable() or re.search(r"/|^\.\.?$", spec.name):
        raise InvalidError(
            f"a job's name is 1 to {MAX_NAME_CHARS} printable characters with no slash: {spec.name[:200]!r}"
        )
    if not 1 <= spec.blocks <= MAX_BLOCKS:
        raise InvalidError(f"blocks must be from 1 to {MAX_BLOCKS}, not {spec.blocks}")
    if not 0 < spec.stall_s < math.inf:
        raise InvalidError(f"stall_s must be above 0, not {spec.stall_s}")
    if not (1 <= spec.threads <= MAX_THREADS and 0 <= spec.rank_bytes <= MAX_RANK_BYTES):
        raise InvalidError(f"threads must be from 1 to {MAX_THREADS}, and rank_bytes from 0 to {MAX_RANK_BYTES}")
    _check_paths(spec)
    if (one := spec.environment) and not (
        one.roots and re.fullmatch("[0-9a-f]{64}", one.sha256) and one.size_bytes > 0
    ):
        raise InvalidError("an environment needs its paths, and its archive's size and SHA-256 in lower-case hex")
    _check_limits(spec.limits, spec)
    try:
        make_policy(spec.policy, spec.policy_options)
        exact_bytes = sum(map(len, (spec.exact_params or {}).values()))
        size = max(len(msgspec.msgpack.encode(as_json(spec))), exact_bytes // _EXACT_TIMES)
    except ValueError as error:
        raise InvalidError(str(error)) from None
    except OverflowError:
        raise InvalidError("a whole number among the job's parameters does not fit in 64 bits") from None
    if size > MAX_SPEC_BYTES:
        raise InvalidError(f"the job's parameters take {size} bytes, over the limit of {MAX_SPEC_BYTES}; ship a file")


def check_record_size(spec: JobSpec, environment: Environment) -> None:
    """Whichever field makes it large, a record that does not fit one write would end the leader's term."""
    if (size := len(msgspec.msgpack.encode((spec, environment)))) > _MOST_RECORDED_BYTES:
        raise TooLargeError(f"the job's spec and variables take {size} bytes, over the limit of {_MOST_RECORDED_BYTES}")


def check_variables_and_packages(environment: Environment) -> None:
    try:
        check_environment(environment.variables)
    except ValueError as error:
        raise InvalidError(str(error)) from None
    if len(msgspec.msgpack.encode([environment.chosen, environment.packages, environment.remarks])) > MAX_SPEC_BYTES:
        raise InvalidError(f"the names of a job's packages and variables may take {MAX_SPEC_BYTES} bytes")


def check_file_rules(rules: FileRules, shared: SharedFolder | None, reserved: Sequence[str]) -> None:
    if rules.folders == "one" and shared is None:
        raise InvalidError(f"with `--folders one` all ranks have the same directory, {NO_SHARED_FOLDER}")
    try:
        unsaved.check(rules.unsaved, reserved)
    except ValueError as error:
        raise InvalidError(str(error)) from None


def changed_file_rules(job: Job, change: Resume) -> FileRules:
    old = job.files
    rules = FileRules(change.folders or old.folders, tuple(dict.fromkeys(old.unsaved + change.unsaved)))
    if rules != old:
        check_file_rules(rules, job.context.shared, job.context.isolation.hidden)
        if job.has_tasks:
            raise ConflictError(f"job {job.id} has workers; suspend it before you change its folders or unsaved paths")
    return rules


def changed_limits(job: Job, change: LimitsChange) -> Limits:
    given = {field: value for field, value in structs.asdict(change).items() if value is not None}
    given |= {field: None for field in _OPTIONAL_LIMITS if given.get(field) == 0}
    if change.reference_s is not None and change.reference_iterations is None:  # the old count was of the old time
        given["reference_iterations"] = None
    limits = structs.replace(job.record.limits, **given)
    _check_limits(limits, job.spec)
    is_longer = (limits.max_time_s or math.inf) > (job.record.limits.max_time_s or math.inf)
    if is_longer and job.record.backfill is Ground.TIME_LIMIT:
        raise ConflictError(
            f"its time limit let job {job.id} start ahead of jobs that still wait; "
            "suspend it, and resume it with the higher limit"
        )
    return limits


def as_json(spec: JobSpec) -> JobSpec:
    return structs.replace(spec, exact_params=None)


def _check_paths(spec: JobSpec) -> None:
    """Workers join these to their own folders, and use them with their own rights."""
    program, python = spec.program, spec.interpreter
    if program and not (program.command and program.command[0]):
        raise InvalidError("a program needs a command")
    within = [spec.entry, *([program.start, program.stdin or ""] if program else [])]
    absolute = [*spec.directory, *spec.directory_names, *spec.own]
    absolute += spec.environment.roots if spec.environment else []
    for_ranks = [
        *(program.command if program else []),
        *([python.path, *python.folders] if python else []),
        *spec.import_folders,
        *spec.import_folders.values(),
    ]
    for text in *within, *absolute, *for_ranks:
        if "\0" in text:
            raise InvalidError(f"{text[:200]!r} has a NUL character, which no path or argument may")
    for path in within:
        if path.startswith("/") or ".." in path.split("/"):
            raise InvalidError(f"{path[:200]!r} must be a path within the job's files, with no `..`")
    for path in absolute:
        if not path.startswith("/") or ".." in path.split("/"):
            raise InvalidError(f"{path[:200]!r} must be an absolute path, with no `..`")


def _check_limits(limits: Limits, spec: JobSpec) -> None:
    blocks = spec.blocks
    if not 1 <= limits.min_workers <= limits.workers <= limits.max_workers:
        raise InvalidError(
            f"the fixed size ({limits.workers}), which sets the job's promised time, must lie from min_workers"
            f" ({limits.min_workers}, at least 1) to max_workers ({limits.max_workers}); `scale` can pin a size"
        )
    if limits.max_workers > min(blocks, MAX_WORKERS):
        raise InvalidError(
            f"max_workers ({limits.max_workers}) may be at most the number of blocks ({blocks}), and {MAX_WORKERS}"
        )
    if abs(limits.priority) > MAX_PRIORITY:
        raise InvalidError(f"priority must be from {-MAX_PRIORITY} to {MAX_PRIORITY}, not {limits.priority}")
    if not 1 <= limits.stretch <= 100:
        raise InvalidError(f"stretch must be from 1 to 100, not {limits.stretch}")
    for field in _OPTIONAL_LIMITS:
        if (limit := getattr(limits, field)) is not None and not 0 < limit < math.inf:
            raise InvalidError(f"{field} must be above 0, not {limit}")
    if limits.reference_s and not LEAST_REFERENCE_S <= limits.reference_s <= MOST_REFERENCE_S:
        raise InvalidError(f"reference_s must be from {LEAST_REFERENCE_S} to {MOST_REFERENCE_S:,} seconds")
    if (limits.reference_iterations or 0) > MOST_REFERENCE_ITERATIONS:
        raise InvalidError(f"reference_iterations may be at most {MOST_REFERENCE_ITERATIONS:,}")
    if limits.reference_iterations and spec.program:
        raise InvalidError("reference_iterations does not apply to an MPI program, whose iterations cannot be seen")
    if limits.reference_iterations and not limits.reference_s:
        raise InvalidError("reference_iterations needs reference_s (--reference-time): how long those iterations take")
