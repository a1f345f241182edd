"""A sample of the corpus, with a job of every kind at every site. `python -m tests.corpus` runs them all."""

from itertools import groupby

import pytest

from tests.corpus import traits
from tests.corpus.by_run import judge_runs
from tests.corpus.harness import HABITS, companies, judge, judge_at
from tests.corpus.sites import SITES, cluster_at
from tests.corpus.writing import write_probe

KINDS = [list(names) for _, names in groupby(sorted(HABITS), lambda name: name.partition(".")[0])]
ALSO = {
    "here": ["pools_and_loops.*", "passing_files.ring-kept_map-*", "*-EmitByClock", "*.mpi_reduction_in_c"],
    "user": ["pools_and_loops.pool-executor"],
    "docker": ["pools_and_loops.pool-executor"],
    "private": ["*-AppendsLines"],
    "reboot": ["pools_and_loops.loop_in_a_thread-*"],
}


def sample(site):
    """Each site takes other jobs."""
    taken = {names[len(names) * list(SITES).index(site) // len(SITES)] for names in KINDS}
    return [name for name in sorted(HABITS) if name in taken or traits.has(name, ALSO.get(site, []))]


@pytest.mark.parametrize(
    ("site", "names"),
    [
        pytest.param(site, names, id=f"{site}, from {names[0]}")
        for site in SITES
        for names in companies(sample(site), site, 8)
    ],
)
def test_disturbed_jobs_leave_what_plain_processes_do(site, names, tmp_path):
    with cluster_at(site, tmp_path) as (cluster, meanwhile), cluster.client() as client:
        verdicts = judge_at(site, client, names, meanwhile)
    assert {name: one for name, one in verdicts.items() if not one.is_good} == {}


@pytest.mark.parametrize(
    "patterns",
    [
        ["*.strtok_in_pythons_memory", "*.large_memory_from_once-1", "*.callback_from_the_import-ctypes-0"],
        ["*.handles_and_arrays_from_the_import", "*.queue_from_the_import", "*.order_of_a_set_of_strings"],
        ["holders.holder-wrapt", "*.drawn_graph-0"],
    ],
)
def test_a_run_gives_the_answer_of_ranks_that_construct_the_job_themselves(patterns):
    names = [name for name in HABITS if traits.has(name, patterns)]
    assert list(judge_runs(names).values()) == [("right", "")] * len(patterns)


def test_the_harness_sees_a_difference_in_each_thing_that_a_job_leaves(tmp_path, monkeypatch):
    """A rank's directory has another path on a cluster."""
    leaves = {
        "result": "return os.getcwd()",
        "emitted": "block.emit(os.getcwd())",
        "stdout": "print(os.getcwd())",
        "file": "block.index or open('out', 'w').write(os.getcwd())",
        "elsewhere": "block.index or open(ELSEWHERE, 'w').write(os.getcwd())",
    }
    for thing, step in leaves.items():

        def write(folder, step=step):
            write_probe(folder, f"def see(self, block): {step}", f"ELSEWHERE = '{folder.parent}/out'")

        monkeypatch.setitem(HABITS, thing, write)
    with cluster_at("here", tmp_path) as (cluster, _), cluster.client() as client:
        verdicts = judge(client, list(leaves), traits.Flags(own=True))
    assert [(one.word, one.details.split()[0]) for one in verdicts.values()] == [("differs", one) for one in leaves]
