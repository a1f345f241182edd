"""A standard stream may be closed, or be a device that never ends."""

import resource
import subprocess
import sys

READ = """
from ebbtide.cli import standard_input as module
module.MOST_STREAMED_BYTES = 1 << 20
with module.standard_input(): pass
"""
PRINT_BESIDE_A_FILE = """
import os
from ebbtide.cli import main
def command(prog_name):
    with open("returned", "w"): os.write(1, b"out"), os.write(2, b"err")
main.cli = command
main.main()
"""
SHIP_AND_PRINT = """
from ebbtide.client.submission import JobConfig, prepare
from ebbtide.job.loading import shipping
read_again = shipping.read_small
shipping.read_small = lambda *given: print("a remark", flush=True) or read_again(*given)
prepare(JobConfig(command=["true"], workers=1))
"""


def test_the_commands_own_log_may_grow_while_it_is_shipped(tmp_path):
    with open(tmp_path / "run.log", "w") as log:
        subprocess.run([sys.executable, "-c", SHIP_AND_PRINT], cwd=tmp_path, stdout=log, check=True)


def test_no_file_takes_the_place_of_a_closed_stream(tmp_path):
    subprocess.run(["sh", "-c", 'exec "$@" >&- 2>&-', "sh", sys.executable, "-c", PRINT_BESIDE_A_FILE], cwd=tmp_path)
    assert (tmp_path / "returned").read_text() == ""


def test_a_device_is_not_copied_until_the_disk_is_full():
    def limit_files():
        resource.setrlimit(resource.RLIMIT_FSIZE, (32 << 20, 32 << 20))

    with open("/dev/zero") as zeros:
        command = [sys.executable, "-c", READ]
        done = subprocess.run(command, stdin=zeros, capture_output=True, text=True, preexec_fn=limit_files, check=False)
    assert "standard input is a device" in done.stderr


def test_a_repeat_is_alike_though_tee_has_added_to_its_log(tmp_path):
    prepare = "from ebbtide.client.submission import *; print(prepare(JobConfig(command=['true'], workers=1))"
    line = f'(until [ -e ../ready ]; do sleep 0.01; done; {sys.executable} -c "{prepare}.environment.contents)")'
    (case := tmp_path / "case").mkdir()
    for _ in range(2):
        subprocess.run(f"{line} | (: > ../ready; cat) >> run.log; rm ../ready", shell=True, cwd=case, check=True)
    first, second = (case / "run.log").read_text().split()
    assert first == second
