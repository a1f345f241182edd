"""The `Provider` calls, on Slurm's commands.

`sbatch` takes no token, and a request that it has given up on may still reach slurmctld later. So a launch is submitted
*held*, which allocates nothing. Then the queue is listed, and only the token's oldest request is released.
However many callers repeat a launch, and whichever replies are lost, they all release the same request.
"""

import asyncio
import math
import re
import time
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path

import msgspec

from ebbtide.cloud.provider import CloudError, Instance, NoCapacityError, NoneLeftError, RejectedError
from ebbtide.cloud.slurm.allocations import Allocation, Stage, list_allocations, notice_s
from ebbtide.cloud.slurm.batch import GuestSettings, batch_script, sbatch_options
from ebbtide.cloud.slurm.commands import CommandFailedError, Commands
from ebbtide.cloud.slurm.folder import UNLISTED_S, SharedFolder
from ebbtide.cloud.slurm.spec import SlurmSpec
from ebbtide.protocol.agent_settings import Bootstrap

FIRST_LISTING_S = 2.0  # after a change or an error. The gaps then double, up to `list_every_s`
HELD_S = 60.0  # no call of `launch` lasts longer
AT_ONCE_S = 10.0


class Listings:
    """Answers most questions from the last call of `squeue`, since all users of a site share one slurmctld."""

    def __init__(self, commands: Commands, deployment: str, every_s: float) -> None:
        self._commands, self._deployment, self._every_s = commands, deployment, every_s
        self._latest: list[Allocation] | CloudError = []
        self._asked_at = self._answered_at = self._changed_at = -math.inf
        self._one_at_a_time = asyncio.Lock()

    def note_change(self) -> None:
        self._changed_at = time.monotonic()

    async def fresh(self) -> list[Allocation]:
        self.note_change()
        return await self.recent()

    async def recent(self) -> list[Allocation]:
        """The answer is newer than the last change that was noted."""
        async with self._one_at_a_time:
            now = time.monotonic()
            gap_s = min(self._every_s, max(FIRST_LISTING_S, self._asked_at - self._changed_at))
            if self._asked_at <= self._changed_at or now - self._answered_at >= gap_s:
                try:
                    self._latest = await list_allocations(self._commands, self._deployment)
                except CloudError as error:
                    if not isinstance(self._latest, CloudError):
                        self._changed_at = max(self._changed_at, now - FIRST_LISTING_S)
                    self._latest = error
                self._asked_at, self._answered_at = now, time.monotonic()
            if isinstance(self._latest, CloudError):
                raise self._latest.with_traceback(None)
            return self._latest


class SlurmProvider:
    """The `Provider` for Slurm. A deployment's machines are this user's jobs whose names begin with its own."""

    def __init__(self, spec: SlurmSpec, deployment: str) -> None:
        self._spec, self._deployment = spec, deployment
        self._commands = Commands(spec.programs, spec.conf)
        self._listings = Listings(self._commands, deployment, spec.list_every_s)
        self._folder = SharedFolder(Path(spec.folder, deployment))
        self._launching = asyncio.Lock()  # the ledger repeats a slow call, and that must not add to slurmctld's load
        self._marked: set[str] = set()
        self._tidied_at = self._refused_at = -math.inf
        self._refusal = ""  # of the last request for a single machine that Slurm refused
        self._failed_on: dict[str, str] = {}  # the node of each machine in `last`, since Slurm soon forgets it

    async def launch(self, token: str, count: int, bootstrap: Bootstrap, last: Collection[str] = ()) -> list[Instance]:
        """The nodes of the machines in `last` are left out, if enough others are free."""
        async with self._launching:
            listed = await self._listings.fresh()
            nodes = self._failed_on | {one.id: one.node for one in listed if one.node}
            self._failed_on = {id: node for id, node in nodes.items() if id in last}
            found = [one for one in listed if one.token == token]
            found = found or await self._submit(token, count, bootstrap)
            _, first = min((one.submitted_at, one.request) for one in found)  # the numbers alone wrap round
            if any(one.is_held and one.request == first for one in found):
                await self._change("scontrol", "release", str(first))
            await self._cancel(one for one in found if one.request != first)
        return [_instance(one, set(), is_released=True) for one in found if one.request == first]

    async def instances(self) -> list[Instance]:
        marked = await asyncio.to_thread(self._folder.marked)
        if marked is not None:
            if marked - self._marked:  # a machine has left the queue
                self._listings.note_change()
            self._marked = marked
        live = [one for one in await self._listings.recent() if one.stage is not Stage.ENDED]
        if time.monotonic() - self._tidied_at > UNLISTED_S:
            self._tidied_at = time.monotonic()
            await asyncio.to_thread(self._folder.tidy, {one.token for one in live}, {one.id for one in live})
        marks = {str(self._folder.path): marked}
        for folder in {one.folder for one in live} - marks.keys():  # from before `cloud.slurm.folder` was changed
            marks[folder] = await asyncio.to_thread(SharedFolder(Path(folder)).marked)
        # A held request is no machine. If its launch has not released it by now, it is listed as an orphan.
        machines = (one for one in live if not one.is_held or time.time() - one.submitted_at > HELD_S)
        return [_instance(one, marks[one.folder], ends_at=self._noticed_end(one)) for one in machines]

    async def frozen(self) -> list[str]:
        """No machine is named on the word of an old listing, since it may have been resumed."""
        if any(one.stage is Stage.FROZEN for one in await self._listings.recent()):
            return [one.id for one in await self._listings.fresh() if one.stage is Stage.FROZEN]
        return []

    async def terminate(self, ids: Sequence[str]) -> list[str]:
        """The listing must be fresh, since a slurmctld that has lost its state gives old numbers to other jobs."""
        if wanted := set(ids):
            await self._cancel(one for one in await self._listings.fresh() if one.id in wanted)
        return []

    async def ended_ago_s(self, ids: Sequence[str]) -> dict[str, float]:
        return {one.id: time.time() - one.ends_at for one in await self._ended(ids) if math.isfinite(one.ends_at)}

    async def why_ended(self, ids: Sequence[str]) -> dict[str, str]:
        started = [one for one in await self._ended(ids) if one.node]
        return await asyncio.to_thread(lambda: {one.id: self._why_ended(one) for one in started})

    async def now(self) -> float:
        """Slurm requires that all hosts' clocks agree, and has no cheap call that tells its own."""
        return time.time()

    async def close(self) -> None:
        return None

    def _noticed_end(self, one: Allocation) -> float | None:
        """A machine asks for its own time limit too seldom to see in time that it has been lowered."""
        if one.stage is not Stage.RUNNING or math.isinf(one.ends_at):
            return None
        is_near = one.ends_at - time.time() <= notice_s(one.ends_at - one.started_at, self._spec.notice_s)
        return one.ends_at if is_near else None

    async def _submit(self, token: str, count: int, bootstrap: Bootstrap) -> list[Allocation]:
        """Only the listing that follows says whether `sbatch` has succeeded."""
        spec, folder, refusal = self._spec, self._folder, None
        if time.monotonic() - self._refused_at < spec.list_every_s:  # the ledger probes a limit every few seconds
            raise NoneLeftError(self._refusal)
        guest = GuestSettings(
            self._deployment,
            str(folder.path),
            bootstrap,
            spec.slots_per_machine,
            spec.notice_s,
            self._commands.folder(),
        )
        try:
            await asyncio.to_thread(folder.write_launch, token, msgspec.json.encode(guest))
        except OSError as error:
            raise RejectedError(f"cannot write to `cloud.slurm.folder`: {error}") from None
        options = sbatch_options(spec, self._deployment, token, count, folder) + await self._exclusion(count)
        try:
            await self._commands.run("sbatch", "--hold", *options, script=batch_script(spec, token, folder))
        except CommandFailedError as error:
            refusal = str(error)
        listed = await self._listings.fresh()
        if found := [one for one in listed if one.token == token]:
            return found
        if refusal is None:
            raise RejectedError("sbatch took the request, but squeue does not list it by its name")
        # A limit on a user's jobs, or on an array's size, may allow fewer machines, or more once others have ended.
        if count > 1:
            raise NoCapacityError(refusal)
        if all(one.stage is Stage.ENDED for one in listed):
            raise RejectedError(refusal)
        self._refusal, self._refused_at = refusal, time.monotonic()
        raise NoneLeftError(refusal)

    async def _exclusion(self, count: int) -> list[str]:
        """A request keeps its exclusion for as long as it waits, and the nodes may be sound. So it must not wait."""
        if not self._failed_on:
            return []
        own = [one.partition("=")[2] for one in self._spec.options if one.startswith("--exclud")]
        option = "--exclude=" + ",".join([*own[-1:], *sorted(set(self._failed_on.values()))])
        trial = "--test-only", "--wrap=true", *self._spec.sbatch_options(), f"--nodes={count}", f"--ntasks={count}"
        try:
            said = await self._commands.run("sbatch", *trial, option, with_errors=True)
        except CommandFailedError:
            return []
        starts = re.search(r"to start at (\d+) ", said)
        return [option] if starts and int(starts[1]) <= time.time() + AT_ONCE_S else []

    async def _cancel(self, allocations: Iterable[Allocation]) -> None:
        """The tasks of one array take one call to slurmctld together."""
        tasks = defaultdict(list)
        for one in allocations:
            if one.stage is not Stage.ENDED:
                tasks[one.request].append(one.id.partition("_")[2])
        if ids := [f"{job}_[{','.join(some)}]" if all(some) else str(job) for job, some in tasks.items()]:
            await self._change("scancel", "--quiet", *ids)

    async def _change(self, *command: str) -> None:
        try:
            await self._commands.run(*command)
        finally:
            self._listings.note_change()

    async def _ended(self, ids: Sequence[str]) -> list[Allocation]:
        wanted = set(ids)
        return [one for one in await self._listings.recent() if one.id in wanted and one.stage is Stage.ENDED]

    def _why_ended(self, one: Allocation) -> str:
        """Only a script that Slurm has tried to run can have failed for want of its log."""
        if (said := self._folder.last_line(one.id)) is None and one.state not in ("FAILED", "COMPLETED"):
            return f"{one.state} on {one.node}: Slurm ended the request before its script ran"
        said = f"it left no log, so its node may not see {self._folder.path}" if said is None else said
        return f"{one.state} on {one.node}: {said} (see {self._folder.log_file(one.id)})"


def _instance(
    one: Allocation, marked: set[str] | None, is_released: bool = False, ends_at: float | None = None
) -> Instance:
    """`is_released` says that its request has been released since it was listed."""
    if one.node and one.stage is not Stage.QUEUED:
        started_at = one.started_at if math.isfinite(one.started_at) else one.submitted_at
        return Instance(one.id, one.token, started_at, marked is None or one.id in marked, ends_at=ends_at)
    token = "" if one.is_held and not is_released else one.token
    if one.state == "CONFIGURING":
        return Instance(one.id, token, one.submitted_at, queued=f"waits while Slurm powers up or prepares {one.node}")
    reason = "None" if is_released else one.reason
    if one.state != "PENDING":
        reason = one.state if reason == "None" else f"{one.state}: {reason}"
    reason = "not yet considered" if reason == "None" else reason
    return Instance(one.id, token, one.submitted_at, queued=f"waits in Slurm's queue ({reason})")
