"""Reading and writing workload files."""

import copy
import json
from pathlib import Path
from typing import Any

import pytest

from ebbtide.lab.workload.format import WorkloadError, load, parse, save

SAMPLES = sorted((Path(__file__).parents[2] / "workloads").glob("*.json"))
JOB = {
    "name": "plume-é",
    "kind": "stencil",
    "submit_s": 0,
    "workers": 4,
    "min_workers": 2,
    "max_workers": 8,
    "iterations": 10,
    "blocks": 16,
    "block_bytes": 64,
    "work_s": [[0, 2], [9, 4]],
    "serial_s": 0.1,
}
DOCUMENT = {
    "name": "small",
    "seed": 7,
    "cloud": {"slots_per_machine": 4, "boot_s": [30, 90], "capacity": [[0, 10]]},
    "jobs": [JOB],
    "faults": [{"at_s": 5, "what": "kill_worker"}],
}


@pytest.mark.parametrize("path", SAMPLES, ids=lambda path: path.stem)
def test_each_sample_loads_and_survives_saving(path: Path, tmp_path: Path) -> None:
    workload = load(path)
    save(workload, tmp_path / "again.json")
    assert load(tmp_path / "again.json") == workload


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_files_as_editors_save_them(encoding: str, tmp_path: Path) -> None:
    text = json.dumps(DOCUMENT, indent="\t", ensure_ascii=False).replace('"workers": 4', '"workers": 4.0')
    (tmp_path / "w.json").write_bytes(text.replace("\n", "\r\n").encode(encoding))
    assert load(tmp_path / "w.json") == parse(DOCUMENT)


@pytest.mark.parametrize(
    ("path", "value", "complaint"),
    [
        (("jobs", 0, "workers"), 4.5, r"jobs\[0\].workers"),
        (("jobs", 0, "workers"), 9, "must lie between"),
        (("jobs", 0, "blocks"), 3, "more than `blocks`"),
        (("jobs", 0, "wokers"), 4, "unknown field `wokers`"),
        (("jobs", 0, "kind"), "fft", r"jobs\[0\].kind"),
        (("jobs", 0, "serial_s"), float("nan"), r"jobs\[0\].serial_s"),
        (("jobs", 0, "work_s"), [[5, 1], [2, 1]], "`work_s` must be in rising order"),
        (("jobs", 0, "noise"), {"rho": 2}, r"noise.rho"),
        (("jobs",), [JOB, JOB], "2 jobs have the `name`"),
        (("jobs",), [], r"\$.jobs"),
        (("cloud", "boot_s"), [90, 30], "`boot_s`"),
        (("cloud", "capacity"), [[5, 10]], "must begin at second 0"),
        (("cloud", "capacity"), [[0, 0]], "more than `capacity` holds"),
        (("faults", 0, "what"), "pause_machine", "needs `for_s`"),
        (("version",), 2, r"\$.version"),
    ],
)
def test_an_error_names_its_key(path: tuple[Any, ...], value: Any, complaint: str) -> None:
    document: Any = copy.deepcopy(DOCUMENT)
    holder = document
    for key in path[:-1]:
        holder = holder[key]
    holder[path[-1]] = value
    with pytest.raises(WorkloadError, match=complaint):
        parse(document)


@pytest.mark.parametrize(
    ("data", "complaint"),
    [(b"", "line 1"), (b'{"seed": 1,\n?', "line 2"), (b'{"seed": 1, "seed": 2}', "`seed` is given twice")],
)
def test_a_broken_file_is_named(data: bytes, complaint: str, tmp_path: Path) -> None:
    (tmp_path / "w.json").write_bytes(data)
    with pytest.raises(WorkloadError, match=rf"w\.json.*{complaint}"):
        load(tmp_path / "w.json")
    with pytest.raises(WorkloadError, match=r"cannot read .*absent\.json"):
        load(tmp_path / "absent.json")
