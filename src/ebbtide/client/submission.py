"""Reads job files, and turns a job's code and options into a submission."""

import importlib.util
import operator
import os
import re
import secrets
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

from msgspec import Meta, Struct, structs, to_builtins

from ebbtide.autoscale.registry import DEFAULT_POLICY
from ebbtide.base import unsaved
from ebbtide.base.tomlfile import ConfigError, check_finite, from_table, read_toml
from ebbtide.client.program import plan_program
from ebbtide.client.python_program import follow_imports, own_python
from ebbtide.client.transport import plain_value
from ebbtide.client.upload import with_files
from ebbtide.client.variables import check_replaced
from ebbtide.job import packages
from ebbtide.job.api import Job, JobError
from ebbtide.job.environment import submitted, threads_asked
from ebbtide.job.loading import own_folders
from ebbtide.job.loading.environment import NO_ENVIRONMENT, Located, Packing, locate, pack_software
from ebbtide.job.loading.program import PACKAGE_MARK, split_target
from ebbtide.job.loading.whole_folder import Plan
from ebbtide.job.params import pack, same
from ebbtide.job.spec import (
    MAX_PRIORITY,
    MAX_RANK_BYTES,
    MAX_RANKS,
    MAX_THREADS,
    MAX_WORKERS,
    Folders,
    Interpreter,
    JobSpec,
    Limits,
    Program,
    Variables,
)
from ebbtide.job.targets import locate_class, package_root
from ebbtide.protocol import api

if TYPE_CHECKING:
    from ebbtide.local.first_build import BuildReport

DEFAULT_WORKERS = 8

Size = Annotated[int, Meta(ge=1)]


class JobConfig(Struct, frozen=True):
    """The keys of a job file. None stands for the default, so that command-line options can override a file."""

    target: str = ""  # "FILE.py:Class" or "package.module:Class"
    command: Annotated[list[str], Meta(min_length=1)] | None = None  # in place of `target`: an MPI program
    directory: str | None = None  # with `command`: the folder to ship
    stdin: str | None = None  # with `command`: the file that rank 0 reads
    ranks: Size | None = None  # with `command`: the number of ranks; by default, `workers`
    name: str | None = None  # as `--name`
    workers: Size | None = None  # as `--workers`
    min_workers: Size | None = None  # as `--min-workers`
    max_workers: Size | None = None  # as `--max-workers`
    threads: Annotated[int, Meta(ge=1, le=MAX_THREADS)] | None = None  # as `--threads`
    memory: str | None = None  # as `--memory`
    python: str | None = None  # as `--python`
    environment: str | None = None  # as `--environment`
    stretch: Annotated[float, Meta(ge=1)] | None = None  # as `--stretch`
    reference_s: Annotated[float, Meta(gt=0)] | None = None  # as `--reference-time`, in seconds
    reference_iterations: Size | None = None  # as `--reference-iterations`
    policy: str | None = None  # as `--policy`
    stall_s: Annotated[float, Meta(gt=0)] | None = None  # as `--stall-s`
    max_time_s: Annotated[float, Meta(ge=0)] | None = None  # as `--max-time`, in seconds
    max_cost: Annotated[float, Meta(ge=0)] | None = None  # as `--max-cost`
    priority: Annotated[int, Meta(ge=-MAX_PRIORITY, le=MAX_PRIORITY)] = 0  # as `--priority`
    preemptible: bool = False  # as `--preemptible`
    after: list[str] = []  # as `--after`
    files_from: str | None = None  # as `--files-from`
    array: str | None = None  # as `--array`
    from_job: str | None = None  # as `--from`
    keep_iterating: bool | None = None  # as `--keep-iterating`
    variables: str | None = None  # as `--variables`
    include: list[str] = []  # as `--include`
    folders: Folders | None = None  # as `--folders`
    unsaved: list[str] = []  # as `--unsaved`
    own: list[str] = []  # as `--own`
    params: dict[str, Any] = {}  # a table of the class's arguments
    policy_options: dict[str, float] = {}  # a table of the policy's options
    env: dict[str, str | int | float] = {}  # a table of variables to set over your own


def load_job_config(target: str) -> JobConfig:
    """`target` is a job file, in which paths are relative to the file, or else the target itself."""
    if not target.lower().endswith(".toml"):
        return JobConfig(target)
    config = _checked(read_toml(Path(target), JobConfig))
    _check_env_table(target, config.env)
    config = structs.replace(config, unsaved=unsaved.absolute(config.unsaved, os.path.dirname(target)))
    beside = partial(os.path.join, os.path.dirname(target))
    config = structs.replace(config, own=[beside(os.path.expanduser(folder)) for folder in config.own])
    if config.environment:
        config = structs.replace(config, environment=beside(os.path.expanduser(config.environment)))
    if config.command:
        stdin = config.stdin and beside(config.stdin)
        return structs.replace(config, directory=beside(config.directory or "."), stdin=stdin)
    if config.python and os.path.exists(python := os.path.join(os.path.dirname(target) or ".", config.python)):
        config = structs.replace(config, python=python)
    folder = Path(target).parent.absolute()
    if entries := config.env.get("PYTHONPATH"):
        entries = os.pathsep.join(str(folder / entry) for entry in str(entries).split(os.pathsep))
        config = structs.replace(config, env=config.env | {"PYTHONPATH": entries})
    source, _, name = config.target.rpartition(":")
    file = os.path.join(os.path.dirname(target), source) if source.endswith(".py") else _module_in(folder, source)
    return structs.replace(config, target=f"{file}:{name}") if file else config


def _check_env_table(file: str, env: dict[str, str | int | float]) -> None:
    for name, value in env.items():
        if name in JobConfig.__struct_fields__:
            raise ConfigError(
                f"{file}: `{name}` is under [env], where it would only be a variable; move it to the top of the file, "
                f"above every [table]. For a variable of that name, use --env {name}=VALUE"
            )
        if isinstance(value, float) and not re.search(
            rf"{re.escape(name)}[\"']?\s*=\s*{re.escape(str(value))}(?![\w.])", Path(file).read_text("utf-8-sig")
        ):
            raise ConfigError(f"{file}: `env.{name}` would reach the job as {value}; put its value in quotes")


def _checked(config: JobConfig) -> JobConfig:
    if bool(config.target) == bool(config.command):
        raise ConfigError("a job needs either a `target`, which is a Python class, or the `command` of an MPI program")
    unused = ("params", "from_job", "keep_iterating", "python") if config.command else ("directory", "stdin", "ranks")
    if given := next((key for key in unused if getattr(config, key) not in (None, {})), None):
        raise ConfigError(f"`{given}` does not apply to a job with a `{'command' if config.command else 'target'}`")
    return config


def as_target(job: str | type[Job]) -> str:
    """A class stands for the file that defines it."""
    if isinstance(job, str):
        return job
    if not isinstance(job, type):
        raise ConfigError("each worker builds the job itself, so submit its class and its parameters, not an instance")
    try:
        file, module, name = locate_class(job)
    except JobError as error:
        raise ConfigError(str(error)) from None
    return f"{_marked(file, module)}:{name}"


def check_params(params: dict[str, Any]) -> dict[str, Any]:
    """Returns the parameters, once it is known that they would reach the job as they are."""
    check_finite(params, "params")
    try:
        pack(params)
    except JobError as error:
        raise ConfigError(str(error)) from None
    return params


def prepare(
    config: JobConfig,
    saved_params: dict[str, Any] | None = None,
    planning: Callable[..., Plan] = operator.call,
    packing: Packing = pack_software,
) -> api.Submission:
    """Builds the job once, in a fresh process, which finds its mistakes before a machine is paid for.

    The job keeps those of `saved_params` that its class takes and that `config` does not set.
    `planning` calls whatever chooses its files, as `HeldFiles.plan` does.
    """
    options = to_builtins(structs.replace(config, params={}), enc_hook=plain_value)
    config = _checked(from_table(options | {"params": config.params}, JobConfig))
    if config.array is not None:
        raise ConfigError("an array is several jobs; submit it with `Client.submit_array`")
    try:
        unsaved.check(paths := unsaved.absolute(config.unsaved))
    except ValueError as error:
        raise ConfigError(str(error)) from None
    given = {name: str(value) for name, value in config.env.items()}
    try:
        variables, remarks = submitted(given, bool(config.command), config.threads)
    except ValueError as error:
        raise ConfigError(str(error)) from None
    remarks += check_replaced(variables, given)
    if config.threads is None and (threads := threads_asked(given)) > 1:
        config = structs.replace(config, threads=threads)
        remarks.append(f"Each worker takes {threads} cores, as OMP_NUM_THREADS asks; --threads chooses another number")
    software = NO_ENVIRONMENT if config.environment is None else locate(config.environment)
    variables |= software.activating(variables)
    environment = api.Environment(variables, list(given), remarks=remarks)
    if config.command:
        return _prepare_program(config, config.command, environment, planning, software, packing)
    from ebbtide.local import first_build  # which brings the tracer, and takes a tenth of a second

    if config.keep_iterating is not None and config.from_job is None:
        raise ConfigError("--keep-iterating and --result-only (`keep_iterating`) need --from (`from_job`)")
    if config.variables not in (None, "new"):
        raise ConfigError(
            f"--variables {config.variables} is impossible, since --from gives new processes only states and files. "
            "Its one value is `new`; keep in `state` whatever the new job needs"
        )
    params = (saved_params or {}) | check_params(config.params)
    named = config.environment if config.python is None else config.python
    python = None if named is None else _as_shipped(own_python(named), software)
    optional = params.keys() - config.params.keys()
    target, interpreter = as_file(config.target), python.path if python else sys.executable
    own = own_folders.as_typed(config.own)
    chosen, built = first_build.build(
        target, config.include, params, optional, given, interpreter, planning, paths, own, software
    )
    _check_not_shipped(paths, chosen)
    entry, blocks = built.project.entry, built.blocks
    if blocks > MAX_RANKS:
        raise ConfigError(f"the job has {blocks} blocks, but each is a process, and a job may have {MAX_RANKS}")
    shown, exact = pack({key: params[key] for key in built.params})
    spec = _spec(config, blocks)
    inherits: Variables = "new" if config.variables else "changed"
    spec = structs.replace(spec, entry=entry, params=shown, exact_params=exact, variables=inherits)
    spec = structs.replace(spec, import_folders=built.import_folders, directory=built.project.names)
    if "PYTHONPATH" in variables:
        environment = structs.replace(environment, variables=variables | first_build.python_path(variables))
    imports = _outside_imports(chosen, built)
    if python:  # machines report only the packages of their own Ebbtide; workers compare these
        used = packages.providing({*imports, "numpy"}, python.folders)
        spec = structs.replace(spec, python=structs.replace(python, packages=used))
    else:
        environment = structs.replace(environment, packages=packages.providing(imports))
    submission = api.Submission(
        spec,
        b"",
        config.from_job,
        config.keep_iterating,
        environment=environment,
        after=config.after,
        files_from=config.files_from,
    )
    return with_files(submission, chosen, built.inputs, packing(software))


def _check_not_shipped(unsaved_paths: list[str], plan: Plan) -> None:
    """The job would change its own copy of such a path, so every job would win a lock there."""
    for path in (path for path in unsaved_paths if not path.startswith("~/")):
        real = Path(os.path.realpath(path))
        if any(map(plan.ships, [real, *real.parents])):
            raise ConfigError(
                f"{path} cannot be unsaved, since it lies among the files that are shipped, of which each job has its "
                "own copy. Leave it out of --unsaved, or choose a place outside them if other jobs are to share it"
            )


def with_shipped_python(program: Program, software: Located) -> Program:
    return structs.replace(program, python=program.python and _as_shipped(program.python, software))


def _as_shipped(python: Interpreter, software: Located) -> Interpreter:
    """A Python of the environment gets its real paths, by which machines know it."""
    folder, name = os.path.split(python.path)
    if not software.holds(path := Path(folder).resolve() / name):
        return python
    return structs.replace(python, path=str(path), folders=[*map(os.path.realpath, python.folders)], is_ebbtides=False)


def _outside_imports(chosen: Plan, built: "BuildReport") -> set[str]:
    """The top-level modules that the job imports, in its build or later, and that are not shipped with it."""
    sources = {path for path in chosen.runnable if path.suffix == ".py"}
    _, named = follow_imports(built.project.file.read_text("utf-8-sig", "replace"), sources)
    tops = {built.project.root, built.project.file.parent, *built.project.import_folders.values()}
    return {*built.installed, *named.difference(path.stem for path in chosen.files if path.parent in tops)}


def count_ranks(config: JobConfig) -> int:
    """A program's ranks. It has one for each worker of its fixed size, unless `ranks` gives it more."""
    if not (ranks := config.ranks or config.workers) or ranks > MAX_RANKS:
        raise ConfigError(f"a program needs its number of `ranks` (-n), from 1 to {MAX_RANKS}")
    return ranks


def _prepare_program(
    config: JobConfig,
    command: list[str],
    environment: api.Environment,
    planning: Callable[..., Plan],
    software: Located,
    packing: Packing,
) -> api.Submission:
    ranks = count_ranks(config)
    spec = _spec(structs.replace(config, workers=config.workers or ranks), ranks)
    directory, own = config.directory or ".", own_folders.as_typed(config.own)
    program, files = plan_program(
        command, directory, config.include, config.stdin, environment.variables, planning, own, software
    )
    _check_not_shipped(spec.unsaved, files)
    program = with_shipped_python(program, software)
    spec = structs.replace(spec, program=program)
    if program.python and program.python.is_ebbtides:  # machines report only those packages; workers compare any others
        environment = structs.replace(environment, packages=program.python.packages)
    submission = api.Submission(spec, b"", environment=environment, after=config.after, files_from=config.files_from)
    return with_files(submission, files, (), packing(software))


def with_streamed_input(submission: api.Submission) -> api.Submission:
    """The submitter of this program will send its standard input with `Client.send_input`."""
    assert submission.spec.program
    program = structs.replace(submission.spec.program, stdin_stream=secrets.token_hex(8))
    return structs.replace(submission, spec=structs.replace(submission.spec, program=program))


def default_name(config: JobConfig) -> str:
    return Path(config.command[0]).name if config.command else split_target(config.target)[1].lower()


def _spec(config: JobConfig, blocks: int) -> JobSpec:
    """What both kinds of job have."""
    spec = JobSpec(
        name=default_name(config) if config.name is None else config.name,
        entry="",
        params={},
        exact_params={},
        blocks=blocks,
        limits=_limits(config, blocks),
        policy=config.policy or DEFAULT_POLICY,
        policy_options=config.policy_options,
        own=list(map(str, own_folders.real_paths(own_folders.as_typed(config.own)))),
        threads=config.threads or 1,
        folders=config.folders,
        unsaved=unsaved.absolute(config.unsaved),
        rank_bytes=0 if config.memory is None else _memory_bytes(config.memory),
    )
    return structs.replace(spec, stall_s=config.stall_s or spec.stall_s)


def _memory_bytes(text: str) -> int:
    """Units are powers of 1,024, as for Slurm. A bare number is refused, since Slurm would take it for megabytes."""
    found = re.fullmatch(r"\s*(\d{1,15}(?:\.\d*)?|\.\d+)\s*([KMGT])(?:i?B)?\s*", text, re.ASCII | re.IGNORECASE)
    size_bytes = round(float(found[1]) * 1024 ** " KMGT".index(found[2].upper())) if found else 0
    if not 0 < size_bytes <= MAX_RANK_BYTES:
        raise ConfigError(f"`memory` is {text!r:.50}; give a size with its unit, such as 500M or 1.5G, up to 64T")
    return size_bytes


def compare_params(old: dict[str, Any], new: dict[str, Any]) -> str:
    """Says which parameters a job keeps from the job that it starts from, and which differ."""
    kept = [key for key in new if key in old and same(old[key], new[key])]
    before = {key: f"{old[key]!r:.60}" if key in old else "not set" for key in new if key not in kept}
    lists = {
        "kept": [f"{key}={new[key]!r:.60}" for key in kept],
        "changed": [f"{key}={new[key]!r:.60} (was {text})" for key, text in before.items()],
        "dropped, as the new code does not take them": [f"{key}={old[key]!r:.60}" for key in old if key not in new],
    }
    return "\n".join(f"Parameters {title}: {', '.join(items)}" for title, items in lists.items() if items)


def as_file(target: str) -> str:
    """Turns package.module:Class into a file's name. As for `python -m`, the current folder is searched first."""
    source, name = split_target(target)
    if source.endswith(".py"):
        return target
    if file := _module_in(Path.cwd(), source):
        return f"{file}:{name}"
    if source in sys.stdlib_module_names:
        raise ConfigError(f"{source} is a module of Python's own; name a file of yours as {source}.py:{name}")
    top, *inner = source.split(".")
    with suppress(ImportError, ValueError):
        package = importlib.util.find_spec(top)
        for place in (package and package.submodule_search_locations) or ():
            if file := _file_of(Path(place, *inner)):
                return f"{_marked(Path(file), source)}:{name}"
        if (module := importlib.util.find_spec(source)) and module.origin:  # last, since it runs a package's code here
            return f"{_marked(Path(module.origin), source)}:{name}"
    raise ConfigError(f"there is no module called {source}; name a job as FILE.py:Class or package.module:Class")


def _module_in(folder: Path, module: str) -> str | None:
    if not module or module in sys.stdlib_module_names or module.startswith("ebbtide."):
        return None
    file = _file_of(folder.joinpath(*module.split(".")))
    if file and "." in module:
        return f"{folder}{PACKAGE_MARK}{Path(file).relative_to(folder)}"
    return file and _marked(Path(file), module)


def _file_of(module: Path) -> str | None:
    return next(filter(os.path.isfile, [f"{module}/__init__.py", f"{module}.py"]), None)


def _marked(file: Path, module: str) -> str:
    """The path of a module's file, marked so that a worker imports it within its package, if it has one."""
    if not (root := package_root(file, module)):
        return str(file)
    if not any((root / folder / "__init__.py").exists() for folder in file.relative_to(root).parents[:-1]):
        return str(file)  # plain folders run no code, and may hold far more than the job needs
    return f"{root}{PACKAGE_MARK}{file.relative_to(root)}"


def _limits(config: JobConfig, blocks: int) -> Limits:
    parts = "ranks" if config.command else "blocks"
    for key in ("workers", "min_workers", "max_workers"):
        if (given := getattr(config, key)) and given > blocks:
            raise ConfigError(
                f"`{key}` is {given}, but the job has {blocks} {parts} and each worker needs one; "
                f"lower it, or give the job more {parts}"
            )
        if given and given > MAX_WORKERS:
            raise ConfigError(f"`{key}` is {given}, but a job may have at most {MAX_WORKERS} workers")
    least, most = config.min_workers or 1, config.max_workers or min(blocks, MAX_WORKERS)
    if least > most:
        raise ConfigError(f"`min_workers` ({least}) is above `max_workers` ({most}); swap or change them")
    workers = config.workers or max(least, min(DEFAULT_WORKERS, most))
    if not least <= workers <= most:
        raise ConfigError(f"`workers` ({workers}) must lie from `min_workers` ({least}) to `max_workers` ({most})")
    if (config.threads or 1) > 1:  # threads that spin while they wait are slow on fewer cores, and look busy
        least = config.min_workers or workers
    limits = Limits(workers, least, most, max_time_s=config.max_time_s or None, max_cost=config.max_cost or None)
    limits = structs.replace(limits, reference_s=config.reference_s, reference_iterations=config.reference_iterations)
    limits = structs.replace(limits, priority=config.priority, preemptible=config.preemptible)
    return structs.replace(limits, stretch=config.stretch or limits.stretch)
