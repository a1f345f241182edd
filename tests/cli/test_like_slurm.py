"""Each script is given to a real Slurm and to `ebbtide batch`, and must leave the same files called `seen*`."""

import os
import shlex
import subprocess
from typing import NamedTuple

import pytest

from tests.cli.scripts import PATIENCE_S, desk_on
from tests.cloud.local_slurm import local_slurm
from tests.conftest import eventually

pytestmark = pytest.mark.long


class Case(NamedTuple):
    files: dict[str, str]  # scripts of bash
    submissions: str = "$SUBMIT job"  # a script too, whose $SUBMIT prints a batch's id


SHOW = """for name; do name=SLURM_$name; echo "$name=${!name-unset}"; done"""
OF_BOTH = "JOB_NAME JOB_NUM_NODES NNODES NTASKS NPROCS NTASKS_PER_NODE TASKS_PER_NODE CPUS_ON_NODE JOB_CPUS_PER_NODE"
OF_BOTH += " PROCID NODEID LOCALID GTIDS JOB_UID JOB_GID JOB_USER JOB_PARTITION MEM_PER_NODE"
OF_A_STEP = "STEP_ID STEPID STEP_NUM_TASKS STEP_NUM_NODES STEP_TASKS_PER_NODE"
TELL = """echo "A=$A B=$B D=$D" """
CASES = {
    "variables": Case(
        {
            "show": SHOW,
            "task": f"./show {OF_BOTH} {OF_A_STEP} > seen.$SLURM_STEP_ID.$SLURM_NODEID.$SLURM_LOCALID\n"
            '[ "$SLURM_JOBID" = "$1" ] && touch seen.id',
            "job": f"""
                #SBATCH -N 2 --ntasks-per-node=2 -p main --mem=1G
                ./show {OF_BOTH} {OF_A_STEP} > seen
                srun ./task $SLURM_JOB_ID
                srun -J second ./task $SLURM_JOB_ID
            """,
        }
    ),
    "tasks": Case(
        {
            "crash": "ulimit -c 0; [ $SLURM_PROCID = 0 ] && kill -ABRT $$; sleep 3; touch seen.survivor; exit 200",
            "job": """
                #SBATCH -n 2
                echo 7 > deck
                srun sh -c 'cat > seen.all.$SLURM_PROCID' < deck
                (echo 1; sleep 1; echo 2) | srun sh -c 'cat > seen.piped.$SLURM_PROCID'
                srun -i none sh -c 'cat > seen.none.$SLURM_PROCID' < deck
                srun sh -c 'exit $((SLURM_PROCID + 1))'; echo $? > seen.statuses
                srun ./crash; echo $? >> seen.statuses
                srun -K sh -c '[ $SLURM_PROCID = 0 ] && exit 3; sleep 3000' || echo failed >> seen.statuses
            """,
        }
    ),
    "exports": Case(
        {
            "tell": f"{TELL} > seen.$1",
            "steps": """
                #SBATCH --export=A,D=1
                export A=new B=new D=new
                srun ./tell inherited
                srun --export=ALL,A=9 ./tell all
                unset D
                srun --export='"D=x,y",B' ./tell listed
            """,
        },
        r"""
            export A=a B=b
            for list in D=1,ALL all,A=9 A=9,ALL A,D=1 NONE D=1,NONE 'ALL,D="x,y"' '"D=x,y",ALL' ALL,D=x,y; do
                SBATCH_EXPORT=$list $SUBMIT tell $((++number))
            done
            $SUBMIT steps
        """,
    ),
    "directives": Case(
        {
            "attached": "#SBATCH--ntasks=3 --comment -n5 -J a#b\necho $SLURM_NTASKS $SLURM_JOB_NAME > seen.attached",
            "split": "#SBATCH -n\n#SBATCH 2 --job=line -t -1\necho $SLURM_NTASKS $SLURM_JOB_NAME > seen.split",
            "array": "#SBATCH --array=[1-3:2]%0 --dependency= -e none -o seen.%x.%3a\necho $SLURM_ARRAY_TASK_STEP",
            "append": "#SBATCH --open-mode=A -e none -o 'seen\\\\%j'\necho later\ncat <<END\n#SBATCH -J Monday's\nEND",
        },
        """
            echo earlier > seen%j
            $SUBMIT attached; SBATCH_JOB_NAME=variable $SUBMIT split; $SUBMIT array; $SUBMIT append
            SBATCH_ARRAY_INX=7 $SUBMIT array
        """,
    ),
    "chain": Case(
        {
            "first": "#SBATCH -o none\nuntil [ -e go ]; do sleep 0.1; done\necho new > d; mv d deck",
            "second": "#SBATCH -i deck -o seen.second -e none\ncat",
        },
        """
            echo old > deck; mv second common; ln -s common second
            first=$($SUBMIT first); echo $first
            $SUBMIT -d afterok:$first second
            sed -i s/cat/true/ common; touch go
        """,
    ),
    "launchers": Case(
        {
            "job": """
                #SBATCH -n 2
                work() { echo $1 > seen.$1.$SLURM_PROCID; }
                export -f work
                PATH=/usr/bin:/bin
                timeout 1h srun bash -c 'work timed'
                srun -n 1 sh -c 'touch begun; while echo tick; do sleep 0.2; done; echo diverged > seen.answer' &
                until [ -e begun ]; do sleep 0.1; done
                kill $!; wait $! || echo stopped > seen.wait
                exec srun -n 1 sh -c 'echo converged > seen.answer'
            """,
        }
    ),
}


@pytest.fixture(scope="module")
def slurm():
    with local_slurm(nodes=2, cpus=4) as started:
        yield started


@pytest.fixture
def desk(shared_cluster, tmp_path, monkeypatch):
    yield from desk_on(shared_cluster, tmp_path, monkeypatch)


def submit(case, folder, command, environment):
    """Returns the ids of the batches."""
    for name, text in case.files.items():
        (folder / name).write_text("\n".join(["#!/bin/bash", *map(str.strip, text.strip().split("\n")), ""]))
        (folder / name).chmod(0o755)
    environment = environment | {"SUBMIT": shlex.join([*command, "--parsable"])}
    words = ["bash", "-ec", case.submissions]
    return subprocess.check_output(words, cwd=folder, env=environment, stdin=subprocess.DEVNULL).split()


def seen_in(folder):
    return {path.name: path.read_text() for path in folder.glob("seen*")}


@pytest.mark.timeout(900)
@pytest.mark.parametrize("name", CASES)
def test_a_batch_leaves_what_slurm_leaves(slurm, desk, name):
    (folder := slurm.home / name).mkdir()
    submit(CASES[name], folder, ["sbatch"], slurm.environment)
    for batch in submit(CASES[name], desk.case, ["ebbtide", "batch"], os.environ):
        desk.wait(int(batch))
    eventually(lambda: not slurm.queue(), PATIENCE_S)
    assert seen_in(desk.case) == seen_in(folder) != {}, desk.text("slurm-*.out")
