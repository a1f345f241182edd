"""How each public program is fetched, built and run. Their code is not kept here; `cases/` holds our inputs."""

import os
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

CASES = Path(__file__).with_name("cases")
DEBIAN_PACKAGES = """git make gfortran g++ libmpich-dev lammps quantum-espresso quantum-espresso-data mrbayes-mpi
openfoam openfoam-examples"""
os.environ.setdefault("WM_PROJECT_DIR", "/usr/share/openfoam")

_PRELUDE = """
checkout() { git clone -q "${GITHUB_MIRROR:-https://github.com}/$1" source; git -C source checkout -q $2; }
conda() {
    [ -e ../conda ] || micromamba create -qy -p "$PWD/../conda" -c conda-forge \\
        python=3.12 mpich mpi4py petsc4py mpi4py-fft 'h5py=*=mpi_mpich*'
}
"""


@dataclass(frozen=True)
class Recipe:
    command: str  # in which {built} stands for the folder of all built programs
    build: str = ""  # a shell script, which runs in a copy of the program's case
    ranks: int = 4
    stdin: str | None = None
    uses_open_mpi: bool = False
    timings: str = ""  # a pattern for the parts of its output and files that come from a clock; all else is compared


RECIPES = {
    "lammps": Recipe(
        "lmp",
        stdin="melt.in",
        uses_open_mpi=True,
        timings=r"Loop time of \S+|^Performance: .*|^.*% CPU use|^\w+ +\|.*\|.*|CPU = \S+|Total wall time: .*",
    ),
    "petsc": Recipe("{built}/conda/bin/python bratu.py", "conda"),
    "fft": Recipe("{built}/conda/bin/python allen_cahn.py", "conda"),
    "hdf5": Recipe("{built}/conda/bin/python frames.py", "conda"),
    "lulesh": Recipe(
        "./lulesh -s 24 -i 900 -p",
        """checkout LLNL/LULESH 3e01c40b3281aadb7f996525cdd4a3354f6d3801
        mpicxx.mpich -O2 -fopenmp -DUSE_MPI=1 source/lulesh*.cc -o lulesh""",
        ranks=8,
        timings=r"^(Elapsed time|Grind time|FOM) .*",
    ),
    "miniamr": Recipe(
        "./miniamr --npx 2 --npy 2 --nx 8 --ny 8 --nz 8 --num_vars 8 --num_refine 4 --max_blocks 3000 --num_tsteps 120"
        " --num_objects 1 --object 2 0 -0.01 -0.01 -0.01 0 0 0 0.2 0.2 0.2 0.003 0.003 0.003"
        " --report_diffusion --report_perf 0",
        """checkout Mantevo/miniAMR 635fef2f83558f09805725428daf366c32428d0c
        make -sj4 -C source/ref CC=mpicc.mpich LD=mpicc.mpich CFLAGS='-O2 -fcommon'; mv source/ref/miniAMR.x miniamr""",
    ),
    "cloverleaf": Recipe(
        "./clover_leaf",
        """checkout UK-MAC/CloverLeaf_ref 0fdb917bf10d20363dd8b88d762851908643925b
        make -sC source COMPILER=GNU MPI_COMPILER=mpif90.mpich C_MPI_COMPILER=mpicc.mpich FLAGS_GNU=-O2 CFLAGS_GNU=-O2
        mv source/clover_leaf .""",
        timings=r"(Wall clock|Average time per cell|Step time per cell|First step overhead) .*",
    ),
    "comd": Recipe(
        "./comd -i 2 -j 2 -x 20 -y 20 -z 20 -N 1000",
        """checkout ECP-copa/CoMD 3d48396b77ca8caa3124bc2391f9139c3ffb556c
        cp source/src-mpi/Makefile.vanilla source/src-mpi/Makefile
        make -sC source/src-mpi CC=mpicc.openmpi; mv source/bin/CoMD-mpi comd""",
        uses_open_mpi=True,
        timings=r"^\w{3} \w{3} .{16}:|Run Date.*|\d{4}:[-:\d]+|\s+\S+(?= +32000$)|^(Timings|Performance Res)(?s:.*)",
    ),
    "espresso": Recipe(
        "pw.x -i silicon.in",
        "cp /usr/share/espresso/pseudo/Si.pz-vbc.UPF .",
        uses_open_mpi=True,
        timings=r"starts on .*|terminated on.*|on +\d nodes|cpu time spent.*|:.* CPU.*WALL|DATE=.*|<(cpu|wall)>.*",
    ),
    "openfoam": Recipe(
        "interFoam -parallel",
        r"""cp -r "$WM_PROJECT_DIR"/../doc/openfoam-examples/examples/multiphase/interFoam/laminar/damBreak/damBreak/* .
        gunzip -rq .
        perl -pi -e 's/\((\d+) (\d+) 1\) simple/"(".3*$1." ".3*$2." 1) simple"/e' system/blockMeshDict
        sed -i 's/^endTime .*/endTime 0.3;/' system/controlDict
        (blockMesh && setFields && decomposePar) > /dev/null""",
        uses_open_mpi=True,
        timings=r"^(Exec|Date|Time|Host|PID|Case) +: .*|^Hosts +:\n\(\n[^\0]*?\n\)|^ExecutionTime = .*",
    ),
    "mrbayes": Recipe(
        "/usr/lib/mrbayes-mpi/mb-mpi tree.nex",
        '"$PYTHON" sequences.py > tree.nex',
        uses_open_mpi=True,
        # A rank speaks of overwriting if rank 0 has been quicker, which varies under mpiexec too.
        timings=r"(\[ID:|MCMC stamp =) \d+| -- [\d:]+$|Analysis (completed in|used) .*|^ +Overwriting file.*\n",
    ),
}


def ballast(ranks: int, mib: int, steps: int) -> Recipe:
    """Our own program, whose ranks each rewrite that much memory in every step."""
    return Recipe(f"./ballast {mib} {steps}", "mpicc.mpich -O2 ballast.c -o ballast", ranks)


def build(name: str, recipe: Recipe, built: Path) -> Path:
    """Returns the folder in which to give the recipe's command. One that exists is not built again."""
    if not (folder := built / name).exists():
        shutil.rmtree(draft := built / f"{name}.draft", ignore_errors=True)
        draft.mkdir(parents=True)
        for file in CASES.glob(f"{name}/*.*"):
            shutil.copy(file, draft)
        script = f"{_PRELUDE}\n{recipe.build}\nrm -rf source"
        subprocess.run(["sh", "-ec", script], cwd=draft, env=os.environ | {"PYTHON": sys.executable}, check=True)
        draft.rename(folder)
    return folder
