"""Reads the README and the manual."""

import os
import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]
MANUAL = sorted(f"docs/{page.name}" for page in (ROOT / "docs").glob("*.md"))
JOURNAL = sorted(f"journal/{entry.name}" for entry in (ROOT / "journal").glob("*.md"))
PAGES = ["README.md", "CHANGELOG.md", "UPGRADING.md", "CONTRIBUTING.md", "tests/mutation/README.md", *MANUAL]
FENCE = re.compile(r"^```(\w*)\n(.*?)^```", re.S | re.M)


def text(page):
    return (ROOT / page).read_text()


def listings(page, language):
    return [code for kind, code in FENCE.findall(text(page)) if kind == language]


def prose(page):
    return FENCE.sub("", text(page))


def shell(script, cwd, **variables):
    """Runs lines of a page in bash, with this environment's `python` and `ebbtide`. Returns what they printed."""
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"} | variables
    done = subprocess.run(
        ["bash", "-euc", script], cwd=cwd, env=environment, capture_output=True, text=True, stdin=subprocess.DEVNULL
    )
    assert done.returncode == 0, f"{script}\n{done.stdout}\n{done.stderr}"
    return done.stdout
