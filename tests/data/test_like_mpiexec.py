"""However jobs use files, their answers and files are those of `mpiexec`, through moves, a kill and suspensions."""

import json
import os
import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

import pytest

from tests.conftest import found_under
from tests.data import at_exit, common_files, travelling
from tests.data.rig import KILL, SUSPEND, client_for, cluster_for, complete, contents
from tests.data.together import kind_of

EVENTS = 4, 1, SUSPEND, 3, KILL, 2
MODULES = "together common_files file_habits one_changes shared_maps travelling"
WAL, ALONE = "pragma journal_mode=wal", "pragma locking_mode=exclusive"
COMMON_LOGS = ("appended", "log", "log.txt", "rows.csv")
FORTRAN = "subroutine go(f, k)\nreal(8), external :: f\nwrite(20 + k, *) f()\nend"

# These need no shared file system.
APART = {
    "databases": [
        "DrawnDatabase",
        *(f"ReadsDrawnDatabase:{how}" for how in ("", "wal", "by full path")),
        *(f"LocksItsDatabase:{how}" for how in (WAL, ALONE, f"{ALONE}; {WAL}")),
    ],
    "names and links": [
        "ProgramWritesInConstructor",
        "ClosesTheFolderOfAll:0",
        "ClosesTheFolderOfAll:5",
        "DrawnSettings",
        "DrawnInConstructor",
        "MapUnderItsOtherName",
        "LinksASymbolicLink",
        "LinksASymbolicLink:TMPDIR",
        "RenamesToAUsedName",
        "WritesWithinItsFile",
        "CallsFortran:LIBRARY",
        "MapsOfAProgram",
    ],
    "files of one name": [
        "OneLog",
        "OneLogAndAProgram",
        "OneLogAndProgramsInSteps",
        "OneLogAndALibrary",
        "AppendsAlike",
        "MakesItsMeshOnce",
    ],
    "full paths": [
        *(f"ConsumesByFullPath:{how}" for how in ("", "a program looks")),
        *(f"RemakesByFullPath:{how}" for how in ("a program", "h5py")),
        *("RotatesByFullPath", "RotatesALogByFullPath", "CountsByFullPath", "KeepsHdf5OpenByFullPath"),
    ],
    "libraries": [
        "Logger",
        "CStream",
        "Printer",
        "RenamedFolders",
        "Linked",
        "EmptiedByEachBuild",
        "ClearsAProgramsOutput",
        "Hdf5",
        "CompressedInANewFolder",
        "Database",
        "OpenTransaction",
        "FromTheTemporaryFolder",
    ],
    "programs and compiled code": [
        "InputOfOneName",
        "ProgramsInputOfOneName",
        "WrittenUnseen",
        "OneWritesWhatAllOpen",
        "OneLogForAll",
        "ScriptEmptiesLogByFullPath",
        "CDescriptor",
        "CDescriptorToReadToo",
        "CDescriptorFromSetup",
        "BuildsItsLibrary",
        "TwoDrawnMaps:",
    ],
}
# In these, ranks write one name in turn, and mean one file.
IN_TURN = ["OneAppends", "ShortensAList:a", "ShortensAList", "WritesEarly", "RemakesByFullPath:another block"]
# In these, a rank needs another's file.
JOINED = {
    "files of one name": [
        *(f"OneMap:{how}" for how in ("emptied", "filled", "one writer")),
        *("OneWritesTheDatabase", "CopiesTheBest:copy2", "CopiesTheBest:move", "OneRemoves", "PutsBack"),
        *("MergesParts", "MakesAStampedTable", "HeadsAnEmptyLog", "TakesTheLead"),
    ],
    "logs and HDF5": ["ReadsTheLogOfAll", "ProgramReadsTheLogOfAll", "OwnPartOfOneFile", "SearchesTheHdf5OfAll"],
    "large files": ["LargeOutput"],
    "one map": [
        *(f"Columns:cache, {how}" for how in ("dropped", "filled", "one column", "first fills")),
        *(f"Columns:{how}" for how in ("cache", "setup", "setup, filled", "setup, first fills", "step")),
        *(f"{name}:filled, all cleared" for name in ("ClearsItsCell", "ReadsItsCells", "ClearsInItsBuild")),
        *("ClearsItsCell:filled", "Columns:setup, large, filled", "OneMapForAll"),
    ],
}


def described(folder):
    """The files in the folder, without what is drawn in their names. The parts of a common log count as one file."""
    found = defaultdict(list)
    for path in found_under(folder, "*"):
        if path.is_file() and not path.is_symlink() and not path.name.endswith(("-wal", "-shm", "-journal")):
            name = re.sub("[0-9a-f]{16,}", "DRAWN", str(path.relative_to(folder)))
            if os.path.basename(whole := re.sub(r"\.rank-\d+", "", name)) in COMMON_LOGS:
                found[whole] += path.read_text().splitlines()
            else:
                found[name].append(
                    "has a time or a path" if path.name.startswith(("began-", "table", "begin.sh")) else contents(path)
                )
    return {name: sorted(versions) for name, versions in found.items()}


def check_against_mpiexec(client, folder, cases, turns):
    def params(name):
        (folder / name / "work").mkdir(parents=True)
        return {"until": f"{folder}/until", "cases": cases, "turns": turns}

    if "CallsFortran:LIBRARY" in cases:
        (folder / "go.f95").write_text(FORTRAN)
        subprocess.run(["gfortran", "-shared", "-fPIC", "go.f95", "-o", "go.so"], cwd=folder, check=True)
        cases = [case.replace("LIBRARY", f"{folder}/go.so") for case in cases]
    (project := folder / "project").mkdir()
    for name in MODULES.split():
        text = Path(__file__).with_stem(name).read_text()
        (project / f"{name}.py").write_text(text.replace("from tests.data import", "import").replace("tests.data.", ""))
    (project / "job.py").write_text("import together\nclass Job(together.Together): pass")

    blocks = kind_of(cases[0]).blocks
    job = client.submit(f"{project}/job.py:Job", params("found"), workers=2, policy="fixed")
    status = complete(client, job.id, folder / "until", [min(event, blocks) for event in EVENTS])
    client.save_files(job.id, folder / "found/work")

    command = [
        Path(sys.executable).with_name("mpiexec"),
        "-n",
        str(blocks),
        sys.executable,
        project / "together.py",
    ]
    command += [str(status.iteration), json.dumps(params("plain") | {"turns": ["build", *turns]})]
    environment = os.environ | {"TMPDIR": str(folder)}
    printed = subprocess.check_output(command, cwd=folder / "plain/work", env=environment, text=True)
    assert client.result(job.id) == printed.strip()
    found, plain = described(folder / "found"), described(folder / "plain")
    unlike = sorted(name for name in found.keys() | plain.keys() if found.get(name) != plain.get(name))
    assert not unlike, [(name, str(found.get(name))[:200], str(plain.get(name))[:200]) for name in unlike]


@pytest.mark.parametrize("group", APART)
def test_jobs_that_need_no_shared_file_system(in_mode, mode, tmp_path, group):
    check_against_mpiexec(in_mode, tmp_path, APART[group], ["build"] * (mode == "shared"))


@pytest.mark.parametrize("mode", ["shared"], indirect=True)
@pytest.mark.parametrize("group", JOINED)
def test_jobs_whose_ranks_need_each_others_files(in_mode, tmp_path, group):
    check_against_mpiexec(in_mode, tmp_path, JOINED[group], ["build", "step"])


@pytest.mark.parametrize("mode", ["shared"], indirect=True)
def test_jobs_whose_ranks_write_one_file_in_turn(in_mode, tmp_path):
    check_against_mpiexec(in_mode, tmp_path, IN_TURN, ["build"])


def submit(client, folder, kind, **params):
    return client.submit(kind, {"until": str(folder / "until"), **params}, workers=2, policy="fixed").id


@pytest.mark.parametrize("mode", ["private"], indirect=True)
@pytest.mark.parametrize("kind", [common_files.OnceInSteps, travelling.OneStreamForAll, travelling.OneStreamFromSetup])
def test_no_line_is_lost_of_a_file_that_every_block_has_opened_anew(in_mode, tmp_path, kind):
    status = complete(in_mode, submit(in_mode, tmp_path, kind), tmp_path / "until", (3, SUSPEND, 1))
    lines = [line for path in in_mode.save_files(status.id, tmp_path / "got") for line in path.read_text().split()]
    assert len(lines) == len(set(lines)) == kind.blocks * status.iteration


@pytest.mark.parametrize("mode", ["private"], indirect=True)
@pytest.mark.parametrize("kind", [travelling.ScratchOfOneName, travelling.Hdf5ScratchOfOneName])
def test_blocks_may_use_one_name_for_scratch(in_mode, tmp_path, kind):
    job = submit(in_mode, tmp_path, kind)
    status = complete(in_mode, job, tmp_path / "until", (SUSPEND, 1, 3))
    assert in_mode.result(job) == [status.iteration] * 4


@pytest.mark.parametrize("mode", ["private"], indirect=True)
def test_each_handler_and_finalizer_writes_once_though_its_block_has_moved(in_mode, tmp_path):
    status = complete(in_mode, submit(in_mode, tmp_path, at_exit.WritesAtExit), tmp_path / "until", (3, 1))
    steps = f"{status.iteration}\n"
    texts = {"handlers": f"first\n{steps}", "built": steps, "set-up": steps, "end": "end\n"}
    expected = {f"{name}-{block}": text for name, text in texts.items() for block in range(common_files.BLOCKS)}
    assert {path.name: path.read_text() for path in in_mode.save_files(status.id, tmp_path / "got")} == expected


def test_another_program_may_read_a_running_jobs_log(tmp_path):
    def read_logs():
        assert [path.read_text() for path in found_under(cluster.directory, "appended")]

    with cluster_for("private", tmp_path) as cluster, client_for("private", cluster) as client:
        job = submit(client, tmp_path, common_files.OneLogAndProgramsInSteps)
        complete(client, job, tmp_path / "until", (*[read_logs] * 5, 3))


@pytest.mark.parametrize("mode", ["private"], indirect=True)
def test_a_job_that_holds_a_named_pipe_is_moved_and_saved(in_mode, tmp_path):
    job = submit(in_mode, tmp_path, common_files.HasANamedPipe)
    complete(in_mode, job, tmp_path / "until", (3, SUSPEND, 1))


PACKS_ITS_INPUT = """
import errno, os, subprocess, tempfile, ebbtide
BUNDLE = ["input"]
class Job(ebbtide.Job):
    blocks = 2
    def setup(self, block): return {}
    def step(self, block, state): return True
    def result(self, block, state):
        if block.index == 0:
            links = [os.stat("input").st_nlink, int(subprocess.check_output(["stat", "-c%h", "input"]))]
            subprocess.run(["gzip", "input"], check=True)
            with tempfile.NamedTemporaryFile() as still_open:
                try: os.rename(still_open.name, "draft")
                except OSError as error:
                    open("draft", "w").close(), os.unlink("draft")  # or the job fails for the name that it lacks
                    return [*links, errno.errorcode[error.errno]]
"""


@pytest.mark.parametrize("mode", ["private"], indirect=True)
def test_a_large_shipped_file_has_one_link_and_an_open_file_is_never_renamed_by_copying(in_mode, tmp_path):
    (tmp_path / "job.py").write_text(PACKS_ITS_INPUT)
    (tmp_path / "input").write_bytes(bytes(5 << 20))
    job = in_mode.wait(in_mode.submit(f"{tmp_path}/job.py:Job").id, 100).id
    assert (in_mode.result(job), list(in_mode.files(job))) == ([1, 1, "EXDEV"], ["input.gz"])
