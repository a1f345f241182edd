"""Has ranks preload `fabric/c/waits.c`, and turns what they have logged into figures."""

import os
from collections.abc import Mapping
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from ebbtide.fabric.library import WAITS, library_folder
from ebbtide.lab.estimate.figures import LEAST_S, Figures

AGE_US, WAITED_US, CPU_US, WAITS_SO_FAR, MEMORY_KIB, RANKS, CALLERS = COLUMNS = range(7)  # of a rank's log
MOST_PARTS = 200  # into which a run's time is divided. Each lasts a second or more.
LEAST_ON_CORE = 0.9  # of their time. MPI's waits poll, so ranks that have cores of their own are on them throughout.
FOLDER_VARIABLE = "EBBTIDE_WAITS"


class UnseenError(Exception):
    """The ranks' waits were not seen, or not all ranks'. The message says what is known of the cause."""


def watching(environment: Mapping[str, str], folder: Path) -> dict[str, str]:
    """The variables to add to `environment`, so that ranks log their waits in `folder`."""
    library = str(library_folder() / WAITS)
    if " " in library or ":" in library:
        raise UnseenError(f"LD_PRELOAD cannot name {library}, since its path has a space or a colon")
    joined = {"LD_PRELOAD": library, "ASAN_OPTIONS": "verify_asan_link_order=0"}  # or a sanitized program stops
    added = {name: ":".join(filter(None, [environment.get(name), ours])) for name, ours in joined.items()}
    return added | {FOLDER_VARIABLE: os.path.abspath(folder)}


def read_logs(folder: Path) -> list[NDArray[np.float64]]:
    """Each rank's, by [line, column]. A rank that was killed, or found the disk full, may leave part of a line."""
    files = ([line.split() for line in path.read_text().split("\n")[:-1]] for path in folder.iterdir())
    logs = [np.array([[0] * len(COLUMNS), *lines], np.float64) for lines in files if lines]
    if not logs:
        raise UnseenError(
            "no process called MPI through a shared library here. The program may be linked statically, use no MPI,"
            " run in a container or on other hosts, or be started without LD_PRELOAD"
        )
    launched = {int(log[-1, RANKS]) for log in logs}
    if len(logs) < max(launched):
        raise UnseenError(
            f"only {len(logs)} of {max(launched)} ranks were seen. Ranks on other hosts need a TMPDIR that all share,"
            f" and with Open MPI `-x LD_PRELOAD -x {FOLDER_VARIABLE}`"
        )
    if launched != {len(logs)}:
        raise UnseenError(
            f"{len(logs)} processes called MPI, but their launchers started at most {max(launched)} at once."
            " Watch one mpirun, mpiexec or srun at a time, and use that of the program's own MPI"
        )
    return logs


def computing_s(folder: Path) -> list[float]:
    """The seconds that each rank has spent outside MPI's waits."""
    return [float(log[-1, AGE_US] - log[-1, WAITED_US]) / 1e6 for log in read_logs(folder)]


def read_figures(name: str, folder: Path) -> Figures:
    logs = read_logs(folder)
    last = np.array([log[-1] for log in logs])
    seconds = max(float(last[:, AGE_US].max()) / 1e6, LEAST_S)
    edges_us, part_us = np.linspace(0, seconds * 1e6, min(max(int(seconds), 1), MOST_PARTS) + 1, retstep=True)

    def cores_in(column: int) -> NDArray[np.float64]:
        """By [rank, part]."""
        return np.diff([np.interp(edges_us, log[:, AGE_US], log[:, column]) for log in logs]) / float(part_us)

    busy = (cores_in(AGE_US) - cores_in(WAITED_US)).mean(axis=0).clip(0, 1)
    # The upper quartile leaves out a library's threads that spin as it starts.
    threads = max(round(float(np.quantile(cores_in(CPU_US).mean(axis=0), 0.75, method="lower"))), 1)
    doubts = []
    if (on_core := last[:, CPU_US].sum() / last[:, AGE_US].sum()) < LEAST_ON_CORE:
        doubts.append(
            f"its ranks were on a core for only {on_core:.0%} of their time. Sleep, and waits for a core or a disk,"
            " count as computing unless they are within MPI"
        )
    if last[:, CALLERS].max() > 1:
        doubts.append("several threads of a rank call MPI, and only the first one's waits were seen")
    return Figures(
        name,
        len(logs) * threads,
        round(seconds, 3),
        busy.round(4).tolist(),
        round(float(last[:, WAITS_SO_FAR].mean()) / seconds, 2),
        int(last[:, MEMORY_KIB].mean()) * 1024 // threads,
        threads,
        doubts=doubts,
    )
