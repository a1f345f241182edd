"""A Python job's whole folder is shipped, and the build at submission is a rank that is confined to a copy of it."""

import importlib
import os
import sys
import tempfile

import numpy as np
import pytest

from ebbtide import JobError
from ebbtide.base.tomlfile import ConfigError
from ebbtide.client.submission import JobConfig, as_target, load_job_config, prepare
from ebbtide.job.loading import whole_folder
from ebbtide.job.loading.project import find_project
from ebbtide.local import first_build
from ebbtide.snapshot.host import Host
from ebbtide.snapshot.setup import Mode
from tests.job.test_projects import JOB, VALUE
from tests.job.test_shipping import write

IMPORTS = "import glob, importlib, os, pathlib, pkgutil, runpy, shutil, sqlite3, subprocess, sys, numpy\n"
CHANGES = [
    "open(path, 'w').close()",
    "print('more', file=open(path, 'a'), flush=True); assert open(path).read() == 'keptmore\\n'",
    "numpy.memmap(path, 'u1', 'r+')[0] = 0",
    "os.remove(path); assert not os.path.exists(path)",
    "os.rename(path, path + '.old'); assert open(path + '.old').read() == 'kept'",
    "os.truncate(path, 1)",
    "os.chmod(path, 0o600)",
    "shutil.copy2(path, path + '.copy', follow_symlinks=False)",
    "subprocess.run(['sh', '-c', 'echo > $0', path], check=True); assert open(path).read() == '\\n'",
]


@pytest.fixture
def project(tmp_path, monkeypatch):
    (folder := tmp_path / "project").mkdir()
    monkeypatch.chdir(folder)
    return folder


@pytest.fixture
def result_after_edits(shared_cluster, tmp_path):
    """What the job gives, if every file of the user's is spoilt while it waits."""

    def result(target="job.py:Solver", **options):
        submission = prepare(JobConfig(target, **options))
        for file in tmp_path.rglob("*"):
            if file.is_file() and file.suffix != ".npy":
                file.write_text("def value(): return 250")
        with shared_cluster.client() as client:
            job = client.wait(client.send(submission).id, 120)
            return job.error or client.result(job.id)

    return result


def build(*include, **options):
    return first_build.build("job.py:Solver", include, {}, **options)


def contents(folder):
    return {path: (path.is_file() and path.read_bytes(), path.stat().st_mode) for path in folder.rglob("*")}


def test_no_change_that_the_build_makes_reaches_the_users_files(tmp_path, project, monkeypatch):
    folders = ".", "inner", "link", "../beside", f"{project}/absolute", f"{tmp_path}/on_path"
    paths = {f"{folder}/{number}": change for folder in folders for number, change in enumerate(CHANGES)}
    (tmp_path / "far").mkdir()
    (project / "link").symlink_to(tmp_path / "far")
    lines = [f"path = os.path.join(os.path.dirname(__file__), {path!r}); {change}" for path, change in paths.items()]
    lines.append(f"shutil.rmtree('results'); os.mkdir('results'); assert not os.path.exists('{project}/results/a')")
    write(project, dict.fromkeys([*paths, "results/a/b"], "kept") | {"job.py": JOB.format(IMPORTS + "\n".join(lines))})
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    before = contents(tmp_path)
    build("../beside", variables={"PYTHONPATH": "../on_path"})
    assert contents(tmp_path) == before


@pytest.mark.parametrize("change", [CHANGES[0], CHANGES[3], CHANGES[6], CHANGES[8]])
def test_a_build_that_would_change_a_file_elsewhere_is_stopped_unless_that_is_unsaved(tmp_path, project, change):
    write(tmp_path, {"log": "kept", "project/job.py": JOB.format(f"{IMPORTS}path = '{tmp_path}/log'; {change}")})
    before = contents(tmp_path)
    with pytest.raises(JobError, match=f"(?s)would change {tmp_path}/log.*--unsaved"):
        build()
    assert contents(tmp_path) == before
    build(unsaved=[str(tmp_path)])
    assert contents(tmp_path) != before


def test_a_build_may_make_the_folder_that_matplotlib_makes_when_it_is_imported(tmp_path, project, monkeypatch):
    (home := tmp_path / "home").mkdir()
    monkeypatch.setenv("HOME", str(home))
    write(project, {"job.py": JOB.format(f"{IMPORTS}os.makedirs(os.path.expanduser('~/.config/matplotlib'))")})
    build()
    assert (home / ".config/matplotlib").is_dir()


def test_blocks_run_the_modules_as_they_were_submitted(project, monkeypatch, result_after_edits):
    ways = {  # a module's file, and code that loads it as `found`
        "popped/a.py": "sys.path.insert(0, 'popped'); import a as found; sys.path.pop(0)",
        "absolute/b.py": f"sys.path.insert(0, '{project}/absolute'); import b as found",
        "both/c.py": f"sys.path.insert(0, '{project}/both/'); import c as found; assert sys.path.pop(0)[-1] == '/'",
        "wave.py": "found = importlib.import_module('WAVE'.lower())",
        "sched.py": "found = __import__('SCHED'.lower())",
        "on_path/d.py": "import d as found",
        "../beside/e.py": "import e as found",
        "plugs/f.py": "sys.path += glob.glob('plug*'); found = __import__(next(pkgutil.iter_modules(['plugs']))[1])",
        "settings/g.py": "found = type('Settings', (), runpy.run_path('settings/g.py'))",
    }
    top = "".join(f"{load}\ngot[{file!r}] = found.value()\n" for file, load in ways.items())
    child = "subprocess.check_output([sys.executable, '-c', 'import d; print(d.value())'])"
    late = f"def value():\n    import late\n    return got | dict(late=late.value(), child=int({child}))"
    write(project, dict.fromkeys([*ways, "on_path/late.py"], VALUE))
    write(project, {"job.py": JOB.format(f"{IMPORTS}got = dict()\n{top}{late}")})
    monkeypatch.setenv("PYTHONPATH", f"{project}/on_path:../beside", prepend=os.pathsep)
    assert result_after_edits() == dict.fromkeys([*ways, "late", "child"], 42)


def test_blocks_read_data_as_it_was_submitted_by_whatever_path(tmp_path, project, monkeypatch, result_after_edits):
    module = "import pathlib\ndef table(): return pathlib.Path(__file__).with_name('table').read_text()"
    paths = [f"{project}/deck", f"{tmp_path}/src/m/table", "../common/mesh"]
    top = f"from m import table\ndef value(): return [table(), *(open(path).read() for path in {paths})]"
    write(project, dict.fromkeys(paths, "old") | {"job.py": JOB.format(top), "../src/m/__init__.py": module})
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/src", prepend=os.pathsep)
    assert result_after_edits(include=["../common"]) == ["old"] * 4


def test_a_search_finds_the_folders_files_whenever_it_begins(project, result_after_edits):
    top = "KEPT = (path.name for folder in ['cases'] for path in pathlib.Path(folder).glob('*'))\n"
    top += "def value(): return sorted(KEPT), sorted(os.listdir('cases'))"
    write(project, {"cases/a": "", "cases/b": "", "job.py": JOB.format(IMPORTS + top)})
    assert result_after_edits() == (["a", "b"], ["a", "b"])


@pytest.mark.parametrize(
    "top", ["os.path.exists('../common/table.py')", "sys.path.append('../common'); import table", "glob.glob('../c*')"]
)
def test_what_the_build_finds_above_the_folder_must_be_shipped_or_listed(tmp_path, project, top):
    write(tmp_path, {"common/table.py": "", "project/job.py": JOB.format(IMPORTS + top)})
    with pytest.raises(JobError, match=rf"--include {tmp_path}/common`.*`\.\./common`"):
        build()
    assert tmp_path / "common/table.py" in build(f"{tmp_path}/common")[0].files
    write(project, {".ebbtideignore": "../common"})
    assert tmp_path / "common" not in build()[0].files


def test_only_the_projects_own_folders_of_pythonpath_are_shipped(tmp_path, project, monkeypatch):
    own = {"job.py": JOB.format(""), "../src/a.py": "", "../src/.ebbtideignore": "*.h5"}
    write(project, own | {"../src/old.h5": "", "../pip/a-1.dist-info/RECORD": ""})
    monkeypatch.setenv("PYTHONPATH", f"../src:../pip:../absent:{os.path.dirname(os.__file__)}")
    assert {path for path in build()[0].files if path.is_file()} == {(project / name).resolve() for name in own}


def test_an_installed_job_ships_none_of_its_neighbours(tmp_path, project, monkeypatch, result_after_edits):
    own = {"solver/__init__.py": "", "solver/job.py": JOB.format("import library\n" + VALUE)}
    write(folder := tmp_path / "site-packages", own | {"library.py": ""})
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
    chosen, built = first_build.build(target := f"{folder}/./solver/job.py:Solver", [], {})
    assert chosen.files == [folder / name for name in ("solver", *own)] and "library" in built.installed
    assert result_after_edits(target) == 42


def test_a_linked_script_imports_from_beside_its_real_file(tmp_path, project, result_after_edits):
    job = JOB.format("import model\ndef value(): return model.value(), open('case.txt').read()")
    write(tmp_path, {"solver/job.py": job, "solver/model.py": VALUE, "project/model.py": "", "project/case.txt": "a"})
    (project / "job.py").symlink_to("../solver/job.py")
    assert result_after_edits() == (42, "a")


def test_a_job_files_module_is_the_one_beside_it(tmp_path, project):
    write(tmp_path, {"b/job.toml": 'target = "flow:Solver"', "b/flow.py": "", "project/flow.py": ""})
    assert find_project(load_job_config("../b/job.toml").target).file == tmp_path / "b/flow.py"


@pytest.mark.parametrize("by_class", [False, True])
def test_a_packages_module_runs_after_its_package(tmp_path, project, monkeypatch, by_class, result_after_edits):
    value = f"sys.modules['some_package'].SETTING + int(open('{tmp_path}/src/two').read())"
    job = JOB.format(f"import sys\ndef value(): return {value}")
    write(tmp_path, {"src/some_package/__init__.py": "SETTING = 40", "src/some_package/job.py": job, "src/two": "2"})
    monkeypatch.syspath_prepend(tmp_path / "src")
    target = "some_package.job:Solver"
    if by_class:
        target = as_target(importlib.import_module("some_package.job").Solver)
        del sys.modules["some_package"], sys.modules["some_package.job"]
    assert result_after_edits(target) == 42
    assert "some_package" not in sys.modules


def test_a_class_is_submitted_by_the_name_that_means_it(project, monkeypatch):
    factory = "import ebbtide\ndef make():\n    class Solve(ebbtide.Job): pass\n    return Solve\n"
    write(project, {"factory.py": factory + "Solve, Fourth = make(), make()"})
    monkeypatch.syspath_prepend(project)
    module = importlib.import_module("factory")
    assert as_target(module.Fourth) == f"{project}/factory.py:Fourth"
    with pytest.raises(ConfigError, match="no name at the top"):
        as_target(module.make())
    write(project, {"factory.py": factory + "Solve = make()\nif __name__ == '__main__':\n    Solve = make()"})
    monkeypatch.setitem(sys.modules, "__main__", sys.modules.pop("factory"))
    module.Solve.__module__ = "__main__"
    with pytest.raises(ConfigError, match="set in the main block"):
        as_target(module.Solve)


@pytest.mark.parametrize(
    ("line", "message"), [("max_cost = 5", "move it to the top"), ("V = 3.10", "in quotes"), ("N = 1e6", "in quotes")]
)
def test_a_line_under_env_that_would_not_do_what_it_says_is_refused(project, line, message):
    write(project, {"job.toml": 'target = "job.py:Solver"\n[env]\nDT = 0.25\n'})
    assert load_job_config("job.toml").env == {"DT": 0.25}
    write(project, {"job.toml": f'target = "job.py:Solver"\n[env]\n{line}\n'})
    with pytest.raises(ConfigError, match=message):
        load_job_config("job.toml")


def test_inputs_are_not_shipped_twice_and_blocks_still_find_them(project, monkeypatch, result_after_edits):
    monkeypatch.setattr(whole_folder, "MOST_BYTES", 4000)
    top = "PARTS = [ebbtide.Input(name) for name in sorted(glob.glob('*.npy'))]\nFIRST = PARTS[0][0]\n"
    write(project, {"job.py": JOB.format(IMPORTS + top + "def value(): return [FIRST, *(one[-1] for one in PARTS)]")})
    np.save("a.npy", np.arange(1 << 20))
    np.save("b.npy", [7])
    assert build()[0].files == [project, project / "job.py"]
    assert result_after_edits() == [0, (1 << 20) - 1, 7]


def test_a_job_may_write_an_input_itself(project):
    top = "ebbtide.Input('a.bin'); numpy.save('made.npy', [7]); ebbtide.Input(os.path.abspath('made.npy'))"
    write(project, {"a.bin": "a", "made.npy": "older", "job.py": JOB.format(IMPORTS + top)})
    named, made = build()[1].inputs
    assert named.path == str(project / "a.bin")
    assert np.load(made.path).tolist() == [7]


def test_the_build_gets_a_large_file_that_it_reads(project):
    write(project, {"job.py": JOB.format("assert open('table', 'rb').read()[-1] == 7")})
    (project / "table").write_bytes(bytes([7]) * (first_build.LARGE_BYTES + 1))
    assert project / "table" in build()[0].files


@pytest.mark.parametrize("top", ["", "open('old/dump').close()"])
def test_a_folder_over_the_limit_is_refused_with_what_to_do(project, top):
    write(project, {"old/dump": "", "job.py": JOB.format(top)})
    os.truncate("old/dump", 1 << 40)  # which nothing may try to copy
    with pytest.raises(JobError, match=r"holds over 1.* GiB, much of it in old.*\.ebbtideignore.*--include"):
        build()


@pytest.mark.parametrize(("name", "text"), [(".env", "API_KEY=abc"), ("a.pem", "-----BEGIN PRIVATE KEY-----\nabc")])
def test_a_secret_that_the_build_reads_must_be_named(project, name, text):
    write(project, {name: text, "job.py": JOB.format(f"os = __import__('os'); os.system('cat {name}')")})
    with pytest.raises(JobError, match=f"needs {project / name}, .*--include"):
        build()
    assert project / name in build(name)[0].files


def test_a_block_that_opens_a_key_which_nobody_has_named_is_stopped(project, shared_cluster):
    top = "def value(): return [open(name).read() for name in glob.glob('data/*') if os.path.isfile(name)]"
    write(project, {"data/key.pem": "-----BEGIN PRIVATE KEY-----\nabc", "job.py": JOB.format(IMPORTS + top)})
    with shared_cluster.client() as client:
        error = client.wait(client.submit("job.py:Solver", include=["data"]).id, 120).error
    assert "data/key.pem, which was not shipped" in error


def test_a_hidden_file_is_no_secret_for_a_number_or_a_switch(project):
    write(project, {"job.py": JOB.format(""), "store/.zattrs": '{"low_pass": 0.3, "n_pass": 2, "use_key": true}'})
    assert project / "store/.zattrs" in build()[0].files


def test_a_job_from_another_folder_finds_the_files_of_the_job_that_it_starts_from(tmp_path, shared_cluster):
    paths = ["mine", "../above", f"{tmp_path}/results/owned"]
    step = f"def step(self, block, state): return [open(path, 'w').write('old') for path in {paths}] != []"
    first = JOB.format(VALUE).replace("def step(self, block, state): return True", step)
    second = JOB.format(f"def value(): return [open(path).read() for path in {paths}]")
    write(tmp_path, {"a/b/c/job.py": first, "d/job.py": second, "results/notes": ""})
    options = {"include": [f"{tmp_path}/results"]}
    with shared_cluster.client() as client:
        source = client.wait(client.submit(f"{tmp_path}/a/b/c/job.py:Solver", **options).id, 120)
        job = client.wait(client.submit(f"{tmp_path}/d/job.py:Solver", from_job=source.id, **options).id, 120)
        assert (job.error or client.result(job.id)) == ["old"] * 3


def test_on_a_host_that_allows_no_tracing_the_build_still_changes_only_its_copy(tmp_path, project, monkeypatch):
    top = "for path in 'log', 'link': open(path, 'w').close()\nassert ebbtide.Input('a.bin')[0] == 97"
    write(project, {"log": "kept", "a.bin": "a", "../far": "kept", "job.py": JOB.format(top)})
    (project / "link").symlink_to(tmp_path / "far")
    monkeypatch.setattr(first_build, "this_host", lambda: Host(Mode.UNTRACED, "", ""))
    monkeypatch.setattr(first_build.fresh, "call", lambda function, folder, may_fork: function())
    assert len(build()[1].inputs) == 1
    assert (project / "log").read_text() == (tmp_path / "far").read_text() == "kept"
