"""The system calls that we make ourselves."""

import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from ebbtide.base import linux


def test_a_process_is_signalled_through_its_descriptor_until_it_is_gone():
    with subprocess.Popen(["sleep", "60"]) as child:
        descriptor = linux.pidfd_open(child.pid)
        linux.pidfd_send_signal(descriptor, signal.SIGTERM)
    assert child.returncode == -signal.SIGTERM
    with pytest.raises(ProcessLookupError):
        linux.pidfd_send_signal(descriptor, signal.SIGTERM)
    os.close(descriptor)


def test_a_file_in_memory_is_not_handed_to_other_programs():
    with open(linux.memfd_create("secret"), "w") as file:
        assert not os.get_inheritable(file.fileno())


def test_nothing_relies_on_pythons_own_wrappers_of_these_calls():
    sources = Path(linux.__file__).parent.rglob("*.py")
    assert [file for file in sources if re.search(r"\b(os|signal)\.(memfd|pidfd)_", file.read_text())] == []
