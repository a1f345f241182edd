"""`python -m tests.mutation [NAME ...]`: takes each safety rule out of a copy of the source, and sees a test fail."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.mutation.mutant import SEEDS
from tests.mutation.mutants import MUTANTS

ROOT = Path(__file__).parents[2]
TESTS_FAILED = 1  # pytest's status; any other means that it did not get as far


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.mutation", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="only these mutants")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="how many at once")
    parser.add_argument("--seeds", type=int, default=1500, help="how many seeds the simulation may try on a mutant")
    options = parser.parse_args()
    if unknown := set(options.names).difference(mutant.name for mutant in MUTANTS):
        parser.error(f"no mutant is named {', '.join(sorted(unknown))}")
    chosen = [mutant for mutant in MUTANTS if mutant.name in options.names or not options.names]

    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(options.jobs) as threads:
        original = Path(folder, "original")
        for name in ("src", "tests"):
            shutil.copytree(ROOT / name, original / name)
        shutil.copy(ROOT / "pyproject.toml", original)
        # A test that fails anyway would seem to catch everything.
        tests = sorted({mutant.caught_by for mutant in chosen})
        controls = threads.map(lambda test: _run(original, test, options.seeds, options.jobs), tests)
        for test, control in zip(tests, controls, strict=True):
            if control.returncode:
                sys.exit(f"{test} does not pass on the source as it is:\n{control.stdout}{control.stderr}")
        survivors = 0
        catches = threads.map(lambda mutant: _try(original, mutant, options.seeds), chosen)
        for mutant, catch in zip(chosen, catches, strict=True):
            print(f"| `{mutant.name}` | {mutant.rule} | {catch or '**SURVIVED**'} |", flush=True)
            survivors += catch is None
    print(f"{len(chosen) - survivors} of {len(chosen)} caught")
    return bool(survivors)


def _try(original, mutant, seeds):
    """Says what caught it, if anything did."""
    copy = shutil.copytree(original, original.with_name(mutant.name))
    for file, text in mutant.sources(copy / "src/ebbtide").items():
        (copy / "src/ebbtide" / file).write_text(text)
    done = _run(copy, mutant.caught_by, seeds)
    shutil.rmtree(copy)
    if (
        any(f"has no attribute '{name}'" in done.stdout for name in mutant.attributes())
        and "NoneType" not in done.stdout
    ):
        return None  # the edit uses a name that has since been changed, so the failure says nothing about the rule
    if not mutant.caught_by.startswith(SEEDS):
        # An error in a fixture has the same status, but shows only that the edit broke something else.
        found = done.returncode == TESTS_FAILED and re.search(r"^FAILED \S+::(.*)", done.stdout, re.MULTILINE)
        return found[1][:200] if found else None
    found = re.search(r"^seed (\d+): (.*)", done.stdout, re.MULTILINE)
    return found and f"seed {found[1]}: {found[2][:100]}"


def _run(copy, test, seeds, jobs=1):
    simulate = ["tests.sim", "0", "--count", str(seeds), "--stop", "--jobs", str(jobs)]
    command = [
        sys.executable,
        "-m",
        *(simulate if test.startswith(SEEDS) else ["pytest", "-qx", "-rf", "--timeout=120", test]),
    ]
    path = os.pathsep.join([str(ROOT / ".tools" / "bin"), os.environ["PATH"]])
    environment = {**os.environ, "PYTHONPATH": str(copy / "src"), "PATH": path, "COLUMNS": "300"}
    return subprocess.run(command, cwd=copy, env=environment, capture_output=True, text=True, stdin=subprocess.DEVNULL)


if __name__ == "__main__":
    sys.exit(main())
