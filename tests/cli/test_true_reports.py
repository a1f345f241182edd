"""Commands say what is so, exit as documented, and keep a job's text from controlling the terminal."""

import signal
import subprocess
import sys

import pytest

from tests.conftest import eventually, run_command

JOB = """
import time
import ebbtide

class Odd(ebbtide.Job):
    blocks = 1
    def __init__(self, ending="big"): self.ending = ending
    def setup(self, block):
        if self.ending == "raises":  # before any step, since `resume --wait` returns once it sees the job running
            raise ValueError("\\x1b]0;title\\x07")
        return {}
    def step(self, block, state):
        block.write("u", [1.0], slice(1), 1)
        time.sleep(0.05)
        return self.ending != "never"
    def result(self, block, state):
        block.write("final", [7.0], slice(1), 1)
        return 10**5000 if self.ending == "big" else None
"""


@pytest.fixture
def ebbtide(shared_cluster, tmp_path):
    (tmp_path / "odd.py").write_text(JOB)
    return lambda *words, status=0: run_command(*words, "-C", shared_cluster.directory, cwd=tmp_path, status=status)


def test_an_error_carries_no_control_characters(ebbtide):
    ebbtide("submit", "odd.py:Odd", "-p", "ending=raises", "--name", "raises", "--wait", status=1)
    said = ebbtide("resume", "raises", "--wait", status=1).stderr
    assert "title" in said and "\x1b" not in said and "\x07" not in said


def test_an_integer_of_any_length_is_printed_and_a_misspelt_array_is_not_saved(ebbtide, tmp_path):
    assert ebbtide("submit", "odd.py:Odd", "--name", "big", "--wait").stdout.strip() == "1" + "0" * 5000
    refused = ebbtide("result", "big", "--array", "v", "--iterations", "0:5", "--save", "v.json", status=1)
    assert "no array called v" in refused.stderr and not (tmp_path / "v.json").exists()


def test_arrays_are_the_result_in_json_too_and_iterations_do_not_count_from_the_end(ebbtide, tmp_path):
    ebbtide("submit", "odd.py:Odd", "-p", "ending=3#b", "--name", "arrays", "--wait")
    assert "ending='3#b'" in ebbtide("status", "arrays").stdout
    ebbtide("result", "arrays", "--save", "r.json")
    assert (tmp_path / "r.json").read_text() == '{"final": [7.0]}\n'
    for iterations in ("-3:", ":-1"):
        assert "from the end" in ebbtide("result", "arrays", "--arrays", f"--iterations={iterations}", status=1).stderr


def test_ctrl_c_exits_with_130(ebbtide, shared_cluster, tmp_path):
    ebbtide("submit", "odd.py:Odd", "-p", "ending=never", "--name", "never")
    start = "import signal; signal.signal(2, signal.default_int_handler); from ebbtide.cli.main import main; main()"
    command = [sys.executable, "-c", start, "logs", "never", "--follow", "-C", shared_cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as following:
        following.stdout.readline()
        following.send_signal(signal.SIGINT)
        assert following.wait() == 130
    ebbtide("cancel", "never")


def test_metrics_come_from_the_leader(start_cluster):
    from ebbtide.client import Client
    from ebbtide.client.access import Access, read_access

    cluster = start_cluster(controllers={"count": 2})
    access = read_access(cluster.directory)
    with cluster.client() as client:
        eventually(lambda: all(map(client.health, access.addresses)))
    for addresses in (access.addresses, access.addresses[::-1]):
        assert "ebbtide_leading 1.0" in Client(Access(addresses, access.token)).metrics()
