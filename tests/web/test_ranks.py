"""Finding the slow rank of a real job, with the command and on the page."""

import re
import sys

import pytest
from playwright.sync_api import expect

from tests.conftest import eventually, run_command

PROGRAM = """
import sys, time
from mpi4py import MPI
slow = MPI.COMM_WORLD.rank == 1
ballast = b"x" * (slow << 26)
while True:
    until = time.process_time() + 0.2 * slow
    while sys.argv[1] == "computes" and time.process_time() < until:
        pass
    time.sleep(0.2 * slow * (sys.argv[1] == "sleeps"))
    MPI.COMM_WORLD.Barrier()
"""
JOB = """
import time, ebbtide
class Uneven(ebbtide.Job):
    blocks = 10
    def setup(self, block):
        return {}
    def step(self, block, state):
        time.sleep(0.3 * (block.index == 9))
"""


@pytest.mark.parametrize("how", ["computes", "sleeps"])
def test_the_command_names_a_programs_slow_rank_and_shows_why(shared_cluster, tmp_path, how):
    (tmp_path / "uneven.py").write_text(PROGRAM)
    with shared_cluster.client() as client:
        job = client.run([sys.executable, "uneven.py", how], 3, directory=tmp_path, policy="fixed").id

        def in_its_loop():
            ranks = client.ranks(job).ranks
            return ranks and min(ranks[0].waiting, ranks[2].waiting) > 0.8 and ranks[1].memory_bytes > 1 << 26 and ranks

        first, slow, _ = eventually(in_its_loop, 90)
        assert slow.waiting < 0.5 and slow.memory_bytes > first.memory_bytes + (1 << 25)
        assert slow.cpu > 2 * first.cpu if how == "computes" else slow.cpu < 0.2
        rows = run_command("ranks", "-C", shared_cluster.directory, job, cwd=tmp_path).stdout.splitlines()
        assert rows[1].split()[:2] == ["1", slow.machine]
        client.cancel(job)
        eventually(lambda: not client.ranks(job).ranks)


def test_the_page_puts_first_the_block_that_others_wait_for_between_steps(page, shared_cluster, tmp_path):
    (tmp_path / "uneven.py").write_text(JOB)
    with shared_cluster.client() as client:
        job = client.submit(f"{tmp_path}/uneven.py:Uneven", workers=2, policy="fixed").id
        page.goto(f"{client.dashboard_url()}&job={job}")
        ranks = page.locator(".ranks tbody td:first-child")
        expect(ranks.first).to_have_text("9")
        page.get_by_label("Order of ranks").select_option("by rank")
        page.get_by_role("button", name=re.compile("2 ranks hidden")).click()
        expect(ranks).to_have_text([str(rank) for rank in range(10)])
        client.cancel(job)
        expect(page.locator(".ranks")).to_be_hidden()
