"""Puts a running job through every kind of resize and loss. Each act is seen to have happened, or this raises."""

import time
from collections.abc import Callable

from benchmarks.common import WAIT_S, until
from ebbtide.client import Client
from ebbtide.cloud.simulated.messages import Fault, KillMachine, KillWorker
from ebbtide.cluster import Cluster
from ebbtide.protocol.api import JobStatus, TaskView


class NotDisturbed(Exception):
    pass


class Disturber:
    def __init__(self, cluster: Cluster, client: Client, job: str) -> None:
        self._cluster, self._client, self._job = cluster, client, job

    def do_all(self, small: int, large: int) -> dict[str, float]:
        """Returns the seconds that each act took."""
        acts: dict[str, Callable[[], None]] = {
            "shrink": lambda: self._scale(small),
            "suspend": self._suspend_and_resume,  # so there is a checkpoint for the kills to go back to
            "kill a worker": lambda: self._strike(lambda worker: KillWorker(worker.machine, worker.pid)),
            "grow": lambda: self._scale(large),
            "drain": self._drain,
            "kill a machine": lambda: self._strike(lambda worker: KillMachine(worker.machine)),
        }
        seconds = {}
        self._scale(large)
        self._await_progress()
        for name, act in acts.items():
            began = time.monotonic()
            act()
            seconds[name] = time.monotonic() - began
        return seconds

    def _await(self, what: str, condition: Callable[[JobStatus], bool]) -> None:
        def has_happened() -> bool:
            status = self._client.job(self._job)
            if status.has_stopped:
                raise NotDisturbed(f"it {status.state} before {what}: {status.error or status.reason}")
            return condition(status)

        until(what, has_happened, every_s=0.1)

    def _last_worker(self) -> TaskView:
        return [task for task in self._client.seats(self._job) if (task.role, task.state) == ("worker", "member")][-1]

    def _scale(self, workers: int) -> None:
        request = self._client.wait_scaled(self._job, self._client.scale(self._job, workers).key, WAIT_S)
        if request.state != "granted":
            raise NotDisturbed(str(request))

    def _drain(self) -> None:
        self._client.drain(machine := self._last_worker().machine)
        self._await("the drain", lambda _: all(task.machine != machine for task in self._client.seats(self._job)))

    def _suspend_and_resume(self) -> None:
        self._client.suspend(self._job)
        self._await("the suspension", lambda status: status.state == "suspended")
        self._client.resume(self._job)
        self._await_progress()

    def _strike(self, fault_for: Callable[[TaskView], Fault]) -> None:
        before = self._client.job(self._job).rollbacks
        fault = fault_for(self._last_worker())
        self._cluster.ask_simulated_cloud(lambda cloud: cloud.strike(fault))
        self._await("the rollback", lambda status: status.rollbacks > before)
        self._await_progress()

    def _await_progress(self) -> None:
        saved = self._client.job(self._job).saved or 0
        self._await("progress", lambda status: status.state == "running" and (status.iteration or 0) > saved)
