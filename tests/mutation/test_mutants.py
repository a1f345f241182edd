"""Keeps the mutants in step with the source. `python -m tests.mutation` runs them."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.mutation.mutant import SEEDS
from tests.mutation.mutants import MUTANTS

ROOT = Path(__file__).parents[2]


@pytest.mark.parametrize("mutant", MUTANTS, ids=lambda mutant: mutant.name)
def test_a_mutant_still_applies_and_its_test_exists(mutant):
    for file, text in mutant.sources(ROOT / "src" / "ebbtide").items():
        compile(text, file, "exec")
        # A NameError would pass for the test having caught the mutant.
        undefined_names = [sys.executable, "-m", "ruff", "check", "--isolated", "--select", "F821", "-"]
        assert subprocess.run(undefined_names, input=text, text=True, check=False).returncode == 0
    if not mutant.caught_by.startswith(SEEDS):
        file, _, test = mutant.caught_by.partition("::")
        assert f"def {test.partition('[')[0]}(" in (ROOT / file).read_text()


def test_the_manual_lists_every_mutant():
    manual = (ROOT / "tests" / "mutation" / "README.md").read_text()
    assert re.findall(r"^\| `([a-z-]+)` \|", manual, re.MULTILINE) == [mutant.name for mutant in MUTANTS]
