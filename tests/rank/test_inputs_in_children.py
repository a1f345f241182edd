"""A block's children can read its inputs at any time."""

from ebbtide.local.check_job import check

JOB = """
import atexit, multiprocessing, ebbtide
def first(): return int(ebbtide.Input("data")[0])
wanted = multiprocessing.get_context("fork").Semaphore(0)
def read_on(data):  # until the next step, so that it spans the boundary at any speed
    seen = {int(data[1])}
    while not wanted.acquire(timeout=0.05): seen.add(int(data[1]))
    return seen
class Ahead(ebbtide.Job):
    blocks = 2
    def __init__(self):
        self.pool = multiprocessing.get_context("fork").Pool(1)
        atexit.register(lambda: (wanted.release(), self.pool.close(), self.pool.join()))  # or Python's exit can hang
        assert self.pool.apply(first) == 7
        self.data = ebbtide.Input("data")
    def setup(self, block):
        self.next = self.pool.apply_async(read_on, [self.data])
        return {}
    def step(self, block, state):
        wanted.release()
        assert self.next.get() == {8}
        self.setup(block)
"""


def test_a_pool_makes_the_first_input_and_reads_ahead_across_boundaries(tmp_path):
    (tmp_path / "data").write_bytes(b"\7\10")
    (tmp_path / "job.py").write_text(JOB)
    report = check(f"{tmp_path}/job.py:Ahead", iterations=30)
    assert report.ok, report.summary
