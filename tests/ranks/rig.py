"""Submits the jobs of `jobs.py`."""

from pathlib import Path

JOBS = Path(__file__).with_name("jobs.py")


def submit(client, name, folder, workers=2):
    return client.submit(f"{JOBS}:{name}", {"folder": str(folder)}, workers=workers, policy="fixed").id


def log_of(client, job):
    return "\n".join(line.text for line in client.logs(job))
