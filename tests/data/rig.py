"""Runs a job that writes files on a real cluster, in either mode, and disturbs it."""

import contextlib
import gzip
import os
import signal
import sqlite3
import sys
import tarfile
import zipfile
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import h5py

from tests.conftest import eventually, quick_cluster

SUSPEND, KILL = 0, -1
MODES = "private", "shared"
FOLDERS = {"private": "each", "shared": "one"}  # for the jobs of each mode


def cluster_for(mode, folder):
    """That for private mode has no shared file system."""
    return quick_cluster(folder, stores={"shared": ""} if mode == "private" else {}, tuning={"save_every_s": 0.3})


def client_for(mode, cluster):
    """Its Python jobs have one directory, or one for each block."""
    client = cluster.client()
    client.submit = partial(client.submit, folders=FOLDERS[mode])
    return client


def save_again(client, job):
    reached = eventually(lambda: (status := client.job(job)).state == "running" and status).iteration
    eventually(lambda: (client.job(job).saved or 0) > reached + 3, 100)


def kill_a_worker(client, job):
    rollbacks = client.job(job).rollbacks
    members = (task.pid for task in client.seats(job) if (task.role, task.state) == ("worker", "member"))
    os.kill(next(members), signal.SIGKILL)
    eventually(lambda: client.job(job).rollbacks > rollbacks)


def disturb(client, job, events):
    """An event is a number of workers, `SUSPEND`, `KILL` or a call. Returns how many rollbacks the job should have."""
    rollbacks = 0

    def status():
        now = client.job(job)
        assert now.state != "failed" and now.rollbacks <= rollbacks, now.error or now
        return now

    def run_on():
        reached = eventually(lambda: (now := status()).state == "running" and now, 100).iteration
        eventually(lambda: status().iteration > reached + 3, 100)

    run_on()
    for event in events:
        if callable(event):
            event()
        elif event == KILL:
            rollbacks += 1
            save_again(client, job)
            kill_a_worker(client, job)
        elif event == SUSPEND:
            client.suspend(job)
            eventually(lambda: status().state == "suspended", 100)
            client.resume(job)
        else:
            client.wait_scaled(job, client.scale(job, event).key, 100)
            eventually(lambda event=event: status().workers == event)
        run_on()
    return rollbacks


def complete(client, job, until, events):
    """Disturbs a job that steps until the file `until` exists, and lets it end. Returns its status."""
    try:
        rollbacks = disturb(client, job, events)
    finally:
        until.touch()
    status = client.wait(job, 100)
    assert (status.state, status.rollbacks) == ("completed", rollbacks), status.error or status
    return status


def contents(path):
    """What a reader finds in the file. The bytes may differ, since they hold times or salts."""
    if path.suffix == ".h5":
        found = []
        with h5py.File(path) as file:
            file.visititems(lambda name, one: found.append((name, hasattr(one, "shape") and one[()].tolist())))
            return found, sorted(file.attrs.items())
    if path.suffix == ".db":
        with contextlib.closing(sqlite3.connect(path)) as database:
            return list(database.iterdump())
    if path.suffix == ".zip":
        with zipfile.ZipFile(path) as archive:
            return archive.namelist(), archive.testzip()
    if path.suffix == ".tar":
        with tarfile.open(path) as archive:
            return archive.getnames()
    return gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()


def sweep(differences):
    """Tries the seeds that the command line gives, as FIRST and COUNT, in both modes."""
    first, count = map(int, sys.argv[1:])
    for mode in MODES:
        with TemporaryDirectory() as top, cluster_for(mode, Path(top)) as cluster, client_for(mode, cluster) as client:
            for seed in range(first, first + count):
                (folder := Path(top, str(seed))).mkdir()
                try:
                    print(mode, seed, differences(client, folder, seed) or "right", flush=True)
                except Exception as error:
                    print(mode, seed, repr(error), flush=True)
