"""Every Python name that the manuals of 0.2.0 and 0.3.0 showed still works. Add to these lists, and never remove."""

import importlib
import pkgutil
import subprocess
import sys

import pytest

from ebbtide.client.submission import as_file

NAMES = [
    "ebbtide:Client.connect",
    "ebbtide:Graph",
    "ebbtide:Grid",
    "ebbtide:Input",
    "ebbtide:Job",
    "ebbtide:JobError",
    "ebbtide:PROC_NULL",
    "ebbtide:Request.Waitall",
    "ebbtide:Sweep.product",
    "ebbtide:run",
    "ebbtide.client:ClientError",
    "ebbtide.cloud.simulated.client:SimulatedProvider.strike",
    "ebbtide.cloud.simulated.messages:PauseMachine",
    "ebbtide.cluster:ConfigError",
    "ebbtide.examples.heat:Heat",
    "ebbtide.job.values:loads",
    "ebbtide.replay.run:replay",
    "ebbtide.simulate.run:simulate",
    "ebbtide.store.servers.plan:plan_stores",
    "ebbtide.workload.generate:generate",
    "ebbtide.workload.synthetic:Synthetic",
]

# The modules that are run with `python -m`, and what each prints when it is given no arguments.
PROGRAMS = {
    "ebbtide.arithmetic.probes": "numpy:",
    "ebbtide.replay.answers": "WORKLOAD.json",
    "ebbtide.store.servers.etcd": "usage:",
    "ebbtide.store.servers.garage": "usage:",
}


@pytest.mark.parametrize("name", NAMES)
def test_a_documented_name_can_be_imported_and_reached_by_its_dots(name):
    found = pkgutil.resolve_name(name)
    assert pkgutil.resolve_name(name.replace(":", ".").replace(".", ":", 1)) == found


@pytest.mark.parametrize("module", PROGRAMS)
def test_a_documented_program_runs(module):
    done = subprocess.run([sys.executable, "-W", "error", "-m", module], capture_output=True, text=True)
    assert "Traceback" not in done.stderr
    assert PROGRAMS[module] in done.stdout + done.stderr


def test_an_old_name_gives_the_same_module_as_the_new_one():
    old = importlib.import_module("ebbtide.workload.synthetic")
    assert old is importlib.import_module("ebbtide.lab.workload.synthetic")
    assert old.__spec__.name == "ebbtide.lab.workload.synthetic"


def test_the_old_job_target_names_the_same_file():
    assert as_file("ebbtide.workload.synthetic:Synthetic") == as_file("ebbtide.lab.workload.synthetic:Synthetic")


def test_a_module_that_a_moved_package_lacks_is_not_found():
    with pytest.raises(ModuleNotFoundError, match=r"ebbtide\.workload\.absent"):
        importlib.import_module("ebbtide.workload.absent")
