"""The files that a checked job writes in its working directory."""

import filecmp
import shutil
from pathlib import Path

from ebbtide.job import values


def _written(folder: Path, shipped: Path) -> list[Path]:
    """Relative to the folder, which began as a copy of `shipped`."""
    files = [path.relative_to(folder) for path in sorted(folder.rglob("*")) if path.is_file()]
    is_new = (not (shipped / one).is_file() or not filecmp.cmp(shipped / one, folder / one) for one in files)
    return [one for one, new in zip(files, is_new, strict=True) if new and "__pycache__" not in one.parts]


def carry(former: Path, shipped: Path, folder: Path) -> None:
    """Gives a fresh process what the last has written, as a move does."""
    for file in _written(former, shipped):
        (folder / file).parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(former / file, folder / file)


def checksums(folder: Path, shipped: Path) -> dict[str, str]:
    """The order of lines does not count, since blocks may add to one file in any order."""
    lines = ((file, (folder / file).read_bytes().splitlines(keepends=True)) for file in _written(folder, shipped))
    return {str(file): values.checksum(sorted(its_lines)) for file, its_lines in lines}
