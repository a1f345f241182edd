"""Where machines and their tasks keep their folders on a host."""

import glob
from pathlib import Path

TEMPORARY_LINK = ".temporary"  # the suffix of a link to a task's temporary folder, beside the task's own folder


def disk_of(site: Path, machine: str) -> Path:
    """Of one of the machines that share a host, as simulated ones do."""
    return site / "machines" / machine / "disk"


def machine_around(path: Path) -> Path | None:
    """If the path lies on such a disk: its machine's folder, beside which lie those of the others."""
    return next((folder.parent for folder in path.parents if folder.match("machines/*/disk")), None)


def site_around(disk: Path) -> Path:
    """The folder that holds all of the host's machines, given the directory of one's agent."""
    return disk.parents[2] if disk.match("machines/*/disk") else disk


def temporary_folders(machine: Path) -> list[Path]:
    """Those that tasks' supervisors could not remove. `machine` is the directory of an agent that has ended."""
    folders = (Path(machine, link).resolve() for link in glob.glob(f"jobs/*/*{TEMPORARY_LINK}", root_dir=machine))
    return [folder for folder in folders if folder.name.startswith("ebb-")]
