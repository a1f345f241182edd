import pytest

from tests.launcher.rig import SEAMS, build


@pytest.fixture(scope="session")
def seams(tmp_path_factory):
    """A folder with the program `seams`, and a long input for it."""
    folder = tmp_path_factory.mktemp("seams")
    build(SEAMS, folder / "seams")
    (folder / "deck").write_text("".join(f"{number}\n" for number in range(250_000)))
    return folder


@pytest.fixture
def stop(tmp_path, monkeypatch):
    """`seams` runs until this file exists."""
    monkeypatch.setenv("SEAMS_STOP", str(tmp_path / "stop"))
    return tmp_path / "stop"
