"""A machine uses a shared tree only once it has seen the controller's changes at once, and the controller its own."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from ebbtide.directory import cache_trial
from ebbtide.directory.errors import StaleCache, Unmounted
from ebbtide.directory.shared_folder import SharedFolder


def try_mount(machines_view, controllers_view, machine_folder, dropped=0):
    """The first `dropped` requests are taken up by leaders that then die."""
    is_over, taken = threading.Event(), itertools.count()

    def answer():
        while not is_over.wait(0.05):
            for folder in cache_trial.take_requests(controllers_view):
                with suppress(OSError):  # the machine has had its answer
                    if next(taken) >= dropped:
                        cache_trial.answer(folder)

    (controllers_view / cache_trial.TRIALS).mkdir(exist_ok=True)
    with ThreadPoolExecutor() as controller:
        controller.submit(answer)
        try:
            SharedFolder(str(machines_view)).check_caches(machine_folder)
        finally:
            is_over.set()


def test_a_machine_with_only_the_kernels_caches_passes_and_is_tried_once(views, tmp_path):
    try_mount(*views[:2], tmp_path)
    SharedFolder(str(views[0])).check_caches(tmp_path)  # which nobody answers


def test_a_machine_passes_though_the_leader_dies_during_its_trial(views, tmp_path):
    try_mount(*views[:2], tmp_path, dropped=1)


def test_a_machine_whose_client_caches_missing_names_fails_each_time(volume, views, tmp_path):
    cached = volume.mount({"performance/nl-cache": {"nl-cache-timeout": 600}}) / views[0].name
    for _ in range(2):
        with pytest.raises(StaleCache, match="did not see a file"):
            try_mount(cached, views[0], tmp_path)


def test_a_machine_that_no_controller_answers_is_unfit(views, tmp_path, monkeypatch):
    monkeypatch.setattr(cache_trial, "PATIENCE_S", 0.1)
    with pytest.raises(Unmounted, match="no controller has answered"):
        SharedFolder(str(views[0])).check_caches(tmp_path)
