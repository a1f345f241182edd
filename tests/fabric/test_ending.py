"""Open MPI does not sleep for a second in MPI_Finalize, though a program's own sleeps are left alone."""

import os
import subprocess

from ebbtide.fabric.library import FABRIC, library_folder

SOURCES = {
    "counting.so": '#include <stdio.h>\nunsigned sleep(unsigned seconds) { return !printf("slept %u\\n", seconds); }',
    "mca_btl_ofi.so": "#include <unistd.h>\nvoid close_component(void) { sleep(1); sleep(2); }",
    "solver": "#include <unistd.h>\nvoid close_component(void);\nint main(void) { close_component(); sleep(1); }",
}


def test_only_the_components_own_second_is_skipped(tmp_path):
    for name, source in SOURCES.items():
        kind = ["-shared", "-fPIC"] if name.endswith(".so") else ["-xnone", tmp_path / "mca_btl_ofi.so"]
        subprocess.run(["cc", "-xc", "-", *kind, "-o", tmp_path / name], input=source.encode(), check=True)
    preload = {"LD_PRELOAD": f"{library_folder() / FABRIC}:{tmp_path / 'counting.so'}"}
    assert subprocess.check_output(tmp_path / "solver", env=os.environ | preload) == b"slept 2\nslept 1\n"
