"""Ordinary project layouts are shipped whole, and load from their bundle in a process that has nothing else."""

import io
import os
import re
import shutil
import zipfile

import pytest

from ebbtide import JobError
from ebbtide.client.submission import JobConfig, prepare
from ebbtide.job.loading import shipping
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.rank.local import LocalRanks
from tests.job.test_shipping import write

JOB = """
import ebbtide
{}
class Solver(ebbtide.Job):
    blocks = 1
    def setup(self, block): return {{}}
    def step(self, block, state): return True
    def result(self, block, state): return value()
"""
VALUE = "def value(): return 42"
PACKAGE = {"pkg/__init__.py": "", "pkg/a.py": VALUE}
IN_POOL = """
def value():
    import multiprocessing
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        return pool.apply(answer)
def answer(): return 42
"""
USES_RANDOM = "import random, numpy.random, tempfile\ndef value(): return random.randint(42, 42)"

# The target, the top of its file, and the project's other files.
LAYOUTS = {
    "namespace package": ("job.py", "from lab.flow.a import value", {"lab/flow/a.py": VALUE}),
    "relative import": ("pkg/job.py", "from .a import value", PACKAGE),
    "own package by name": ("pkg/job.py", "from pkg.a import value", PACKAGE),
    "own namespace package": ("lab/flow/job.py", "from lab.a import value", {"lab/a.py": VALUE}),
    "relative import in a namespace": ("lab/flow/job.py", "from ..a import value", {"lab/a.py": VALUE}),
    "script beside __init__.py": ("pkg/job.py", "from a import value", PACKAGE),
    "script and package imports": ("pkg/job.py", "import pkg.a\nfrom a import value", PACKAGE),
    "scripts folder": ("scripts/job.py", "from pkg.a import value", PACKAGE),
    "by module": ("pkg.job", USES_RANDOM, {**PACKAGE, "pkg/random.py": "raise SystemExit('not this one')"}),
    "a package's __main__": ("pkg/__main__.py", "from .a import value", PACKAGE),
    "a pool in a package": ("pkg/job.py", "from . import a" + IN_POOL, PACKAGE),
    "a pool in __main__.py": ("__main__.py", IN_POOL, {}),
    "a pool in wave.py": ("wave.py", IN_POOL, {}),
    "data beside a module": (
        "pkg/job.py",
        "from . import a\ndef value(): return int(open('table.txt').read())",
        {**PACKAGE, "pkg/table.txt": "42"},
    ),
    "imported by name": ("job.py", "value = __import__('a').value", {"a.py": VALUE}),
    "a folder put on the path": (
        "job.py",
        "import sys; sys.path.append('src')\nfrom a import value",
        {"src/a.py": VALUE},
    ),
    "a neighbouring folder put on the path": (
        "run/job.py",
        "import sys; sys.path.append('../lib')\ndef value():\n    import a\n    return a.value()",
        {"lib/a.py": VALUE},
    ),
    "named like a standard module": ("random.py", USES_RANDOM, {}),
    "named like an installed module": ("scipy.py", "import scipy.sparse\n" + VALUE, {}),
    "beside an unrelated random.py": ("job.py", "import numpy.random, tempfile\n" + VALUE, {"random.py": "1 / 0"}),
    "a helper that hides an imported module": ("job.py", "from msgspec import value", {"msgspec.py": VALUE}),
    "a broken file that nothing imports": ("job.py", "from pkg.a import value", {**PACKAGE, "pkg/old.py": "print 1"}),
    "an executable": (
        "job.py",
        "import subprocess\ndef value(): return int(subprocess.check_output('./tool'))",
        {"tool": "#!/bin/sh\necho 42"},
    ),
}


def result_of(folder, entry):
    with LocalRanks(1) as ranks:
        ranks.ends[0].start(JobSpec("job", entry, {}, 1, Limits(1, 1, 1), "fixed"), str(folder))
        ranks.setup()
        return ranks.finish(0).result


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_project_runs_from_its_bundle(tmp_path, monkeypatch, layout):
    source, top, others = LAYOUTS[layout]
    project, worker = tmp_path / "project", tmp_path / "worker"
    file = source if source.endswith(".py") else source.replace(".", "/") + ".py"
    write(project, {file: JOB.format(top), **others})
    if "tool" in others:
        (project / "tool").chmod(0o755)
    monkeypatch.chdir(project)
    submission = prepare(JobConfig(f"{source}:Solver", include=["../lib"] if "../lib" in top else []))
    shipping.unpack(submission.code, worker)
    monkeypatch.chdir(tmp_path)
    shutil.rmtree(project)
    assert result_of(f"{worker}{submission.spec.directory[0]}", submission.spec.entry) == 42


def test_a_bundle_that_records_no_modes_still_loads(tmp_path):
    """Version 0.2.0 wrote members like these."""
    archive = io.BytesIO()
    with zipfile.ZipFile(archive, "w") as zipped:
        for name, text in {"__init__.py": "", "a.py": VALUE, "job.py": JOB.format("from a import value")}.items():
            zipped.writestr(zipfile.ZipInfo(name), text, zipfile.ZIP_DEFLATED)
    shipping.unpack(archive.getvalue(), tmp_path)
    assert result_of(tmp_path, "job.py:Solver") == 42


def test_a_helper_may_hide_a_standard_module(tmp_path):
    write(tmp_path, {"job.py": JOB.format("from json import value"), "json.py": VALUE})
    assert result_of(tmp_path, "job.py:Solver") == 42


def test_a_file_name_that_is_not_utf_8_is_refused_by_name(tmp_path):
    write(tmp_path, {"job.py": JOB.format(VALUE), os.fsdecode(b"mesh-\xe9.dat"): ""})
    with pytest.raises(JobError, match=re.escape(r"mesh-\udce9.dat")):
        prepare(JobConfig(f"{tmp_path}/job.py:Solver"))
