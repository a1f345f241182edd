"""Known issues of scripts that stand in for an MPI program."""

import pytest

from ebbtide import JobError
from tests.launcher.rig import build, program_spec, run


@pytest.mark.xfail(reason="only ranks that have never joined are checked", raises=pytest.fail.Exception, strict=True)
def test_a_later_program_without_the_jobs_variables_fails_by_name(tmp_path):
    (tmp_path / "hello.c").write_text("#include <mpi.h>\nint main() { MPI_Init(0, 0); MPI_Finalize(); }")
    build(tmp_path / "hello.c", tmp_path / "hello")
    with pytest.raises(JobError, match="separate one-rank program"):
        run(program_spec(["sh", "-c", "./hello; env -i UCX_TLS=self ./hello"], 2), tmp_path)
