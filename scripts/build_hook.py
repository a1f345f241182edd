"""Has `pip install` compile the ranks' message library."""

import platform
import runpy
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class BuildLibrary(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        source = Path(self.root) / "src"
        library = runpy.run_path(str(source / "ebbtide" / "fabric" / "library.py"))
        folder = library["library_folder"]()
        if version != "editable":  # an editable install finds the folder in the checkout
            build_data["force_include"][str(folder)] = str(library["IN_A_WHEEL"].relative_to(source))
            build_data["tag"] = f"py3-none-manylinux_{library['GLIBC'].replace('.', '_')}_{platform.machine()}"
            build_data["pure_python"] = False
