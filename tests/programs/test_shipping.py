"""What goes with an MPI program, and what is refused before a machine is paid for."""

import json
import os
import random
import subprocess
import sys

import pytest

from ebbtide import JobError
from ebbtide.base.tomlfile import ConfigError
from ebbtide.client.submission import JobConfig, load_job_config, prepare
from ebbtide.fabric import library
from ebbtide.job.loading import shipping, whole_folder
from ebbtide.snapshot.setup import Withheld
from ebbtide.snapshot.stand_in import StandIn

KEY = "-----BEGIN PRIVATE KEY-----\nnot a real one\n-----END PRIVATE KEY-----\n"
SECRETS = {
    ".env": "DATABASE_PASSWORD=secret\n",
    "server.pem": KEY,
    "id_ed25519": KEY,
    "keys/account.json": json.dumps({"private_key": KEY}),
    "site.env": "DT=1\r\nexport API_KEY = 'abc'\r\n",
    ".docker/config.json": '{"auths": {"registry": {"auth": "abc"}}}',
}


@pytest.fixture
def case(tmp_path):
    (folder := tmp_path / "case").mkdir()
    write(folder, {"solver": "#!/bin/sh\n", "input.dat": "reynolds = 5000", ".petscrc": "-pc_type lu"})
    (folder / "solver").chmod(0o755)
    return folder


def write(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text, newline="")


def submission(case, *command, **options):
    return prepare(JobConfig(command=list(command or ["./solver"]), directory=str(case), **{"workers": 4} | options))


def shipped(case, *command, **options):
    shipping.unpack(submission(case, *command, **options).code, copy := case.parent / "copy")
    return copy / case.relative_to("/")


def names(folder):
    return {str(path.relative_to(folder)) for path in folder.rglob("*")}


def test_the_copy_has_the_same_files_modes_times_links_and_empty_folders(case):
    write(case.parent, {"meshes/wing.msh": "nodes"})
    (case / "out/restart").mkdir(parents=True)
    for link, target in {"deck": case / "input.dat", "latest": "out/later.h5", "meshes": "../meshes"}.items():
        (case / link).symlink_to(target)
    os.utime(case / "input.dat", ns=(0, 1_234_567_890_123_456_789))
    copy = shipped(case)
    assert names(copy) == names(case)
    assert os.access(copy / "solver", os.X_OK) and (copy / "out/restart").is_dir()
    assert (copy / "input.dat").stat().st_mtime_ns == 1_234_567_890_123_456_789
    assert [os.readlink(copy / link) for link in ("deck", "latest")] == [str(case / "input.dat"), "out/later.h5"]
    assert (os.readlink(copy / "meshes"), (copy / "meshes/wing.msh").read_text()) == ("../meshes", "nodes")


def test_ignored_files_and_secrets_stay_behind(case):
    access = json.dumps({"addresses": [], "token": "secret", "format": 1})
    left = {".git/HEAD": "", "old/a.h5": "", "b.log": "", "env/pyvenv.cfg": "", "access.json": access, ".ssh/id": ""}
    write(case, {**left, "keep.log": "", "named.log": "", ".ebbtideignore": "\ufeffold/\r\n*.log \r\n!keep.log"})
    kept = {"solver", "input.dat", ".petscrc", ".ebbtideignore", "keep.log", "named.log"}
    copy = shipped(case, include=["named.log", "*.json"])
    assert names(copy) == kept | {"old", "old/a.h5", "b.log"}
    assert [Withheld.parse(os.readlink(copy / name)).why for name in ("old/a.h5", "b.log")] == ["ignored"] * 2


@pytest.mark.parametrize("cache", [".pytest_cache", ".mypy_cache", ".ruff_cache", ".hypothesis"])
def test_a_tools_cache_stays_behind_unless_it_is_named(case, cache):
    """Editors and test runners write there at any moment. Cargo tags the folder of its programs as a cache too."""
    before, tag = names(case), "Signature: 8a477f597d28d172789f06886806bc55"
    write(case, {f"{cache}/CACHEDIR.TAG": tag, f"{cache}/v/ids": "", "target/CACHEDIR.TAG": tag, "target/app": ""})
    assert names(shipped(case)) == before | {"target", "target/CACHEDIR.TAG", "target/app"}
    assert case / cache / "v/ids" in whole_folder.plan_folder(case, [cache]).files


def test_a_job_that_a_test_defines_ships_nothing_that_is_written_while_tests_run(pytestconfig):
    top = pytestconfig.rootpath.resolve()
    tops = {path.relative_to(top).parts[0] for path in whole_folder.plan_folder(top).files if path != top}
    assert tops == {"benchmarks", "tests", "workloads"}


def test_a_job_finds_the_libraries_that_a_checkout_in_its_folder_builds_after_the_submission(case, monkeypatch):
    write(case, {"fabric/library.py": ""})
    monkeypatch.setattr(library, "IN_A_WHEEL", case / "fabric/built/wheel")
    cwd = shipped(case)
    write(case, {"fabric/built/12ab/libblock.so": "", "fabric/later": ""})
    stand_in = StandIn([str(case)], str(cwd), str(case.parent / "copy"))
    assert not stand_in.is_the_jobs(f"{case}/fabric/built/12ab/libblock.so")
    assert stand_in.is_the_jobs(f"{case}/fabric/later")


def test_drawn_ignore_files_keep_what_git_keeps(case):
    files = ["a.in", "b1.log", "#c", "d e"]
    write(case, {f"{folder}{name}": "" for folder in ("", "data/", "data/old/", "old/data/") for name in files})
    words = ["*", "*", "**", "data", "old", "*.in", "?1.*", "[^a]*", "*[0-9]*", "\\#c", "d\\ e", "?a**"]
    git = ["git", "-c", "core.excludesFile=", f"--git-dir={case.parent / 'git'}", f"--work-tree={case}"]
    subprocess.run([*git, "init", "-q"], check=True)
    for seed in range(300):
        draw = random.Random(seed)
        lines = [
            draw.choice(["", "", "!", "!", "/", "!/"])
            + "/".join(draw.choices(words, k=draw.choice([1, 1, 2, 3])))
            + end
            for end in draw.choices(["", "", "/", " "], k=4)
        ]
        write(case, {".ebbtideignore": "\n".join(lines)})
        kept = subprocess.check_output([*git, "ls-files", "-o", "-X", ".ebbtideignore"], cwd=case, text=True)
        ours = {str(path.relative_to(case)) for path in whole_folder.plan_folder(case).files if path.is_file()}
        assert ours == set(kept.splitlines()), lines


@pytest.mark.parametrize("line", ["*[[:digit:]]*", "a\\/b"])
def test_a_line_that_would_not_be_read_as_git_reads_it_is_refused(case, line):
    write(case, {".ebbtideignore": line})
    with pytest.raises(JobError, match=r"cannot read .*\.ebbtideignore"):
        submission(case)


@pytest.mark.parametrize("name", SECRETS)
def test_a_secret_in_the_directory_goes_only_if_it_is_named(case, name):
    write(case, {name: SECRETS[name], "plain/.env": "DT=0.1\nTOKEN=\n", "ca.pem": KEY.replace("PRIVATE", "PUBLIC")})
    for include in [], ["."], ["**/*"]:
        files = whole_folder.plan_folder(case, include).files
        assert case / name not in files and {case / "plain/.env", case / "ca.pem"} <= set(files)
    assert case / name in whole_folder.plan_folder(case, [name]).files
    write(case, {".ebbtideignore": f"!{name}"})
    assert case / name in whole_folder.plan_folder(case).files


@pytest.mark.parametrize(
    ("line", "include", "goes"),
    [
        *((line, [], False) for line in ("!/inner/", "!*", "!.*", "!inner/**")),
        *(("", [pattern], False) for pattern in (".", "*", "inner", "**/*", "inner/.*")),
        ("!.ssh", [], True),
        ("", ["inner/.ssh"], True),
        ("", ["key"], True),
    ],
)
def test_credentials_go_only_if_they_are_named(case, line, include, goes):
    write(case, {"inner/.ssh/id": "secret", "../.aws/credentials": "secret", ".ebbtideignore": line})
    (case / "key").symlink_to("../.aws/credentials")
    assert goes == any(
        path.is_file() and path.read_text() == "secret" for path in whole_folder.plan_folder(case, include).files
    )


def test_an_included_link_brings_what_it_leads_to(case):
    write(case, {"meshes/v3/a": "a", "meshes/v3/b": "b", "meshes/v3/c": "c", ".ebbtideignore": "meshes/"})
    (case / "current").symlink_to("meshes/v3")
    (case / "mesh").symlink_to("current/a")
    copy = shipped(case, "./solver", "mesh", "current/b", include=["mesh", "current/b"])
    assert ((copy / "mesh").read_text(), (copy / "current/b").read_text()) == ("a", "b")
    assert Withheld.parse(os.readlink(copy / "meshes/v3/c"))


def test_a_program_is_found_on_the_jobs_own_path_and_through_a_link(case):
    (folder := case.parent / "bin").mkdir()
    (folder / "sort").symlink_to(case / "solver")
    assert submission(case, "sort", env={"PATH": str(folder)}).spec.program.command == ["./solver"]


@pytest.mark.parametrize("limit", ["MOST_BYTES", "MOST_FILES"])
def test_a_directory_over_the_limit_is_refused_unless_its_bulk_is_named(case, monkeypatch, limit):
    monkeypatch.setattr(whole_folder, limit, 100)
    write(case, {f"dumps/{number}": "12345" for number in range(101)})
    with pytest.raises(JobError, match="much of it in dumps"):
        submission(case)
    assert "dumps/100" in names(shipped(case, include=["dumps"]))


def test_a_link_to_a_folder_above_and_a_pipe_are_named(case):
    (case / "up").symlink_to("..")
    with pytest.raises(JobError, match="up: it leads to a folder that holds it"):
        submission(case)
    (case / "up").unlink()
    os.mkfifo(case / "steering")
    with pytest.raises(JobError, match="steering: it is a pipe"):
        submission(case)


def test_the_program_is_found_as_mpiexec_finds_it(case, monkeypatch):
    monkeypatch.setenv("PATH", os.path.dirname(sys.executable))
    for given in "solver", "./solver", str(case / "solver"):
        assert submission(case, given, "-n", "3").spec.program.command == ["./solver", "-n", "3"]
    assert submission(case, os.path.basename(sys.executable)).spec.program.command == [sys.executable]


@pytest.mark.parametrize(
    ("command", "options", "cause"),
    [
        (["./solvr"], {}, "no program ./solvr"),
        (["./solver", ":", "-n", "2", "./solver"], {}, "cannot start a second program"),
        (["./input.dat"], {}, "not executable"),
        (["./solver", "../mesh.dat"], {}, "lies outside"),
        (["./solver", "-i../mesh.dat"], {}, "lies outside"),
        (["./solver", "head"], {}, "not shipped"),
        (["./solver", "--in=CASE/.git/HEAD"], {}, "not shipped"),
        (["./solver", ".git/HEAD"], {}, "not shipped"),
        (["./solver"], {"workers": 2049}, "from 1 to 2048"),
        (["./solver"], {"max_workers": 5}, "has 4 ranks"),
        (["./solver"], {"ranks": 3}, "`workers` is 4, but the job has 3 ranks"),
        (["./solver"], {"ranks": 2049}, "from 1 to 2048"),
        (["./solver"], {"params": {"size": 3}}, "`params` does not apply"),
    ],
)
def test_a_mistake_is_named_at_submission(case, command, options, cause):
    write(case, {".git/HEAD": ""})
    (case / "head").symlink_to(".git/HEAD")
    with pytest.raises(ConfigError, match=cause):
        submission(case, *(word.replace("CASE", str(case)) for word in command), **options)


def test_a_substituted_process_is_refused(case):
    with open(case / "input.dat") as deck, pytest.raises(ConfigError, match="cannot open this command's /dev/fd"):
        submission(case, "./solver", f"/dev/fd/{deck.fileno()}")


def test_a_job_file_gives_a_command_and_its_input_relative_to_itself(case):
    write(case, {"job.toml": 'command = ["./solver"]\nworkers = 6\nstdin = "input.dat"\n'})
    made = prepare(load_job_config(str(case / "job.toml")))
    shipping.unpack(made.code, copy := case.parent / "copy")
    assert (made.spec.name, made.spec.blocks, made.spec.limits.workers) == ("solver", 6, 6)
    assert (copy / made.spec.program.stdin).read_text() == "reynolds = 5000"


@pytest.mark.parametrize("text", ["SORT_KEY=energy", "id-token: write", '{"rng_key": [1, 2]}', "TOKEN: ${{ x }}"])
def test_a_setting_that_is_plainly_no_credential_is_shipped(case, text):
    write(case, {"run.env": text})
    assert case / "run.env" in whole_folder.plan_folder(case).files


def test_code_in_a_hidden_folder_is_not_read_as_settings(case):
    write(case, {".deps/yaml/parser.py": "token = self.get_token()"})
    assert not whole_folder.plan_folder(case).withheld
