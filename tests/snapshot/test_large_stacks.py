"""A rank may raise the limit of its stack above its tracer's."""

import re
import subprocess
from pathlib import Path

from ebbtide.snapshot.ptrace import Task


def test_a_write_grows_a_stack_beyond_the_tracers_own_limit():
    words = ["sh", "-c", "ulimit -s 65536; echo; read line"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        child.stdout.readline()
        lowest = re.search(r"^(\w+)-.*\[stack\]", Path(f"/proc/{child.pid}/maps").read_text(), re.M)[1]
        task, address = Task(child.pid, None), int(lowest, 16) - (16 << 20)
        task.write_anywhere(address, b"deep")
        assert task.read(address, 4) == b"deep"
