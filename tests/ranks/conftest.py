"""The fixtures that the tests of blocks' variables share."""

import shutil
import subprocess
from pathlib import Path

import pytest

HERE = Path(__file__).parent


@pytest.fixture(scope="session")
def library(tmp_path_factory):
    built = tmp_path_factory.mktemp("library") / "library.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", HERE / "library.c", "-o", built], check=True)
    return built


@pytest.fixture
def folder(tmp_path, library):
    """What the jobs of `jobs.py` expect in theirs."""
    shutil.copy(library, tmp_path)
    (tmp_path / "numbers").write_text("".join(f"{number:04}\n" for number in range(3000)))
    return tmp_path


@pytest.fixture
def client(shared_cluster):
    with shared_cluster.client() as connected:
        yield connected
