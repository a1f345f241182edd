"""Right jobs and requests that fail or are refused."""

import subprocess
import sys
import tempfile
import threading
from unittest import mock

import pytest

from ebbtide import JobError
from ebbtide.cli import standard_input
from ebbtide.client import Client, ClientError
from ebbtide.client.access import Access
from ebbtide.directory.first_files import Version, _is_known_to
from ebbtide.fabric.library import library_folder
from ebbtide.job.loading import environment, shipping
from ebbtide.snapshot.errors import Unfit
from ebbtide.snapshot.host import this_host
from ebbtide.store.trees import Entry
from tests.known_issues.shown import Shown, expect
from tests.launcher.rig import BIN, program_spec, run
from tests.snapshot.test_outside_files import holding, replace
from tests.snapshot.test_raced_position import CALLS, race

PRINTS_ITS_MPI = """#include <mpi.h>
#include <stdio.h>
int main() {
    char version[MPI_MAX_LIBRARY_VERSION_STRING];
    int length;
    MPI_Get_library_version(version, &length), printf("%.26s", version);
}
"""


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


@known("a pipe is read as fast as it gives")
def test_an_endless_pipe_does_not_cancel_a_job_that_reads_little_of_it(monkeypatch):
    piece = bytes(standard_input.INPUT_PIECE_BYTES)
    pieces = iter([piece] * (standard_input.MOST_STREAMED_BYTES // len(piece) + 1) + [b""])
    monkeypatch.setattr(standard_input, "_next_piece", pieces.__next__)
    forwarder = standard_input.Forwarder(mock.Mock(), "job", threading.Event())
    forwarder._forward()
    expect(not forwarder.error, str(forwarder.error))


@known("what `prepare` raises is not translated")
def test_a_mistyped_name_raises_a_client_error(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises((ClientError, JobError)) as raised:
        Client(Access(["http://127.0.0.1:1"], "token"), patience_s=0).run(["true"], 1, include=["missing"])
    expect(isinstance(raised.value, ClientError), repr(raised.value))


@known("an older listing does not say what its job was shipped with")
def test_the_change_of_an_older_job_is_not_taken_for_a_clash_with_an_untouched_file():
    changed = Entry(b"deck", 0o100644, size=10, modified_ns=2)
    expect(_is_known_to(changed, Version(0o100644, 5, 1, b"as shipped")), "the user is said to have changed it")


@known("an environment's caches and times are part of its digest")
def test_an_import_does_not_make_an_environment_another_one(tmp_path):
    def archive():
        with tempfile.TemporaryFile() as file:
            shipping.write_exactly(list(environment._names_in(tmp_path)), file)
            file.seek(0)
            return file.read()

    (tmp_path / "solver.py").touch()
    before = archive()
    (tmp_path / "__pycache__").mkdir()
    (tmp_path / "__pycache__/solver.pyc").touch()
    expect(archive() == before, "a repeated submission would be refused")


@known("DT_RPATH comes before LD_LIBRARY_PATH")
def test_a_program_with_an_rpath_runs_on_the_mpich_that_comes_with_ebbtide(tmp_path):
    (source := tmp_path / "version.c").write_text(PRINTS_ITS_MPI)
    versions = []
    for tags in "--enable-new-dtags", "--disable-new-dtags":
        link = f"-Wl,{tags},-rpath,/usr/lib/x86_64-linux-gnu"
        subprocess.run(["mpicc.mpich", link, source, "-o", tmp_path / "version"], check=True)
        versions.append(run(program_spec(["./version"], 1), tmp_path)[0].printed)
    expect(versions[0] == versions[1], str(versions))


@known("the ranks' PMIx has no groups")
def test_open_mpi_5_finds_the_call_with_which_it_makes_a_communicator_in_a_session():
    libraries = [path.read_bytes() for path in library_folder().glob("*.so*")]
    assert any(b"PMIx_Fence" in library for library in libraries)
    expect(any(b"PMIx_Group_construct" in library for library in libraries), "it reaches for a server")


@known("a module that is being read counts as an input")
async def test_a_rank_that_was_saved_amid_an_import_resumes_after_an_upgrade_of_that_module(tmp_path):
    (module := tmp_path / "module.py").write_text("version = 1")
    async with holding(this_host().mode, module, "source = open(path)") as rank:
        saved = await rank.save()
        replace(module, b"version = 22")
        try:
            await rank.restore(*saved)
        except Unfit as error:
            raise Shown(error) from None


@known("no rule can tell it from a script that needs what is in that file")
def test_a_script_may_archive_the_folder_that_takes_its_own_output(shared_cluster, tmp_path):
    (tmp_path / "log").write_text("earlier")
    line = f"{BIN}/ebbtide run -C {shared_cluster.directory} -n 1 sh -c 'tar cf $TMPDIR/all.tar .' >> log"
    done = subprocess.run(line, shell=True, cwd=tmp_path, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    assert not done.returncode or "log" in done.stderr, done.stderr
    expect(not done.returncode, done.stderr)


@known("reads do not stop at the tracer, so one can move the position of a write that has been noted")
async def test_a_program_may_read_a_descriptor_while_it_writes_through_it():
    ending, _ = await race(CALLS[0], "os.read(f, 5)")
    expect("has raced with a read" not in str(ending.error), "it has been stopped")
    assert ending.status == 0, ending


@known("such a rank has the old modules that the new client would import")
def test_a_rank_that_an_earlier_release_began_can_use_the_client():
    code = "import ebbtide; ebbtide.__all__.remove('run_for'); print(hasattr(ebbtide.Client, 'connect'))"
    said = subprocess.check_output([sys.executable, "-c", code], text=True)  # such a rank is known by that missing name
    expect(said == "True\n", "it gets only a refusal")
