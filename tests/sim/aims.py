"""An aim is a step of a hold, a handoff, a checkpoint, a launch or a release, and a party to crash at that step."""

from collections import defaultdict
from dataclasses import dataclass, field

from ebbtide.control.core.outbox import Adopt
from ebbtide.launcher import interface as ranks
from ebbtide.protocol import peer
from ebbtide.runtime import actions
from tests.sim.model_ranks import Crossing, HalfDrained, Revived

_ANY = ("controller", "coordinator", "worker", "agent", "machine")
_MOVE = ("controller", "coordinator", "giver", "taker", "agent", "machine")
_HOLD = ("coordinator", "worker", "rank", "machine")
_POOL = ("controller", "records", "cloud")
_ADOPTER = ("controller", "records", "store")

# A step is the moment before its action is carried out. "deciding" is before a commit, and "recorded" just after.
STEPS = {
    "hold: opening a placement": (*_HOLD, "taker"),
    "hold: ordering it": (*_HOLD, "controller"),
    "hold: draining for a move": (*_HOLD, "giver", "taker"),
    "hold: draining for a checkpoint": (*_HOLD, "controller"),
    "hold: answering": _HOLD,
    "hold: calling it off": _HOLD,
    "hold: attaching": _HOLD,
    "handoff: restoring a rank": (*_HOLD, "giver", "taker"),
    "handoff: killing the old rank": (*_HOLD, "giver", "taker"),
    "checkpoint: restoring the ranks": _HOLD,
    "fence: passing": _HOLD,
    "hold: saying that a placement is open": _HOLD,
    "hold: half drained": _HOLD,
    "hold: saying still": _HOLD,
    "hold: examining frozen ranks": _HOLD,
    "handoff: packing a rank": (*_HOLD, "giver", "taker"),
    "handoff: asking for mapped files": ("coordinator", "giver", "taker", "machine"),
    "restore: a rank is back": _HOLD,
    "handoff: deciding an assignment": _ANY,
    "handoff: assignment recorded": _ANY,
    "handoff: newcomer started": (*_ANY, "newcomer"),
    "handoff: ordering to prepare": _ANY,
    "handoff: describing a rank": _MOVE,
    "handoff: saying ready": _MOVE,
    "handoff: naming the epoch": _MOVE,
    "handoff: naming a later wave": _MOVE,
    "handoff: giving a block": _MOVE,
    "handoff: acknowledging a block": _MOVE,
    "handoff: saying cleared": _MOVE,
    "handoff: change done": _MOVE,
    "handoff: letting tasks go": _MOVE,
    "handoff: deciding to free tasks": _ANY,
    "handoff: freed tasks recorded": _ANY,
    "succession: successor ready": (*_ANY, "successor"),
    "succession: naming the successor": (*_ANY, "successor"),
    "succession: handing over": (*_ANY, "successor"),
    "succession: taking over": (*_ANY, "successor"),
    "checkpoint: ordering": (*_ANY, "store"),
    "checkpoint: copying": (*_ANY, "store"),
    "checkpoint: storing a part": (*_ANY, "store"),
    "checkpoint: storing the manifest": (*_ANY, "store"),
    "checkpoint: offering": (*_ANY, "store"),
    "checkpoint: deciding to save": (*_ANY, "records"),
    "checkpoint: save recorded": (*_ANY, "store"),
    "checkpoint: sweeping": (*_ANY, "store"),
    "checkpoint: ordering the final states": (*_ANY, "store"),
    "checkpoint: ordering the result": (*_ANY, "store"),
    "checkpoint: restoring": (*_ANY, "store"),
    "adoption: announcing": ("coordinator", "worker", "agent", "machine", "store"),
    "adoption: searching": _ADOPTER,
    "adoption: deciding": _ADOPTER,
    "adoption: recorded": _ADOPTER,
    "launch: deciding": _POOL,
    "launch: recorded": _POOL,
    "launch: carried out": (*_POOL, "machine"),
    "launch: deciding on the reply": (*_POOL, "machine"),
    "launch: machine up": (*_POOL, "agent", "machine"),
    "release: deciding": (*_POOL, "agent", "machine"),
    "release: recorded": (*_POOL, "agent", "machine"),
    "release: carried out": _POOL,
    "release: deciding on the reply": _POOL,
}
AIMS = [(step, party) for step, parties in STEPS.items() for party in parties]

# The first of each is what a crash is for that party.
_TASK_BLOWS = ("crash_task", "pause_task", "pause_task", "reset_link")
_BLOWS = {
    "controller": ("crash_controller", "pause_controller", "partition_controller"),
    "agent": ("restart_agent", "pause_machine"),
    "machine": ("crash_machine", "partition_machine"),
    "rank": ("kill_rank", "break_rank_link"),
    "records": ("stop_records",),
    "cloud": ("hang_cloud",),
    "store": ("stop_store",),
}
# Only chatty jobs reach this step, so it takes no turn among the aims.
CROSSING, CROSSING_PARTIES = "collective: sending to another machine", (*_ANY, "rank")
# Likewise, only jobs that make fast copies reach these.
COPY_STEPS = ("copy: made", "copy: deciding to record it", "copy: recorded", "copy: saving it", "copy: giving it up")
COPY_AIMS = [(step, party) for step in (*COPY_STEPS, "copy: loss recorded") for party in (*_ANY, "store")]
_NOTES = {
    "gave": "handoff: giving a block",
    "took": "handoff: acknowledging a block",
    "change": "handoff: change done",
    "released": "handoff: letting tasks go",
    "succeeded": "succession: handing over",
    "copied": "checkpoint: copying",
    "hold": "hold: ordering it",
    "hold_refused": "hold: calling it off",
    "offer": "checkpoint: offering",
    "copy_made": "copy: made",
    "storing_ranks": "copy: saving it",
    "restoring": "checkpoint: restoring",
}
_ACTIONS = {
    Crossing: CROSSING,
    HalfDrained: "hold: half drained",
    Revived: "restore: a rank is back",
    actions.StorePart: "checkpoint: storing a part",
    actions.Commit: "checkpoint: storing the manifest",
    actions.WriteMarker: "adoption: announcing",
    actions.Sweep: "checkpoint: sweeping",
}
_ORDERS = {
    ranks.Open: "hold: opening a placement",
    ranks.Attach: "hold: attaching",
    ranks.Examine: "hold: examining frozen ranks",
    ranks.Pack: "handoff: packing a rank",
    ranks.Unpack: "handoff: restoring a rank",
    ranks.Drop: "handoff: killing the old rank",
    ranks.Restore: "checkpoint: restoring the ranks",
    ranks.PassFence: "fence: passing",
}
_COMMITS = {
    "assignment": ("handoff: deciding an assignment", "handoff: assignment recorded"),
    "freed": ("handoff: deciding to free tasks", "handoff: freed tasks recorded"),
    "adopted": ("adoption: deciding", "adoption: recorded"),
    "saved": ("checkpoint: deciding to save", "checkpoint: save recorded"),
    "copy": ("copy: deciding to record it", "copy: recorded"),
    "copy_lost": ("copy: giving it up", "copy: loss recorded"),
}


def mark(step, party):
    return f"{step} / {party} crashes"


@dataclass
class _Cast:
    """The parties to a job's newest handoff."""

    handoff_id: tuple[int, int] = (0, 0)
    waves: int = 0
    tasks: defaultdict[str, list[int]] = field(default_factory=lambda: defaultdict(list))


class Aims:
    def __init__(self, world):
        self.world = world
        self._armed = {}
        self._casts = defaultdict(_Cast)

    def arm(self, step, party, chance=1.0, crash=True):
        """Without `crash`, the party is paused or cut off instead."""
        self._armed[step] = party, chance, crash

    def see_action(self, task, action):
        if type(action) is Crossing:
            self.world.marks[CROSSING] += 1
        if self._armed and (step := self._step_of(task, action)):
            self._reach(step, task.order.job, task)

    def see_event(self, source, event, facts):
        if not self._armed:
            return
        if event == "started" and not self.world.judge.jobs[source.order.job].tasks[source.order.task].vital:
            self._reach("handoff: newcomer started", source.order.job, source)
        elif event in ("requested", "up"):
            self._reach("launch: machine up" if event == "up" else "launch: carried out", machine=facts["machine"])
        elif event == "ended" and facts.get("why") == "terminated":
            self._reach("release: carried out")

    def see_batch(self, batch, recorded):
        if not self._armed:
            return
        for event, facts in batch.notes:
            if event in _COMMITS and facts.get("before") != 0:
                self._reach(_COMMITS[event][recorded], facts["job"])
            elif event in ("launched", "terminated") and facts["machines"] and not recorded:
                kind = "launch" if event == "launched" else "release"
                self._reach(f"{kind}: deciding on the reply", machine=facts["machines"][0])
        if recorded and any(isinstance(request, Adopt) for request in batch.store_requests):
            self._reach("adoption: searching")
        if batch.launch:
            self._reach("launch: recorded" if recorded else "launch: deciding")
        if batch.terminate:
            self._reach("release: recorded" if recorded else "release: deciding", machine=batch.terminate[0])

    def _step_of(self, task, action):
        order, cast = task.order, self._casts[task.order.job]
        match action:
            case actions.Note("epoch", facts) if facts["coordinator"] != order.task:
                return "succession: naming the successor"
            case actions.Note("epoch", facts) if facts["number"]:
                cast.waves += 1
                return "handoff: naming the epoch" if cast.waves == 1 else "handoff: naming a later wave"
            case actions.Note("settled") if order.task in cast.tasks["successor"] and cast.handoff_id[1]:
                return "succession: taking over"
            case actions.Note(event):
                return _NOTES.get(event)
            case actions.Send([to], peer.Prepare() as prepare) if prepare.handoff_id:
                if cast.handoff_id != (order.term, prepare.handoff_id):
                    cast = self._casts[order.job] = _Cast((order.term, prepare.handoff_id))
                succeeds = self.world.judge.jobs[order.job].tasks[to].role == "coordinator"
                for party, plays in (("giver", prepare.gives), ("taker", prepare.takes), ("successor", succeeds)):
                    cast.tasks[party] += [to] if plays else []
                return "handoff: ordering to prepare"
            case actions.Send(_, peer.Ready(handoff_id)) if handoff_id:
                return "handoff: saying ready" if order.role == "worker" else "succession: successor ready"
            case actions.Send(_, peer.Cleared()):
                return "handoff: saying cleared"
            case actions.Send(_, peer.SaveStates()):
                return "checkpoint: ordering"
            case actions.Send(_, peer.PlacementOpen(number)) if number > 1:
                return "hold: saying that a placement is open"
            case actions.Send(_, peer.Still()):
                return "hold: saying still"
            case actions.Send(_, peer.Lacking()):
                return "handoff: asking for mapped files"
            case actions.Send(_, peer.Held()):
                return "hold: answering"
            case actions.OrderRanks(ranks.Capture(movers=movers)):
                return "hold: draining for a move" if movers else "hold: draining for a checkpoint"
            case actions.OrderRanks(ranks.Open(placement=1) | ranks.Attach(placement=1)):
                return None
            case actions.OrderRanks(given):
                return _ORDERS.get(type(given))
            case actions.Send(_, peer.SaveFinalStates()):
                return "checkpoint: ordering the final states"
            case actions.Send(_, peer.Finish()):
                return "checkpoint: ordering the result"
            case actions.SendPayload(_, peer.Prefetch()):
                return "handoff: describing a rank"
        return _ACTIONS.get(type(action))

    def _reach(self, step, job=None, actor=None, machine=None):
        if step not in self._armed:
            return
        party, chance, crash = self._armed.pop(step)
        if self.world.kernel.random.random() < chance and self._strike(party, crash, job, actor, machine):
            self.world.tell(self, "hit", {"step": step, "party": party})
            self.world.marks[mark(step, party) if crash else "an aimed pause, partition or reset"] += 1
        else:
            self.arm(step, party, chance, crash)

    def _strike(self, party, crash, job, actor, machine):
        world, strike = self.world, self.world.faults.strike
        blows = _BLOWS.get(party, _TASK_BLOWS)
        kind = blows[0] if crash else world.kernel.random.choice(blows[1:] or blows)
        if party in ("controller", "records", "cloud", "store"):
            return strike(kind)
        tasks = world.tasks(job) if job else []
        cast = self._casts[job].tasks
        if party in ("coordinator", "worker"):
            tasks = [task for task in tasks if task.order.role == party and task.order.task not in cast["successor"]]
            tasks = tasks or [task for task in world.tasks(job) if task.order.role == party]
        elif party == "rank":
            tasks = [task for task in tasks if task.order.role == "worker"]
        elif party in ("giver", "taker", "successor"):
            tasks = [task for task in tasks if task.order.task in cast[party]]
        victim = actor if actor in tasks else tasks and world.kernel.random.choice(tasks)
        if party in ("agent", "machine"):
            machine = victim.host if victim else machine
            return machine and strike(kind, machine)
        return victim and strike(kind, victim)
