"""The tutorial, as a newcomer would type it."""

import re

import pytest

from tests.conftest import run_command
from tests.docs.pages import ROOT, listings, shell


@pytest.mark.heavy
@pytest.mark.timeout(900)
def test_the_tutorial(tmp_path):
    _, copy = listings("docs/tutorial.md", "console")[0].replace("$ ", "").splitlines()  # test_readme.py installs
    reference, *others = listings("docs/tutorial.md", "sh")
    # The run under `mpiexec` takes minutes, so it has a folder of its own and goes on beside the other steps.
    steps = f"mkdir ../plain; cp flame.py ../plain; (cd ../plain\n{reference}) & plain=$!\n{''.join(others)}"
    steps = steps.replace("\ncmp ", "\nwait $plain; mv ../plain/expected.npy .\ncmp ")
    # The job has to outlast the steps on a quick host, and a slow host has to reach the states that they show.
    steps = re.sub(
        r"sleep \d+; (ebbtide status flame)", r"until \1 | grep ' [1-9][0-9]* saved'; do sleep 1; done", steps
    )
    steps = re.sub(r"sleep \d+; (ebbtide logs flame)", r"until \1 | grep 'attempt 2 begins'; do sleep 1; done", steps)
    script = f"trap 'kill -9 $(jobs -p) || true' EXIT\n{copy.replace('~', str(tmp_path))}\n{steps}\nwait $alpha"
    try:
        printed = shell(script, ROOT)
    finally:
        run_command("down", "--now", "-C", tmp_path / "tutorial" / ".ebbtide", cwd=tmp_path, status=None)
    for shown in "runs at 2 workers", "runs at 4 workers", "attempt 2 begins from iteration", "The same bits.", "USD":
        assert shown in printed
