"""The build at submission changes none of the user's files, and the code that it loads is the code that blocks run."""

import importlib
import io
import os
import sys
import tempfile

import numpy as np
import pytest

from ebbtide import JobError
from ebbtide.base.tomlfile import ConfigError
from ebbtide.client.submission import JobConfig, as_target, load_job_config, prepare
from ebbtide.job.loading import first_build, shipping
from ebbtide.job.loading.project import plan
from ebbtide.rank.local import LocalRanks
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
    "os.path.exists(path) and subprocess.run(['sh', '-c', 'echo > $0', path], check=True)",
]


@pytest.fixture
def project(tmp_path, monkeypatch):
    (folder := tmp_path / "project").mkdir()
    monkeypatch.chdir(folder)
    return folder


def contents(folder):
    return {path: (path.is_file() and path.read_bytes(), path.stat().st_mode) for path in folder.rglob("*")}


def result_after_edits(tmp_path, config):
    """What the job gives, if every file of the project is spoilt while it waits."""
    submission = prepare(config)
    for file in tmp_path.rglob("*.py"):
        file.write_text("def value(): return 250")
    shipping.unpack(io.BytesIO(submission.code), worker := tmp_path / "worker")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", submission.environment.variables.get("PYTHONPATH", ""))
        with LocalRanks(1) as ranks:
            ranks.ends[0].start(submission.spec, str(worker))
            ranks.setup()
            return ranks.finish(0).result


def test_no_change_that_the_build_makes_reaches_the_users_files(tmp_path, project, monkeypatch):
    paths = {
        f"{folder}/{number}": change
        for folder in (".", "shipped", "unshipped", "link", "../beside")
        for number, change in enumerate(CHANGES)
    }
    (tmp_path / "far").mkdir()
    (project / "link").symlink_to(tmp_path / "far")
    lines = [f"path = os.path.join(os.path.dirname(__file__), {path!r}); {change}" for path, change in paths.items()]
    lines.append("shutil.rmtree('results'); os.mkdir('results')")
    write(project, dict.fromkeys([*paths, "results/a/b"], "kept") | {"job.py": JOB.format(IMPORTS + "\n".join(lines))})
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    before = contents(tmp_path)
    first_build.build("job.py:Solver", ["shipped"], {})
    assert contents(tmp_path) == before


def test_blocks_run_the_modules_that_the_build_loaded(tmp_path, project, monkeypatch):
    ways = {  # a module's file, and code that loads it as `found`
        "popped/a.py": "sys.path.insert(0, 'popped'); import a as found; sys.path.pop(0)",
        "absolute/b.py": f"sys.path.insert(0, '{project}/absolute'); import b as found",
        "both/c.py": f"sys.path.insert(0, '{project}/both/'); import c as found; assert sys.path.pop(0)[-1] == '/'",
        "wave.py": "found = importlib.import_module('WAVE'.lower())",
        "sched.py": "found = __import__('SCHED'.lower())",
        "json.py": "found = importlib.import_module('JSON'.lower())",
        "on_path/d.py": "import d as found",
        "relative/e.py": "import e as found",
        "plugs/f.py": "sys.path += glob.glob('plug*'); found = __import__(next(pkgutil.iter_modules(['plugs']))[1])",
        "settings/g.py": "found = type('Settings', (), runpy.run_path('settings/g.py'))",
    }
    top = "".join(f"{load}\ngot[{file!r}] = found.value()\n" for file, load in ways.items())
    child = "subprocess.check_output([sys.executable, '-c', 'import d; print(d.value())'])"
    late = f"def value():\n    import late\n    return got | dict(late=late.value(), child=int({child}))"
    write(project, dict.fromkeys([*ways, "on_path/late.py"], VALUE))
    write(project, {"job.py": JOB.format(f"{IMPORTS}got = dict()\n{top}{late}")})
    monkeypatch.setenv("PYTHONPATH", f"{project}/on_path:relative", prepend=os.pathsep)
    assert result_after_edits(tmp_path, JobConfig("job.py:Solver")) == dict.fromkeys([*ways, "late", "child"], 42)


def test_a_folder_that_the_job_makes_afresh_is_empty(project):
    top = "shutil.rmtree('a'); os.makedirs('a/frames'); assert not os.listdir('a/frames')\n"
    top += "subprocess.run(['rm', '-rf', 'b']); os.mkdir('b')"
    write(project, {"a/frames/0": "", "b/0": "", "job.py": JOB.format(IMPORTS + top)})
    assert first_build.build("job.py:Solver", [], {})[0].files == [project / "job.py"]


def test_a_module_from_the_import_path_finds_the_files_around_its_original(tmp_path, project, monkeypatch):
    module = "import pathlib\ndef value(): return (pathlib.Path(__file__).parents[2] / 'setting').read_text()"
    job = JOB.format("import helper, os\nassert os.path.dirname(helper.__file__) == os.getcwd()\nfrom m.a import value")
    write(project, {"jobs/job.py": job, "jobs/helper.py": "", "src/m/a.py": module, "setting": "mine"})
    monkeypatch.setenv("PYTHONPATH", "src:jobs", prepend=os.pathsep)
    assert result_after_edits(tmp_path, JobConfig("jobs/job.py:Solver")) == "mine"


def test_an_installed_job_ships_none_of_its_neighbours(tmp_path, project, monkeypatch):
    own = {"solver/__init__.py": "", "solver/job.py": JOB.format("import library")}
    write(folder := tmp_path / "site-packages", own | {"library.py": ""})
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
    chosen, built = first_build.build(f"{folder}/./solver/job.py:Solver", [], {})
    assert chosen.files == [folder / name for name in own] and "library" in built.seen.installed


def test_a_bundle_may_be_imported_or_mean_something_else(project):
    shipped = {"fuel.py": "BUNDLE = ['UO2'] * 4 + ['MOX']", "pk/a.py": "BUNDLE = ['t']", "pk/t": ""}
    write(project, shipped | {"job.py": JOB.format("import fuel\nfrom pk.a import *")})
    assert project / "pk/t" in first_build.build("job.py:Solver", [], {})[0].files
    write(project, {"job.py": JOB.format("BUNDLE = ['TYPO'.lower()]")})
    with pytest.raises(JobError, match="cannot ship typo"):
        first_build.build("job.py:Solver", [], {})


def test_a_linked_script_imports_from_beside_its_real_file(tmp_path, project):
    job = JOB.format("import model\nBUNDLE = ['case.txt']\ndef value(): return model.value(), open('case.txt').read()")
    write(tmp_path, {"solver/job.py": job, "solver/model.py": VALUE, "project/model.py": "", "project/case.txt": "a"})
    (project / "job.py").symlink_to("../solver/job.py")
    assert result_after_edits(tmp_path, JobConfig("job.py:Solver")) == (42, "a")


def test_a_job_files_module_is_the_one_beside_it(tmp_path, project):
    write(tmp_path, {"b/job.toml": 'target = "flow:Solver"', "b/flow.py": "", "project/flow.py": ""})
    assert plan(load_job_config("../b/job.toml").target).file == tmp_path / "b/flow.py"


@pytest.mark.parametrize("by_class", [False, True])
def test_a_packages_module_runs_after_its_package(tmp_path, project, monkeypatch, by_class):
    job = JOB.format("import sys\ndef value(): return sys.modules['some_package'].SETTING")
    write(tmp_path, {"src/some_package/__init__.py": "SETTING = 42", "src/some_package/job.py": job})
    monkeypatch.syspath_prepend(tmp_path / "src")
    target = "some_package.job:Solver"
    if by_class:
        target = as_target(importlib.import_module("some_package.job").Solver)
        del sys.modules["some_package"], sys.modules["some_package.job"]
    assert result_after_edits(tmp_path, JobConfig(target)) == 42
    assert "some_package" not in sys.modules


def test_a_class_from_a_plain_folder_does_not_ship_that_folder(project, monkeypatch):
    write(project, {"some_cases/job.py": JOB.format(VALUE), "some_cases/results.dat": ""})
    monkeypatch.syspath_prepend(project)
    target = as_target(importlib.import_module("some_cases.job").Solver)
    assert first_build.build(target, [], {})[0].files == [project / "some_cases/job.py"]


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


def test_a_bundle_may_be_computed(project):
    top = "BUNDLE: list = ['a']\nBUNDLE += [f'{\"b\"}']\nBUNDLE.append(pathlib.Path(__file__).with_name('c'))\n"
    top += "BUNDLE.extend(glob.glob('d*'))\ndef later(): import helper"
    shipped = dict.fromkeys("abcde", "") | {"job.py": JOB.format(IMPORTS + top), "helper.py": "BUNDLE: list = ['e']"}
    write(project, shipped | {"other": ""})
    assert {file.name for file in first_build.build("job.py:Solver", [], {})[0].files} == shipped.keys()
    write(project, {"helper.py": "BUNDLE = ['E'.lower()]"})
    with pytest.raises(JobError, match=r"helper\.py computes its BUNDLE"):
        first_build.build("job.py:Solver", [], {})


@pytest.mark.parametrize("names", ["glob.glob('*.bin')", "filter(os.path.exists, ['a.bin'])"])
def test_inputs_that_blocks_would_not_find_are_refused(project, names):
    write(project, {"a.bin": "a", "job.py": JOB.format(f"{IMPORTS}parts = list(map(ebbtide.Input, {names}))")})
    with pytest.raises(JobError, match=r"looks for the files of its inputs, such as .*/a\.bin"):
        first_build.build("job.py:Solver", [], {})


def test_a_job_may_list_its_folder_and_write_an_input_itself(project):
    top = "os.listdir(); ebbtide.Input('a.bin'); numpy.save('made.npy', [7]); ebbtide.Input('made.npy')"
    write(project, {"a.bin": "a", "made.npy": "older", "job.py": JOB.format(IMPORTS + top)})
    named, made = first_build.build("job.py:Solver", [], {})[1].inputs
    assert named.path == str(project / "a.bin")
    assert np.load(made.path).tolist() == [7]


def test_an_included_folder_keeps_its_hidden_files_and_what_stays_behind_is_named(project, caplog):
    shipped = {"job.py": JOB.format("open('settings').read()"), "store/.zattrs": "{}", "store/.index/0": ""}
    write(project, shipped | {"store/.env": "A=1", "store/.ssh/id": "", "store/.rc": "password=x", "settings": ""})
    files = first_build.build("job.py:Solver", ["store"], {})[0].files
    assert files == sorted(project / name for name in (*shipped, "settings"))
    assert [message.rpartition(": ")[2] for message in caplog.messages] == [
        "settings",
        "store/.env, store/.rc, store/.ssh",
    ]


@pytest.mark.parametrize(
    ("line", "message"), [("max_cost = 5", "move it to the top"), ("V = 3.10", "in quotes"), ("N = 1e6", "in quotes")]
)
def test_a_line_under_env_that_would_not_do_what_it_says_is_refused(project, line, message):
    write(project, {"job.toml": 'target = "job.py:Solver"\n[env]\nDT = 0.25\n'})
    assert load_job_config("job.toml").env == {"DT": 0.25}
    write(project, {"job.toml": f'target = "job.py:Solver"\n[env]\n{line}\n'})
    with pytest.raises(ConfigError, match=message):
        load_job_config("job.toml")


@pytest.mark.parametrize("name", ["table.txt", "../common/table.txt"])
def test_a_file_that_the_build_reads_is_shipped_though_nobody_names_it(tmp_path, project, name):
    top = f"TABLE = open({name!r}).read() if os.path.exists({name!r}) else 'default'\ndef value(): return TABLE"
    write(project, {name: "measured", "job.py": JOB.format(IMPORTS + top)})
    assert result_after_edits(tmp_path, JobConfig("job.py:Solver")) == "measured"


@pytest.mark.parametrize(("name", "text"), [(".env", "A=1"), ("token.txt", "abc"), ("site/db.yaml", "password: abc")])
def test_a_secret_that_the_build_reads_must_be_named_or_ignored(project, name, text):
    write(project, {name: text, "job.py": JOB.format(f"open({name!r}).read()")})
    with pytest.raises(JobError, match=f"reads {name}, which may be secret"):
        first_build.build("job.py:Solver", [], {})
    assert project / name in first_build.build("job.py:Solver", [name], {})[0].files
    write(project, {".ebbtideignore": name.partition("/")[0]})
    assert project / name not in first_build.build("job.py:Solver", [], {})[0].files


def test_a_block_that_opens_a_key_which_nobody_has_named_is_stopped(project, shared_cluster):
    top = "def value(): return [open(name).read() for name in glob.glob('data/*') if os.path.isfile(name)]"
    write(project, {"data/key.pem": "-----BEGIN PRIVATE KEY-----\nabc", "job.py": JOB.format(IMPORTS + top)})
    with shared_cluster.client() as client:
        error = client.wait(client.submit("job.py:Solver", include=["data"]).id, 120).error
    assert "data/key.pem, which was not shipped" in error


def test_a_hidden_file_of_a_named_folder_is_no_secret_for_a_number_or_a_switch(project):
    write(project, {"job.py": JOB.format(""), "store/.zattrs": '{"low_pass": 0.3, "n_pass": 2, "use_key": true}'})
    assert project / "store/.zattrs" in first_build.build("job.py:Solver", ["store"], {})[0].files


def test_a_part_of_a_folder_that_the_build_lists_is_not_shipped_for_the_whole(project):
    top = "names = sorted(glob.glob('data/*')); open(names[0]).read()"
    write(project, {"data/a": "", "data/b": "", "job.py": JOB.format(IMPORTS + top)})
    assert project / "data/b" in first_build.build("job.py:Solver", [], {})[0].files


def test_a_file_that_python_finds_and_other_code_reads_is_shipped(tmp_path, project):
    top = "open('log', 'w'); T = os.path.exists('t') and subprocess.getoutput('cat t')\ndef value(): return T"
    write(project, {"t": "measured", "log": "old", "job.py": JOB.format(IMPORTS + top)})
    assert project / "log" not in first_build.build("job.py:Solver", [], {})[0].files
    assert result_after_edits(tmp_path, JobConfig("job.py:Solver")) == "measured"


def test_an_old_output_whose_path_the_build_only_resolves_is_not_shipped(project):
    top = "pathlib.Path('out').resolve(); os.path.realpath('out')"
    write(project, {"out": "old", "job.py": JOB.format(IMPORTS + top)})
    assert project / "out" not in first_build.build("job.py:Solver", [], {})[0].files


def test_a_module_that_the_build_only_reads_is_shipped_as_data(project):
    write(project, {"old.py": "BUNDLE = ['gone.dat']", "job.py": JOB.format(IMPORTS + "open('old.py').close()")})
    assert project / "old.py" in first_build.build("job.py:Solver", [], {})[0].files


def test_a_secret_above_the_jobs_folder_gets_advice_that_can_be_followed(project):
    write(project, {"../.env": "API_KEY=abcdefgh", "job.py": JOB.format(IMPORTS + "open('../.env').close()")})
    with pytest.raises(JobError, match="Move it into the job's folder"):
        first_build.build("job.py:Solver", [], {})


def test_a_build_that_lists_folders_gets_all_of_their_files(project):
    write(project, {f"cases/{number}/p": "10" for number in range(3)})
    write(project, {"job.py": JOB.format(IMPORTS + "open(f'cases/{min(os.listdir(\"cases\"))}/p').close()")})
    assert {*project.glob("cases/*/p")} < {*first_build.build("job.py:Solver", [], {})[0].files}
    write(project, {"job.py": JOB.format(IMPORTS + "import glob; glob.glob('cases/*/p')")})
    assert {*project.glob("cases/*/p")} < {*first_build.build("job.py:Solver", [], {})[0].files}


@pytest.mark.parametrize(
    "names",
    [
        "glob.glob('cases/*.dat')",
        "numpy.random.permutation(glob.glob('cases/*.dat')).tolist()",
        "glob.glob('*.dat', root_dir='cases')",
        "pathlib.Path(__file__).parent.rglob('*.dat')",
        "(name for name in os.listdir('cases'))",
        "(name for _, _, names in os.walk('cases') for name in names)",
        "(f'{os.path.basename(folder)}.dat' for folder in glob.glob('runs/*'))",
    ],
)
def test_blocks_find_the_files_that_the_build_has_only_listed(tmp_path, project, names):
    top = f"NAMES = sorted(map(os.path.basename, {names}))\ndef value(): return NAMES, os.path.exists('other')"
    write(project, dict.fromkeys(["cases/a.dat", "cases/b.dat", "runs/a/x", "runs/b/x", "other"], "10"))
    write(project, {"job.py": JOB.format(IMPORTS + top)})
    assert result_after_edits(tmp_path, JobConfig("job.py:Solver")) == (["a.dat", "b.dat"], False)


@pytest.mark.parametrize(
    "top",
    [
        "HERE = pathlib.Path(__file__).parent; NAMES = sorted(one for one in HERE.iterdir() if one.suffix == '.dat')",
        "for old in glob.glob('out/*'): os.remove(old)",
        "print(os.listdir('out') if os.path.isdir('out') else 'nothing', 'will be overwritten')",
        "import time; NAMES, NOW = [name for name in os.listdir() if name.endswith('.dat')], time.time()",
        "import threading; LOCK = threading.Lock(); os.listdir()",
        "FIRST = next(pathlib.Path('/').rglob('*')).is_absolute()",
    ],
)
def test_a_listing_that_does_not_shape_the_job_ships_nothing(project, top):
    write(project, {"a.dat": "", "out/old": "", "token.txt": "", "job.py": JOB.format(IMPORTS + top)})
    assert first_build.build("job.py:Solver", ["*.dat"], {})[0].files == [project / "a.dat", project / "job.py"]


def test_a_listed_file_that_is_large_or_may_be_secret_must_be_named_or_ignored(project):
    write(project, dict.fromkeys([".git/HEAD", ".env", "venv/pyvenv.cfg", "big", "token.txt", "a"], "1"))
    write(project, {"job.py": JOB.format(IMPORTS + "NAMES = os.listdir()")})
    os.truncate("big", 2 << 30)
    for name, why in ("big", "is large"), ("token.txt", "may be secret"):
        with pytest.raises(JobError, match=f"lists {name}, which {why}"):
            first_build.build("job.py:Solver", [], {})
        with open(".ebbtideignore", "a") as ignored:
            print(name, file=ignored)
    shipped = first_build.build("job.py:Solver", [], {})[0].files
    assert {file.name for file in shipped} - {".ebbtideignore"} == {"a", "job.py"}


@pytest.mark.parametrize(
    "top",
    [
        "[open(name).read() for name in glob.glob('data/*')]; print(len(glob.glob('out/*')))",
        "import time; CONFIG = dict(case=dict(files=glob.glob('data/*'), began=time.time()))",
    ],
)
def test_only_the_listing_that_the_job_needs_is_shipped(project, top):
    write(project, {"data/a": "", "out/old": "", "job.py": JOB.format(IMPORTS + top)})
    assert first_build.build("job.py:Solver", [], {})[0].files == [project / "data/a", project / "job.py"]


def test_a_coarse_clock_that_ticks_after_the_first_build_ships_nothing(tmp_path, project):
    top = f"TICK = os.path.exists('{tmp_path}/tick'); open('{tmp_path}/tick', 'w').close(); glob.glob('out/*')"
    write(project, {"out/old": "", "job.py": JOB.format(IMPORTS + top)})
    assert first_build.build("job.py:Solver", [], {})[0].files == [project / "job.py"]


@pytest.mark.parametrize(
    "names",
    [
        "pathlib.Path('cases').glob('*.dat')",
        "pathlib.Path('cases').iterdir()",
        "glob.iglob('cases/*.dat')",
        "os.scandir('cases')",
        "(name for name in os.listdir('cases'))",
        "(name for _, _, names in os.walk('cases') for name in names)",
        "map(str, (path for path in pathlib.Path().rglob('*.dat')))",
    ],
)
def test_blocks_find_the_files_of_a_listing_that_the_build_has_only_begun(tmp_path, project, names):
    top = f"LATER = dict(names={names})\ndef value(): return sorted(map(os.path.basename, LATER['names']))"
    write(project, {"cases/a.dat": "", "cases/b.dat": "", "job.py": JOB.format(IMPORTS + top)})
    assert result_after_edits(tmp_path, JobConfig("job.py:Solver", include=["cases/a.dat"])) == ["a.dat", "b.dat"]


def test_the_build_runs_no_generator_of_the_users_and_ships_nothing_for_a_search_that_blocks_can_do(project):
    top = "A, B = (os.abort() for _ in pathlib.Path().glob('*.dat')), pathlib.Path('absent').iterdir(); os.listdir()"
    write(project, {"a.dat": "", "token.txt": "", "job.py": JOB.format(IMPORTS + top)})
    assert first_build.build("job.py:Solver", ["*.dat"], {})[0].files == [project / "a.dat", project / "job.py"]
