"""Reads what `sbatch` would: a script's `#SBATCH` lines, and the `SBATCH_*` variables that override them.

Each request is followed, refused, or named as unused. None is passed over in silence.
"""

import re
import shlex
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from ebbtide.base.tomlfile import ConfigError
from ebbtide.cli.batch import values
from ebbtide.cli.batch.endings import Dependency, dependencies


@dataclass
class Directives:
    ntasks: int | None = None
    nodes: int | None = None
    ntasks_per_node: int | None = None
    cpus_per_task: int | None = None
    job_name: str | None = None
    output: str | None = None
    error: str | None = None
    input: str = "/dev/null"
    open_mode: str = "truncate"
    chdir: str = "."
    time_s: float = 0.0  # 0 for no limit
    export: values.Export | None = None
    array: values.Array | None = None
    dependency: list[Dependency] = field(default_factory=list)
    workers: int | None = None  # Ebbtide's own, which only the command line gives
    unused: list[str] = field(default_factory=list)  # as they were written
    unused_values: dict[str, str] = field(default_factory=dict)  # by long name, since Slurm tells a script of some


class _Followed(NamedTuple):
    field: str  # of `Directives`
    read: Callable[[str], object] = str


_FOLLOWED = {
    "ntasks": _Followed("ntasks", values.count),
    "nodes": _Followed("nodes", values.least_nodes),
    "ntasks-per-node": _Followed("ntasks_per_node", values.count),
    "tasks-per-node": _Followed("ntasks_per_node", values.count),
    "cpus-per-task": _Followed("cpus_per_task", values.count),
    "job-name": _Followed("job_name"),
    "output": _Followed("output"),
    "error": _Followed("error"),
    "input": _Followed("input"),
    "open-mode": _Followed("open_mode", values.open_mode),
    "chdir": _Followed("chdir"),
    "workdir": _Followed("chdir"),
    "time": _Followed("time_s", values.seconds),
    "export": _Followed("export", values.Export),
    "array": _Followed("array", values.Array.parse),
    "dependency": _Followed("dependency", dependencies),
}
# Ignoring these would run the script at another time, another number of times, or with other programs or variables.
_REFUSED = {
    "begin": "the script starts at once",
    "hold": "the script starts at once",
    "test-only": "the script would really run",
    "wrap": "put the command in the script",
    "container": "the script runs on this host",
    "export-file": "use --export, or read the file in the script",
}
_UNUSED_WITH_A_VALUE = """account acctg-freq batch bb bbf cluster-constraint clusters comment constraint core-spec
    cores-per-socket cpu-freq cpus-per-gpu deadline delay-boot distribution exclude extra-node-info gid gpu-bind
    gpu-freq gpus gpus-per-node gpus-per-socket gpus-per-task gres gres-flags hint kill-on-invalid-dep licenses
    mail-type mail-user mcs-label mem mem-bind mem-per-cpu mem-per-gpu mincpus network nodefile nodelist
    ntasks-per-core ntasks-per-gpu ntasks-per-socket partition power prefer priority profile qos reservation signal
    sockets-per-node switches thread-spec threads-per-core time-min tmp uid wait-all-nodes wckey"""
# Any value of these follows an equals sign.
_WITHOUT_A_VALUE = """contiguous exclusive get-user-env hold ignore-pbs nice no-kill no-requeue overcommit oversubscribe
    parsable propagate quiet reboot requeue spread-job test-only use-min-nodes verbose wait"""
_KNOWN = {*_FOLLOWED, *_REFUSED, *_UNUSED_WITH_A_VALUE.split(), *_WITHOUT_A_VALUE.split()}
_LETTERS = """A:account a:array b:begin B:extra-node-info c:cpus-per-task C:constraint d:dependency D:chdir e:error
    F:nodefile G:gpus H:hold i:input J:job-name k:no-kill L:licenses m:distribution M:clusters n:ntasks N:nodes o:output
    O:overcommit p:partition q:qos Q:quiet s:oversubscribe S:core-spec t:time v:verbose w:nodelist W:wait x:exclude"""
_BY_LETTER = dict(pair.split(":") for pair in _LETTERS.split())
_BY_VARIABLE = {
    "SBATCH_ARRAY_INX": "array",
    "SBATCH_CONTAINER": "container",
    "SBATCH_ERROR": "error",
    "SBATCH_EXPORT": "export",
    "SBATCH_INPUT": "input",
    "SBATCH_JOB_NAME": "job-name",
    "SBATCH_OPEN_MODE": "open-mode",
    "SBATCH_OUTPUT": "output",
    "SBATCH_TIMELIMIT": "time",
}
_OF_ANOTHER_SCHEDULER = re.compile(r"#(PBS|BSUB|SLURM)\s*-")  # Slurm follows many of these


class _Word(NamedTuple):
    text: str
    line: int


def read_directives(script: str, text: str, environment: Mapping[str, str]) -> Directives:
    """As under `sbatch`, only the lines before the script's first command count."""
    directives, lines = Directives(), text.split("\n")
    header = next(
        (at for at, line in enumerate(lines) if line.strip() and not line.lstrip().startswith("#")), len(lines)
    )
    words, number = deque[_Word](), 0
    try:
        for number, line in enumerate(lines[:header], 1):
            if line.startswith("#SBATCH"):
                words += (_Word(word, number) for word in _split(line.removeprefix("#SBATCH")))
            elif _OF_ANOTHER_SCHEDULER.match(line):
                directives.unused.append(line.strip())
        while words:
            number = words[0].line
            _take_option(directives, words)
    except ValueError as error:
        raise ConfigError(
            f"{script}, line {number}: cannot follow `{lines[number - 1].strip():.200}`: {error}"
        ) from None
    directives.unused += (f"{late} (it follows the first command)" for late in _requests_in(lines[header:]))
    for variable in sorted(name for name in environment if name.startswith("SBATCH_") and environment[name]):
        try:
            _apply(directives, _BY_VARIABLE.get(variable, variable), environment[variable], f"${variable}")
        except ValueError as error:
            raise ConfigError(f"cannot follow ${variable}: {error}") from None
    return directives


def _split(line: str) -> list[str]:
    """Slurm splits as a shell does, but a backslash escapes the next character even within quotes."""
    words, quote, characters = [""], None, iter(line)
    for character in characters:
        if character == "\\":
            words[-1] += next(characters, "")
        elif character == quote or (not quote and character in "\"'"):
            quote = None if quote else character
        elif quote or not (character.isspace() or character == "#"):
            words[-1] += character
        elif character == "#":
            break
        else:
            words.append("")
    if quote:
        raise ValueError(f"its {quote} is not closed")
    return list(filter(None, words))


def _requests_in(lines: list[str]) -> Iterator[str]:
    return (line.removeprefix("#SBATCH").strip() for line in lines if line.startswith("#SBATCH"))


def _take_option(directives: Directives, words: deque[_Word]) -> None:
    """Takes the first word, and the next if that is its value. Slurm reads all the lines as one, with `getopt`."""
    word = words.popleft()
    if word.text in ("hetjob", "packjob"):
        raise ValueError("a job has one program, and ranks of one size")
    value: str | None = None
    if word.text.startswith("--"):
        spelt, has_value, attached = word.text[2:].partition("=")
        name, value = _long_name(spelt), attached if has_value else None
    elif word.text.startswith("-"):
        name, value = _BY_LETTER.get(word.text[1:2], ""), word.text[2:] or None
        if value and name in _WITHOUT_A_VALUE.split() and name != "no-kill":  # further letters, as in -On4
            words.appendleft(_Word(f"-{value}", word.line))
            word, value = _Word(word.text[:2], word.line), None
    else:
        name = ""
    written = [word.text]
    if value is None and name in _KNOWN and name not in _WITHOUT_A_VALUE.split():
        if not words:
            raise ValueError(f"{word.text} lacks its value")
        written.append(value := words.popleft().text)
    _apply(directives, name, value or "", shlex.join(written))


def _long_name(spelt: str) -> str:
    """A name may be cut short. One that is not known may be a site's own, or a newer Slurm's."""
    meant = [spelt] if spelt in _KNOWN else sorted(name for name in _KNOWN if name.startswith(spelt))
    if len(meant) > 1:
        raise ValueError(f"--{spelt} could mean --{meant[0]} or --{meant[1]}")
    return meant[0] if meant else spelt


def _apply(directives: Directives, name: str, value: str, written: str) -> None:
    if name in _REFUSED:
        raise ValueError(_REFUSED[name])
    if followed := _FOLLOWED.get(name):
        setattr(directives, followed.field, followed.read(value))
    else:
        directives.unused.append(written)
        directives.unused_values[name] = value
