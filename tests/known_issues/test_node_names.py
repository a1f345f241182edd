"""See journal/bugs/names-on-a-node-are-misjudged.md."""

import pytest

from ebbtide import JobError
from tests.directory.test_node_names import run_in
from tests.known_issues.shown import Shown, expect
from tests.launcher.rig import python_spec, run

pytestmark = pytest.mark.xfail(strict=True, raises=Shown, reason="a rank's calls do not show which host it expects")

ON_ONE_HOST = {  # each prints True there
    "a lock": """
try: won = os.mkdir("lock") is None
except FileExistsError: won = False
print(MPI.COMM_WORLD.allreduce(int(won)) == 1)
""",
}
LOOKS = """
import os, pathlib, ebbtide
class Job(ebbtide.Job):
    blocks = 2
    def setup(self, block): return {}
    def step(self, block, state):
        block.index or pathlib.Path(os.environ["TMPDIR"], "part").touch()
        block.Barrier()
        return True
    def result(self, block, state): return block.gather(pathlib.Path(os.environ["TMPDIR"], "part").exists())
"""


@pytest.mark.parametrize("use", ON_ONE_HOST)
def test_a_program_that_expects_one_host_gets_that_answer_or_is_stopped(tmp_path, use):
    try:
        expect(run_in("$TMPDIR", ON_ONE_HOST[use], tmp_path).printed[1, 1] == b"True\n", "it gave another answer")
    except JobError as error:
        assert "needs" in str(error)


def test_a_block_that_looks_for_anothers_temporary_file_finds_it_or_is_stopped(tmp_path):
    (tmp_path / "job.py").write_text(LOOKS)
    try:
        expect(run(python_spec("job.py:Job", 2), tmp_path)[0].result == [True, True], "it found the file missing")
    except JobError as error:
        assert "needs" in str(error)


def test_each_rank_may_open_a_scratch_file_of_one_name_without_emptying_it(tmp_path):
    try:
        assert run_in("$TMPDIR", "os.open('scratch', os.O_RDWR | os.O_CREAT); barrier()", tmp_path).status == 0
    except JobError as error:
        expect("needs '$TMPDIR/scratch'" not in str(error), str(error))
        raise
