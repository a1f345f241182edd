"""With no shared file system, a job gives the answers of `mpiexec`, or stops and names the file."""

import pytest

from tests.data.rig import cluster_for
from tests.directory.ways_to_learn import APART, NEEDS, build, outcome


@pytest.fixture(scope="module")
def try_out(tmp_path_factory):
    built = build(tmp_path_factory.mktemp("built"))
    with cluster_for("private", tmp_path_factory.mktemp("cluster")) as cluster, cluster.client() as client:
        yield lambda *pieces, as_program=False: outcome(client, built, pieces, as_program)


@pytest.mark.parametrize("as_program", [False, True], ids=["job", "program"])
def test_common_logs_child_programs_and_globs_of_a_ranks_own_files_work(try_out, as_program):
    assert try_out(*APART.values(), as_program=as_program) == "right"


@pytest.mark.parametrize(
    "way",
    [
        *("fstat", "lseek", "fstatat", "lseek by number", "ftell in C", "ftell in a static program"),
        *("a glob that matches", "a link as a lock", "an import", "an import from a namespace package"),
    ],
)
def test_a_job_that_would_learn_of_another_ranks_file_stops(try_out, way):
    assert try_out(NEEDS[way]) == "stops by name"


def test_so_does_a_program_that_asks_for_its_place_in_a_common_log(try_out):
    assert try_out(NEEDS["tell"], as_program=True) == "stops by name"
