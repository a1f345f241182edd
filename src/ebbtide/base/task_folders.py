"""Finds the temporary folders of tasks whose supervisors could not remove them, as after a power cut."""

import glob
from pathlib import Path

TEMPORARY_LINK = ".temporary"  # the suffix of a link to a task's temporary folder, beside the task's own folder


def temporary_folders(machine: Path) -> list[Path]:
    """`machine` is the directory of an agent that has ended."""
    folders = (Path(machine, link).resolve() for link in glob.glob(f"jobs/*/*{TEMPORARY_LINK}", root_dir=machine))
    return [folder for folder in folders if folder.name.startswith("ebb-")]
