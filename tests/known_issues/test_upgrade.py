"""Known issues with going on from what an earlier release, or another job, saved."""

import pytest

from tests.ranks.test_inheriting import WORKING, go_on
from tests.upgrade.test_stored_habits import resumed, start


@pytest.mark.xfail(reason="0.4.0 saved the view as an array of its own", strict=True)
def test_a_view_that_compiled_code_made_is_still_one_after_an_upgrade(tmp_path):
    with start(tmp_path) as cluster, cluster.client() as client:
        resumed(client, "ViewFromAKernel")


@pytest.mark.xfail(reason="the source does not show that no step needs what the old checkpoint lacks", strict=True)
@pytest.mark.parametrize(
    "step", ["self.work[:1] = 1; self.work[1:] = 2; self.work.sum()", "LIBC.strlen(self.work.ctypes)"]
)
def test_a_job_that_keeps_all_in_its_state_goes_on_from_an_old_checkpoint(tmp_path, step):
    assert go_on(tmp_path, WORKING.replace("STEP", step), how="old")[0] == 6


@pytest.mark.xfail(reason="`setup` is not run, and a call is not taken to change its arguments", strict=True)
def test_a_job_that_starts_from_another_does_not_ignore_an_edit_to_a_call_that_fills_a_variable(tmp_path):
    source = """
    class Job(Base):
        def __init__(self): self.dt = np.zeros(1, np.uint8)
        def setup(self, block):
            ctypes.memset(self.dt.ctypes.data, X, 1)
            return super().setup(block)
        def step(self, block, state): state["u"][0] = self.dt[0]
    """
    assert go_on(tmp_path, source, 1, 10)[0] != 1


@pytest.mark.xfail(reason="the cache is taken to carry nothing, as those releases asked", strict=True)
def test_a_cache_that_was_being_read_is_a_loss_for_an_old_checkpoint(tmp_path):
    source = """
    class Job(Base):
        def cache(self, block): return iter([1, 2])
        def step(self, block, state): state["u"][0] = next(block.cache)
    """
    assert go_on(tmp_path, source, how="old")[0] != 1


ONE_FOLDER = """
import os, ebbtide
class Job(ebbtide.Job):
    blocks = 2
    def setup(self, block):
        if block.index == 0: os.mkdir("out")
        return {}
    def step(self, block, state):
        if block.iteration: open(f"out/{block.index}", "w").close()
        return True
"""


@pytest.mark.xfail(reason="a folder goes only to the blocks that have used it", strict=True)
def test_a_folder_that_one_block_made_is_on_every_worker_of_a_job_that_starts_from_it(client, tmp_path):
    (tmp_path / "job.py").write_text(ONE_FOLDER)
    first = client.wait(client.submit(target := f"{tmp_path}/job.py:Job", workers=1).id, 100)
    second = client.submit(target, workers=2, policy="fixed", from_job=first.id, keep_iterating=True)
    assert client.wait(second.id, 100).state == "completed"


@pytest.mark.xfail(reason="a collective is not repeated, so the job asks for `--variables`", strict=True)
def test_a_job_that_starts_from_another_works_out_again_what_follows_from_a_new_parameter(tmp_path):
    source = """
    class Job(Base):
        def __init__(self, x): self.x = x
        def setup(self, block):
            self.dt = block.allreduce(2 * self.x)
            return super().setup(block)
        def step(self, block, state): state["u"][0] = self.dt
    """
    assert go_on(tmp_path, source, 1, 10)[0] == 20
