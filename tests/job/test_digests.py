"""The jobs of release 0.5.0's manual, and the examples, give the digests that they gave in that release.

`PYTHONPATH=OLD/src:. python tests/job/test_digests.py` prints the digests of the release whose checkout is OLD.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pytest

import ebbtide

HERE, EXAMPLES = Path(__file__).parent, Path(ebbtide.__file__).with_name("examples")
SOURCES = dict(re.findall(r"```python\n# (\w+)\.py\n(.*?)```", (HERE / "manual_of_0_5_0.md").read_text(), re.DOTALL))
SOURCES |= {name: (EXAMPLES / f"{name}.py").read_text() for name in ("heat", "relax", "cg", "integrate", "native")}
# Kernels that every x86-64 processor has, so that the digests do not depend on the machine.
PLAIN_KERNELS = {
    "OPENBLAS_CORETYPE": "Nehalem",
    "NPY_DISABLE_CPU_FEATURES": " ".join(np._core._multiarray_umath.__cpu_dispatch__),
    "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX2,-FMA,-FMA4",
}
# Each job's call, and the text in its file that sets the number of blocks. Two of them are too small for 23.
JOBS = {
    "rod": ("Rod()", "blocks=8"),
    "walk": ("Walk()", "blocks=64"),
    "life": ("Life()", None),
    "chain": ("Chain()", "blocks=4"),
    "roots": ("Roots()", None),
    "jacobi": ("Jacobi()", "blocks=16"),
    "blur": ("Blur()", "blocks=(8, 1)"),
    "heat": ("Heat(blocks=8)", "blocks=8"),
    "relax": ("Relax(size=92, blocks=8, moves=5)", "blocks=8"),
    "cg": ("ConjugateGradients(size=46, blocks=8)", "blocks=8"),
    "integrate": ("Integrate(cases=50, blocks=8, iterations=4, frequency=5)", "blocks=8"),
    "native": ("Poisson(size=46, blocks=8)", "blocks=8"),
}
CASES = [*JOBS, *(f"{name} with 23 blocks" for name, (_, count) in JOBS.items() if count)]
RUN = """
import ebbtide, solver
from ebbtide.job import values
outcome = ebbtide.run(solver.{}, {})
rest = outcome.result, list(map(tuple, outcome.outputs)), outcome.arrays
print(len(outcome.states), outcome.iterations, outcome.digest, values.checksum([values.dumps(rest)]))
"""


def compute(case, folder):
    """The numbers of blocks and iterations, the digest of the states, and a checksum of all else."""
    name = case.split()[0]
    (call, count), source = JOBS[name], SOURCES[name]
    if case != name:
        call, source = (text.replace(count, "blocks=23") for text in (call, source))
    (folder / "solver.py").write_text(source)
    np.save(folder / "field.npy", np.random.default_rng(0).random((256, 256)))
    if name == "native":
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-o", folder / "libnative.so", EXAMPLES / "native.c"], check=True
        )
    command = [sys.executable, "-c", RUN.format(*call.removesuffix(")").split("(", 1))]
    return subprocess.check_output(command, cwd=folder, env=os.environ | PLAIN_KERNELS, text=True).strip()


@pytest.mark.parametrize("case", CASES)
def test_a_job_gives_the_digest_of_release_0_5_0(case, tmp_path):
    assert compute(case, tmp_path) == json.loads((HERE / "digests_of_0_5_0.json").read_text())[case]


if __name__ == "__main__":
    digests = {}
    for each in CASES:
        with tempfile.TemporaryDirectory() as scratch:
            digests[each] = compute(each, Path(scratch))
    print(json.dumps(digests, indent=2))
