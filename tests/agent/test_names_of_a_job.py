"""A worker opens a name that a job has chosen only within that job's files, even if an older controller took it."""

from pathlib import Path

import pytest

from ebbtide.base.beneath import beneath


@pytest.mark.parametrize("name", ["{outside}", "../outside", "link", "folder/outside"])
def test_no_name_leads_out_of_the_jobs_files(tmp_path, name):
    (code := tmp_path / "code").mkdir()
    (outside := tmp_path / "outside").write_text("a decoy")
    (code / "input").write_text("its own")
    (code / "link").symlink_to(outside)
    (code / "folder").symlink_to(tmp_path)
    with beneath(code, "input") as own:
        assert Path(own).read_text() == "its own"
    with (
        pytest.raises(OSError, match=r"not within|symbolic links"),
        beneath(code, name.format(outside=outside)) as path,
    ):
        Path(path).read_text()
