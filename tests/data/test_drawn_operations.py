"""Whatever a job does to its files, it sees and leaves what a plain process does, through moves, resumes and crashes.

`python -m tests.data.test_drawn_operations FIRST COUNT` tries other seeds.
"""

import contextlib
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.conftest import found_under
from tests.data import drawn_operations
from tests.data.rig import KILL, SUSPEND, complete, sweep


def write_job(folder, seed):
    places = itertools.product(range(drawn_operations.BLOCKS), range(drawn_operations.FOLDERS))
    for (rank, number), name in itertools.product(places, drawn_operations.SHIPPED):
        (path := folder / f"local-{rank}-{number}" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f"shipped {name}\n")
    source = Path(drawn_operations.__file__).read_text()
    (folder / "drawn.py").write_text(source.replace("# SEED is set here.", f"SEED = {seed}"))


def play_plainly(folder, steps):
    (temporary := folder.parent / "temporary").mkdir()
    command, environment = [sys.executable, "drawn.py", str(steps)], os.environ | {"TMPDIR": str(temporary)}
    return json.loads(subprocess.check_output(command, cwd=folder, env=environment))


def regular_files(folder):
    found = (path for top in folder.glob("local-*") for path in found_under(top, "*"))
    paths = (path for path in found if path.is_file() and path.resolve() == path)
    return {str(path.relative_to(folder)): path.read_bytes() for path in paths}


def differences(client, folder, seed):
    write_job(folder / "shipped", seed)
    for copy in ("job", "plain"):
        shutil.copytree(folder / "shipped", folder / copy)
    events = random.Random(seed).sample([4, 1, 3, 2, 4, 1, SUSPEND, KILL], 6)
    with contextlib.chdir(folder / "job"):
        job = client.submit("drawn.py:Drawn", {"until": str(folder / "until")}, workers=2, policy="fixed").id
        status = complete(client, job, folder / "until", events)
        seen = client.result(job)
        client.save_files(job, folder / "fetched")
    found = []
    for name, expected in play_plainly(folder / "plain", status.iteration).items():
        for at in [at for at, one in enumerate(expected) if seen[name][at] != one][:1]:
            story = "; ".join(one for one in expected[:at] if isinstance(one, str) and not one.endswith("Error"))
            found.append(f"{name}, after {story!r}\n  saw {seen[name][at]}\n  not {expected[at]}")
    shipped, fetched, left = (regular_files(folder.resolve() / name) for name in ("shipped", "fetched", "plain"))
    fetched = {name: shipped[name] for name in shipped.keys() & left.keys()} | fetched
    unlike = sorted({name for name, _ in fetched.items() ^ left.items()})
    return found or [f"{name} was fetched as {fetched.get(name)}, not {left.get(name)}" for name in unlike]


@pytest.mark.parametrize("seed", range(3))
def test_drawn_operations(in_mode, tmp_path, seed):
    assert not (found := differences(in_mode, tmp_path, seed)), "\n".join(found)


if __name__ == "__main__":
    sweep(differences)
