import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from tests.snapshot.hosts import HOSTS


@pytest.fixture(scope="session")
def public():
    """A folder that any user can write, which pytest's own are not."""
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o777)
        yield Path(folder)


@pytest.fixture(scope="session")
def states(public):
    if not shutil.which("cc"):
        pytest.skip("needs a C compiler")
    return build_states(public)


@pytest.fixture(scope="session")
def holdings(public):
    """The command for `holdings.py`. An ordinary user may be unable to read the Python that runs the tests."""
    return "/usr/bin/python3", shutil.copy(Path(__file__).with_name("holdings.py"), public)


def build_states(public):
    source = Path(__file__).with_name("states.c")
    flags = ["-O1", "-w", "-mavx", "-pthread", "-rdynamic", "-U_FORTIFY_SOURCE"]
    subprocess.run(["cc", *flags, source, "-o", public / "states", "-lm", "-ldl", "-lrt"], check=True)
    return public / "states"


@pytest.fixture(params=HOSTS)
def host(request):
    return HOSTS[request.param]
