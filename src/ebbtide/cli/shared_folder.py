"""Asks for the shared folder of a cluster on several hosts, if its file does not mention one."""

import json
import os
import re
import sys
import tomllib
from contextlib import suppress
from pathlib import Path

import click

from ebbtide.base.tomlfile import ConfigError, absolute_folder
from ebbtide.cli import output
from ebbtide.cluster.config import ClusterConfig

_WITHOUT = "Without one, a job can write files only with `--folders each`, and no rank then sees another's."
_STORES_HEADER = re.compile(r"^[ \t]*\[[ \t]*stores[ \t]*\].*\n", re.MULTILINE)


def is_unsaid(config: ClusterConfig) -> bool:
    return config.spread and config.stores.shared is None


def note_if_unsaid(config: ClusterConfig) -> None:
    if is_unsaid(config):
        output.remark(
            f"This cluster has no shared folder. {_WITHOUT} Under [stores] in the cluster file, set `shared` to a "
            'folder that every host mounts at the same path, or to "" if there is none.'
        )


def ask(file: Path) -> None:
    """The answer goes into the cluster file, from which every later `configure` starts. A script is not asked."""
    if not (sys.stdin.isatty() and sys.stderr.isatty() and os.access(file, os.W_OK)):
        return
    output.remark(f"A job's ranks share their files in a folder that every host mounts at the same path. {_WITHOUT}")
    while True:
        answer = click.prompt("Shared folder, or Enter for none", "", show_default=False, err=True).strip()
        try:
            folder = answer and absolute_folder("stores.shared", answer, Path.cwd())
            break
        except ConfigError as error:
            output.remark(str(error))
    line, text = f"shared = {json.dumps(folder, ensure_ascii=False)}", file.read_text("utf-8-sig") + "\n"
    header = _STORES_HEADER.search(text)
    edited = f"{text[: header.end()]}{line}\n{text[header.end() : -1]}" if header else f"{text}[stores]\n{line}\n"
    with suppress(tomllib.TOMLDecodeError):
        if tomllib.loads(edited).get("stores", {}).get("shared") == folder:
            file.write_text(edited, "utf-8")
            return output.remark(f"Wrote `{line}` under [stores] in {file}.")
    raise ConfigError(f"{file} has no [stores] heading of its own; add `{line}` to that table, and configure again")
