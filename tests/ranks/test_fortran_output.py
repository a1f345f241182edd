"""A block may communicate in the middle of a Fortran statement that prints."""

import subprocess
import sys

import pytest

from tests.ranks.test_compiled import build

SOURCE = """
subroutine go(total, block) bind(c)
interface
real(8) function total() bind(c)
end
end interface
integer, value :: block
write({unit}, '(a, i2, f5.1)') 'block', block, total()
flush({unit})
call flush({unit})
end
"""
UNFORMATTED = SOURCE.format(unit=10).replace(", '(a, i2, f5.1)'", "")
JOB = """
import ctypes, ebbtide
class Prints(ebbtide.Job):
    blocks = 3
    def __init__(self): self.library = ctypes.CDLL("./libk.so")
    def setup(self, block): return {}
    def step(self, block, state):
        self.library.go(ctypes.CFUNCTYPE(ctypes.c_double)(lambda: block.allreduce(1)), block.index)
        return block.iteration == 1
"""
EXPECTED = sorted(2 * [f"block {block}  3.0" for block in range(3)])


@pytest.mark.parametrize(("unit", "stream"), [(6, "stdout"), (0, "stderr")])
@pytest.mark.parametrize("threads", ["", "subroutine other()\n!$omp parallel\ncall sleep(0)\n!$omp end parallel\nend"])
def test_a_block_may_communicate_within_a_fortran_print(tmp_path, unit, stream, threads):
    build(tmp_path, SOURCE.format(unit=unit) + threads, "libk.so", "-fopenmp", language="f95")
    (tmp_path / "job.py").write_text(JOB)
    command = [sys.executable, "-c", "import ebbtide, job; ebbtide.run(job.Prints())"]
    with open(tmp_path / "printed", "w") as file:
        subprocess.run(command, cwd=tmp_path, timeout=100, check=True, **{stream: file})
    assert sorted((tmp_path / "printed").read_text().splitlines()) == EXPECTED


def test_or_while_it_writes_lines_to_a_unit_that_was_never_opened(tmp_path):
    build(tmp_path, SOURCE.format(unit=10), language="f95")
    (tmp_path / "job.py").write_text(JOB)
    command = [sys.executable, "-c", "import ebbtide, job; ebbtide.run(job.Prints())"]
    subprocess.run(command, cwd=tmp_path, timeout=100, check=True)
    assert sorted((tmp_path / "fort.10").read_text().splitlines()) == EXPECTED


def test_on_a_file_that_the_blocks_share_it_stops_the_job_by_name(client, tmp_path):
    build(tmp_path, UNFORMATTED, language="f95")
    (tmp_path / "job.py").write_text(JOB)
    named = "communicating within a statement on the Fortran unit 10"
    command = [sys.executable, "-c", "import ebbtide, job; ebbtide.run(job.Prints())"]
    assert named in subprocess.run(command, cwd=tmp_path, timeout=100, capture_output=True, text=True).stderr
    job = client.submit(f"{tmp_path}/job.py:Prints", include=["libk.so"], workers=1, policy="fixed").id
    assert named in str(client.wait(job, 100).error)


def test_a_workers_blocks_may_too(client, tmp_path):
    build(tmp_path, SOURCE.format(unit=6), language="f95")
    (tmp_path / "job.py").write_text(JOB)
    job = client.submit(f"{tmp_path}/job.py:Prints", include=["libk.so"], workers=1, policy="fixed").id
    assert client.wait(job, 100).state == "completed"
    lines = "".join(line.text for line in client.logs(job, follow=True)).splitlines()
    assert sorted(line for line in lines if line.startswith("block")) == EXPECTED


def test_a_thread_may_print_while_another_block_communicates_within_a_fortran_print(tmp_path):
    prints = "!$omp parallel num_threads(2)\nprint *\n!$omp end parallel\nwrite(6"
    build(tmp_path, SOURCE.format(unit=6).replace("write(6", prints), "libk.so", "-fopenmp", language="f95")
    (tmp_path / "job.py").write_text(JOB)
    command = [sys.executable, "-c", "import ebbtide, job; ebbtide.run(job.Prints())"]
    printed = subprocess.check_output(command, cwd=tmp_path, timeout=10, text=True)
    assert sorted(printed.splitlines()) == [""] * 12 + EXPECTED
