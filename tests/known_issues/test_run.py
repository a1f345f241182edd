"""The known issue of `ebbtide.run`."""

import pytest

from tests.rank.test_run import run_script


@pytest.mark.xfail(reason="the setting lies in memory that compiled code has allocated", strict=True)
def test_run_carries_or_refuses_a_setting_within_an_extension_module(tmp_path):
    main = "import h5py; h5py.get_config().track_order = True; show(Job(lambda *_: h5py.get_config().track_order))"
    assert run_script(tmp_path, main).stdout != "[false, false]\n"
