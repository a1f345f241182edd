"""`--folders` and `--unsaved`, and the commands that a stopped job prints, on real clusters."""

import re
import shlex
import shutil

import pytest

from ebbtide.base.tomlfile import ConfigError
from ebbtide.client import RefusedError
from tests.conftest import eventually, quick_cluster, run_command
from tests.directory import jobs

PATIENCE_S = 120
# Counts in its directory, and once the gate opens writes outside it.
COUNTS = """
while [ ! -e "$1" ]; do echo $((n += 1)) >> count-$PMI_RANK; seq 100000 > /dev/null; done
echo $n > last-$PMI_RANK; echo done >> "$2/log" || true
"""


@pytest.fixture(scope="module")
def clusters(tmp_path_factory):
    settings = {"tuning": {"save_every_s": 0.3}}
    listed = tmp_path_factory.mktemp("listed")
    with (
        quick_cluster(tmp_path_factory.mktemp("cluster"), **settings) as shared,
        quick_cluster(tmp_path_factory.mktemp("cluster"), stores={"shared": "", "unsaved": [str(listed)]}) as apart,
    ):
        yield {"shared": shared, "apart": apart, "listed": listed}


@pytest.fixture
def case(tmp_path):
    (case := tmp_path / "case").mkdir()
    return case


def command(cluster, case, verb, *words, status=0):
    return run_command(verb, "-C", cluster.directory, *words, cwd=case, status=status)


def follow(cluster, case, error, option):
    """Runs the command of the error that has this option, as a shell would."""
    (printed,) = {one for one in re.findall(r"`ebbtide (resume [^`]*)`", error) if option in one}
    command(cluster, case, *shlex.split(printed))


def completed(client, job):
    status = client.wait(job, PATIENCE_S)
    assert status.state == "completed", status.error
    return status


@pytest.mark.story
def test_a_program_stops_before_an_outside_change_and_its_command_goes_on_from_its_saved_work(clusters, case):
    (far := case.with_name("Bob's results")).mkdir()
    gate = case.with_name("gate")
    with clusters["shared"].client() as client:
        job = client.run(["sh", "-c", COUNTS, "sh", gate, far], 2, directory=case).id
        saved = eventually(lambda: client.job(job).saved, PATIENCE_S)
        with pytest.raises(RefusedError, match="has workers; suspend it"):
            client.resume(job, unsaved=far)
        gate.touch()
        status = client.wait(job, PATIENCE_S)
        assert status.state == "failed" and status.saved >= saved and not list(far.iterdir())
        assert "`ebbtide resume" not in status.how_to_resume
        follow(clusters["shared"], case, status.error, "--unsaved")
        assert completed(client, job).spec.unsaved == [str(far)]
        client.save_files(job, case)
    assert (far / "log").read_text() == "done\ndone\n"
    for rank in 0, 1:
        counted = (case / f"count-{rank}").read_text().split()
        assert counted == [str(n + 1) for n in range(int((case / f"last-{rank}").read_text()))]


@pytest.mark.parametrize(("folders", "read_back"), [("each", "0 1 2"), ("one", "0 0 0|1 1 1|2 2 2")])
def test_blocks_that_write_one_name_go_on_as_their_owner_chooses(clusters, case, folders, read_back):
    (pace := case.with_name("pace")).touch()
    with clusters["shared"].client() as client:
        job = client.submit(f"{shutil.copy(jobs.__file__, case)}:UsesOneScratchName", {"pace": str(pace)}).id
        saved = eventually(lambda: client.job(job).saved, PATIENCE_S)
        pace.unlink()
        status = client.wait(job, PATIENCE_S)
        assert "both write 'scratch'" in status.error and status.saved >= saved
        follow(clusters["shared"], case, status.error, f"--folders {folders}")
        assert completed(client, job).spec.folders == folders
        assert re.fullmatch(read_back, " ".join(client.result(job)))


def test_with_no_shared_folder_run_says_at_once_what_a_job_needs(clusters, case):
    apart, script = clusters["apart"], f"cat deck; echo $PMI_RANK > $TMPDIR/own; touch {clusters['listed']}/lock"
    (case / "deck").write_text("read\n")
    reader = command(apart, case, "run", "-n", 2, "sh", "-ec", script)
    assert reader.stdout == "read\nread\n" and "directory is read-only" in reader.stderr.partition("submitted")[0]

    alone = command(apart, case, "run", "-n", 1, "sh", "-c", "echo 1 > alone")
    assert (case / "alone").read_text() == "1\n" and "read-only" not in alone.stderr
    assert "stores.shared" in command(apart, case, "run", "--folders", "one", "-n", 2, "true", status=2).stderr

    writer = command(
        apart, case, "run", "-n", 2, "sh", "-c", "echo $PMI_RANK > out; cat out > copy-$PMI_RANK", status=1
    )
    follow(apart, case, writer.stderr, "--folders each")
    with apart.client() as client:
        job = completed(client, re.search(r"submitted (\w+)", writer.stderr)[1]).id
        fetched = {path.name: path.read_text() for path in client.save_files(job, case.with_name("fetched"))}
    assert fetched == {"out": "0\n", "out.rank-1": "1\n", "copy-0": "0\n", "copy-1": "1\n"}


def test_a_bad_unsaved_path_is_refused_at_submission_and_at_a_resume(clusters, case):
    cluster = clusters["shared"]
    covering = ["/", "/*", cluster.directory.parent, cluster.directory / "checkpoints/jobs", f"{cluster.directory}*"]
    causes = dict.fromkeys(map(str, covering), "the cluster keeps its own files in")
    causes |= {"": "must be absolute", "/a\nb": "printable", "/" + "x" * 3100: "use a pattern"}
    with cluster.client() as client:
        failed = client.wait(client.run(["false"], 1, directory=case).id, PATIENCE_S).id
        for path, cause in causes.items():
            with pytest.raises((ConfigError, RefusedError), match=cause):
                client.run(["true"], 1, directory=case, unsaved=[path])
            with pytest.raises(RefusedError, match=cause):
                client.resume(failed, unsaved=[path])
        assert client.job(failed).state == "failed"


def test_a_job_files_paths_are_relative_to_it_and_the_commands_are_added(clusters, case):
    (case / "job.toml").write_text('command = ["true"]\nworkers = 1\nfolders = "each"\nunsaved = ["../a", "~/b*"]')
    done = command(clusters["shared"], case.parent, "submit", "case/job.toml", "--unsaved", "c", "--parsable")
    with clusters["shared"].client() as client:
        spec = client.job(done.stdout.strip()).spec
    assert (spec.folders, spec.unsaved) == ("each", [f"{case.parent}/a", "~/b*", f"{case.parent}/c"])
