"""Bundling a job's code, and unpacking it safely."""

import io
import zipfile

import pytest

from ebbtide import JobError
from ebbtide.client.submission import as_file
from ebbtide.job.loading import shipping
from ebbtide.local import first_build

JOB = """
import ebbtide
class Solver(ebbtide.Job):
    def __init__(self, blocks=2): self.blocks = blocks
    def setup(self, block): return {}
    def step(self, block, state): return True
"""


def blocks_of(target, **params):
    return first_build.build(as_file(target), [], params)[1].blocks


def write(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)


@pytest.mark.parametrize(
    ("target", "include", "message"),
    [
        ("main.py", [], "FILE.py:Class"),
        ("absent.py:Solver", [], "no Python file absent.py"),
        ("broken.py:Solver", [], "broken.py is not valid Python.*line 1"),
        ("main.py:Solver", ["../other"], "nothing in .* matches"),
        ("main.py:Solver", [".."], "holds the job's own folder"),
        ("main.py:Solver", ["*.dat"], "nothing in .* matches"),
    ],
)
def test_a_bad_bundle_is_refused(tmp_path, monkeypatch, target, include, message):
    write(tmp_path, {"main.py": JOB, "broken.py": "def"})
    monkeypatch.chdir(tmp_path)
    with pytest.raises(JobError, match=message):
        first_build.build(target, include, {})


@pytest.mark.parametrize(
    ("source", "entry", "params", "message"),
    [
        (JOB, "main.py:Other", {}, r"called Other \(it has: Solver\)"),
        (JOB, "main.py:Solver", {"size": 1}, "unexpected keyword argument 'size'; it takes blocks"),
        (JOB, "main.py:Solver", {"blocks": "9"}, "blocks must be an int"),
        (JOB.replace("def step", "def stop"), "main.py:Solver", {}, "abstract method.*step"),
        ("raise SystemExit(3)", "main.py:Solver", {}, "(?s)main.py failed to load.*line 1.*SystemExit"),
    ],
)
def test_a_job_that_cannot_be_built_says_why(tmp_path, source, entry, params, message):
    write(tmp_path, {"main.py": source})
    with pytest.raises(JobError, match=message):
        blocks_of(f"{tmp_path}/{entry}", **params)


def test_a_job_named_like_a_module_does_not_replace_it(tmp_path):
    write(tmp_path, {"os.py": "from os import getcwd" + JOB})
    assert blocks_of(f"{tmp_path}/os.py:Solver") == 2


def test_an_installed_job_loads_by_module_name():
    assert blocks_of("ebbtide.examples.heat:Heat", blocks=4) == 4


def test_unpacking_stays_inside_its_folder(tmp_path):
    archive = io.BytesIO()
    with zipfile.ZipFile(archive, "w") as zipped:
        zipped.writestr("../escaped", "")
    shipping.unpack(archive.getvalue(), tmp_path / "code")
    assert not (tmp_path / "escaped").exists()
    with pytest.raises(JobError, match="not a valid zip"):
        shipping.unpack(b"junk", tmp_path)


def test_a_malformed_pattern_is_refused_by_name(tmp_path):
    write(tmp_path, {"job.py": JOB, "data/a.txt": ""})
    with pytest.raises(JobError, match=r"cannot ship data/\*\*\.csv"):
        first_build.build(f"{tmp_path}/job.py:Solver", ["data/**.csv"], {})
