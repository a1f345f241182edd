"""Takes a deployment down, in an order that cannot leak a machine, whichever of its services are already dead."""

import contextlib
import signal
import time
from collections.abc import Callable, Collection

import msgspec
from msgspec import Struct

from ebbtide.client import Client, ClientError
from ebbtide.cluster import deployment
from ebbtide.cluster.errors import ClusterError
from ebbtide.cluster.handle import Handle
from ebbtide.cluster.processes import await_supervisors, marked
from ebbtide.cluster.services import SETTINGS, stop_all
from ebbtide.protocol.api import UNSAVABLE_S, Decision, Teardown, unanswered_launch

LEADER_S = 12.0  # a standby takes over within 10
TEARDOWN_S = 30.0
TERMINATE_S = 5.0
SWEEP_S = 90.0
SILENT_CLOUD_S = 15.0
LISTING_LAG_S = 15.0  # a machine that has just been launched may be missing from the cloud's list for this long
DOUBT_S = 75.0  # the machines of a launch that got no answer are looked for this long
STRAY_S = 10.0
FULL_STORE_S = 30.0  # for the operator to make room for the jobs' checkpoints
FOLLOWERS_S = 60.0
POLL_S = 0.1
_BREAKS = "rollback", "saving", "limit"  # the kinds of decision that can report a broken attempt


class UnsavableError(ClusterError):
    """The deployment is still up, since taking it down would lose work that cannot be saved."""


class Shutdown(Struct):
    """What taking a deployment down has done to its jobs and machines."""

    suspended: list[str] = []  # the jobs that it stopped, and that `resume` continues after the next `up`
    unsaved: dict[str, str] = {}  # those that had to stop without saving again, and what happened to each
    unconfirmed: list[str] = []  # those that were still saving when the controller stopped answering
    terminated: list[str] = []  # machines that no controller was there to release
    was_up: bool = False  # a service was running on this host
    controller_answered: bool = False  # if none did, unfinished jobs resume at the next `up`
    elsewhere: list[str] = []  # the services that may run on other hosts, and must be stopped there


class _Followers:
    """The jobs that commands follow. A new leader learns of each only once that command has found it."""

    def __init__(self) -> None:
        self.jobs: set[str] = set()
        self._on_their_way, self._leader = set[str](), 0

    def hear(self, teardown: Teardown) -> None:
        awaited = self._on_their_way if teardown.leader == self._leader else self.jobs
        self._on_their_way, self._leader = awaited.difference(teardown.followed), teardown.leader
        self.jobs = self._on_their_way.union(teardown.followed)


def shut_down(cluster: Handle, erase: bool, report: Callable[[str], None]) -> Shutdown:
    outcome = Shutdown(was_up=any(service.running for service in cluster.services()))
    left: list[str] = []
    local = cluster.local_services()
    elsewhere = [service for service in cluster.services() if service.manifest.host and service not in local]
    for service in local:
        service.resume()

    # A simulated cloud on this host takes its machines with it when it ends. Any other has to be asked.
    own_cloud = any(service.kind == "cloud" for service in local)
    known: list[str] | None = None  # the machines that a controller has yet to see end
    if any(service.running or service in elsewhere for service in cluster.services("controller")):
        with contextlib.suppress(ClientError), cluster.client(LEADER_S) as client:
            followers = _Followers()
            while True:
                _stop_jobs(client, not erase, report, outcome, followers)
                report("releasing machines")
                if own_cloud:
                    _await_terminations(client)
                # A leader that has taken over meanwhile does not know that the cluster is closed to new work.
                last = client.teardown(0 if own_cloud else TEARDOWN_S, save=not erase, close=True)
                known = None if own_cloud else last.machines_left
                outcome.suspended = list(dict.fromkeys(outcome.suspended + last.suspended))
                followers.hear(last)
                if not last.is_open:
                    _await_followers(client, followers, not erase, report)
                    break

    # Controllers stop before the cloud is swept, or one would replace the machines as they went.
    report("stopping the controllers")
    stop_all(cluster.services("controller"))
    if known != [] and not own_cloud and cluster.services("reaper"):  # without one, no service was ever written
        report("terminating machines")
        for service in local:
            if service.kind == "roster":  # hosts may still run machines, and only a roster can reach them
                service.start()
        outcome.terminated, left = sweep_machines(cluster, known or _new_machines_on_record(cluster))

    report("stopping the other services")
    with contextlib.suppress(ClusterError):  # the next step names whatever is left
        stop_all(cluster.services())
    left += _kill_strays(cluster.name)
    if left:
        raise ClusterError(f"still there: {'; '.join(left)}. Run `ebbtide down` again once that can be mended")
    outcome.elsewhere = [
        f"{one.name} on {one.manifest.host or 'any host'}" for one in cluster.services() if one not in local
    ]
    if answering := [service for service in elsewhere if service.kind == "controller" and cluster.health(service)]:
        names = ", ".join(outcome.elsewhere)
        raise ClusterError(
            f"no job or machine is left, but {answering[0].name} still runs. Stop these on their hosts: {names}"
        )
    if erase:
        deployment.erase(cluster.directory)
    return outcome


def _stop_jobs(
    client: Client, save: bool, report: Callable[[str], None], outcome: Shutdown, followers: _Followers
) -> None:
    """Repeats the teardown until no job has workers, since others may submit or resume jobs while it waits."""
    waited: dict[str, tuple[int, str]] = {}
    without_room: list[str] = []
    while True:
        teardown = client.teardown(0, save=save, unsaved=without_room, close=True)
        followers.hear(teardown)
        outcome.suspended = list(dict.fromkeys(outcome.suspended + teardown.suspended))
        outcome.controller_answered, outcome.unconfirmed = True, teardown.saving
        if not teardown.saving:
            break
        without_room = _await_saving(client, report, waited)
    stopped = {job.id for job in client.fleet().jobs if job.stop_cause == "shutdown"}  # others have ended meanwhile
    outcome.suspended = [job for job in outcome.suspended if job in stopped]
    if save and waited:
        outcome.unsaved = _unsaved(client, waited)


def _await_saving(client: Client, report: Callable[[str], None], waited: dict[str, tuple[int, str]]) -> list[str]:
    """Adds to `waited` each job's iteration when first seen, and its last reason.

    The controller ends a stop whose save no longer advances. The wait ends sooner if the store has no room for any of
    the jobs that are left, and then those are returned.
    """
    full_since, savable_at = None, time.monotonic()
    while saving := [job for job in client.fleet().jobs if job.state == "suspending"]:
        for job in saving:
            waited[job.id] = waited[job.id][0] if job.id in waited else job.iteration, job.reason
        if not all(job.unsavable and job.stop_cause in ("shutdown", "request") for job in saving):
            savable_at = time.monotonic()
        elif time.monotonic() > savable_at + UNSAVABLE_S:
            raise UnsavableError(
                "the cluster is still up, and these jobs run on:\n"
                + "".join(f"  {job.id}: {job.unsavable}\n" for job in saving)
                + "Run `ebbtide down` again once they have ended, or `ebbtide down --now` to give that work up"
            )
        others = f" (and {len(saving) - 1} more)" if len(saving) > 1 else ""
        news = saving[0].reason
        if all(client.job(job.id).is_store_full for job in saving):
            full_since = full_since or time.monotonic()
            if (left_s := full_since + FULL_STORE_S - time.monotonic()) <= 0:
                break
            news = f"the checkpoint store is full. Make room within {left_s:.0f} s, or the unsaved iterations are lost"
        else:
            full_since = None
        report(f"{saving[0].id}{others}: {news}")
        time.sleep(POLL_S)
    return [job.id for job in saving]


def _await_followers(client: Client, followers: _Followers, save: bool, report: Callable[[str], None]) -> None:
    """`run` and `wait` need the controller to learn that their jobs have stopped, and to fetch what those saved."""
    deadline = time.monotonic() + FOLLOWERS_S
    while followers.jobs and time.monotonic() < deadline:
        report(f"waiting for the command that follows {min(followers.jobs)}")
        time.sleep(5 * POLL_S)
        followers.hear(client.teardown(0, save=save, close=True))


def _unsaved(client: Client, waited: dict[str, tuple[int, str]]) -> dict[str, str]:
    jobs = [job.id for job in client.fleet().jobs if job.iteration < waited.get(job.id, (0,))[0]]
    return {job: _why_unsaved(client.explain(job).decisions, waited[job][1]) for job in jobs}


def _why_unsaved(decisions: list[Decision], waited_for: str) -> str:
    """An attempt that breaks ends the stop in the same instant. Otherwise the wait for a checkpoint has ended it."""
    ended_at = [one.last_at for one in decisions if one.kind == "suspend"][-1:]
    breaks = [one.message for one in decisions if one.last_at in ended_at and one.kind in _BREAKS]
    return f"could not save ({breaks[-1]})" if breaks else f"ran out of time ({waited_for})"


def _await_terminations(client: Client) -> None:
    """So that the controller's bill ends where the cloud's does. The cloud's lagging list need not catch up."""
    deadline = time.monotonic() + TERMINATE_S
    while client.fleet().machines and time.monotonic() < deadline:
        time.sleep(0.05)


def _new_machines_on_record(cluster: Handle) -> list[str]:
    """The ledger's launches and machines that the cloud may not list yet.

    If the record store is down, or is an earlier release's, which reading would convert, any launch may be under way.
    """
    import asyncio

    from ebbtide.control.settings import StoredSettings
    from ebbtide.scheduler.ledger import PURGED_AFTER_S
    from ebbtide.scheduler.ledger_records import LAUNCHES, MACHINES, PREFIX, Launch, Machine, State, decode
    from ebbtide.store.backends import open_records
    from ebbtide.store.records import DeposedError, RecordsError

    async def load() -> dict[str, bytes] | None:
        settings = (cluster.services("controller")[0].folder / SETTINGS).read_bytes()
        records = open_records(msgspec.json.decode(settings, type=StoredSettings).records)
        async with contextlib.AsyncExitStack() as stack, asyncio.timeout(LEADER_S):
            stack.push_async_callback(records.close)
            if not await records.has_current_format():
                return None
            leadership = await records.lead("down")
            stack.push_async_callback(leadership.resign)
            return await leadership.load(PREFIX)

    unknown = [unanswered_launch("unknown")]
    try:
        if (loaded := asyncio.run(load())) is None:
            return unknown
        records = loaded.items()
        machines = [decode(key, value, Machine) for key, value in records if key.startswith(MACHINES)]
        launches = [decode(key, value, Launch) for key, value in records if key.startswith(LAUNCHES)]
    except (OSError, ValueError, msgspec.DecodeError, RecordsError, DeposedError):
        return unknown
    since = (time.time() - PURGED_AFTER_S) * cluster.config.speed
    ids = [machine.id for machine in machines if machine.state is not State.GONE and machine.launched_at > since]
    return ids + [unanswered_launch(launch.token) for launch in launches if launch.asked_at > since]


def sweep_machines(cluster: Handle, known: Collection[str] = ()) -> tuple[list[str], list[str]]:
    """Terminates the deployment's machines through the cloud alone. Returns their ids, and what may be left.

    `known` is what the ledger holds. Each machine and launch in it is waited for, since the listing may lag.
    """
    import asyncio

    from ebbtide.cloud.provider import CloudError
    from ebbtide.cloud.registry import open_provider

    lag_s, doubt_s = LISTING_LAG_S / cluster.config.speed, DOUBT_S / cluster.config.speed

    terminated: set[str] = set()
    ended_before: set[str] = set()

    async def sweep() -> list[str]:
        provider = open_provider(spec := cluster.provider, cluster.name)
        unlisted = [machine for machine in known if " " not in machine]
        launches = set(known).difference(unlisted)
        try:
            if unlisted:  # the ledger has not heard what an earlier `down`, or the reaper, has ended
                with contextlib.suppress(CloudError):
                    ended_before.update(await provider.ended_ago_s(unlisted))
                with contextlib.suppress(CloudError):  # at once, since a cloud that cannot list may yet terminate
                    terminated.update(set(unlisted).difference(await provider.terminate(unlisted)))
            began = empty_since = heard = time.monotonic()
            while True:
                try:
                    listed = await provider.instances()
                    launches -= {unanswered_launch(instance.token) for instance in listed}
                    ids = list(dict.fromkeys([*(instance.id for instance in listed), *unlisted]))
                    unlisted = await provider.terminate(ids) if ids else []
                    heard = time.monotonic()
                    terminated.update(set(ids) - set(unlisted))
                    left = [f"machines {', '.join(ids)}"] if ids else []
                except CloudError as error:
                    left = [f"any machines tagged {cluster.name}, since the cloud cannot be asked ({error})"]
                now = time.monotonic()
                if left:
                    empty_since = now
                is_empty = now - empty_since > lag_s * spec.lists_late and (not launches or now - began > doubt_s)
                if is_empty or now - began > SWEEP_S or now - heard > SILENT_CLOUD_S:
                    return left
                await asyncio.sleep(1.0)
        finally:
            await provider.close()

    left = asyncio.run(sweep())
    return sorted(terminated - ended_before), left


def _kill_strays(name: str) -> list[str]:
    """Repeats, since a process may fork between being listed and being killed."""
    await_supervisors(name)
    deadline = time.monotonic() + STRAY_S
    while (strays := marked(name)) and time.monotonic() < deadline:
        for process in strays:
            with contextlib.suppress(PermissionError):
                process.send(signal.SIGKILL)
        for process in strays:
            process.wait(deadline - time.monotonic())
    return [process.describe() for process in strays]
