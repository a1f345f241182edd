"""Two measures of the time that checkpoints cost a job: from its own clocks, and from its coordinator's history."""

from statistics import fmean, median

from benchmarks.common import show
from benchmarks.resize.drive import Outcome
from ebbtide.protocol.control import SAVE_EVERY_S
from ebbtide.runtime.coordinator.checkpointer import NOTICE_SHARE

NOTICE_S = 5.0  # before a checkpoint's copy, in which workers allocate the memory for it
WARM_UP = 5  # iterations


def show_saves(outcome: Outcome) -> None:
    """Over whole cycles, from one checkpoint's copy to the last one's. `iterations[k - 1]` is iteration k."""
    run, saves = outcome.iterations, sorted(outcome.saved_at.items())
    saves = [(iteration, at) for iteration, at in saves if iteration <= len(run)]
    if len(saves) < 2:
        print(f"  {len(saves)} saved: it takes more --iterations")
        return
    beside = {k - 1 for first, at in saves for k in range(first, len(run) + 1) if run[k - 2].ended_at < at}
    cycles = range(saves[0][0] - 1, saves[-1][0] - 1)
    copies = [first - 1 for first, _ in saves]
    ahead = {at for at in cycles for copy in copies if 0 < run[copy].ended_at - run[at].ended_at < NOTICE_S}
    quiet = [run[at].overhead_s for at in cycles if at not in beside | ahead]
    show("overhead, quiet", quiet, f"; mean {fmean(quiet) * 1e3:.1f}")
    uploading = [run[at].overhead_s for at in sorted(beside) if at not in copies]
    show("overhead, uploading", uploading, f"; mean {fmean(uploading) * 1e3:.1f}")
    show("overhead, copying", [run[at].overhead_s for at in copies])
    show("from copy to saved", [at - run[first - 2].ended_at for first, at in saves])
    wall_s = sum(run[at].wall_s for at in cycles)
    share = sum(run[at].overhead_s - fmean(quiet) for at in cycles) / wall_s
    print(f"  {share:.2%} of the time lost, over {len(saves) - 1} cycles of {wall_s / (len(saves) - 1):.0f} s")


def describe_saves(history: list[dict]) -> str:
    """Charges a checkpoint with all time above the median iteration, from its notice to 1 s after it is stored."""
    run = {one["iteration"]: one for one in history if one["e"] == "iteration" and one["iteration"] >= WARM_UP}
    offers = [one for one in history if one["e"] == "offer" and {one["iteration"] - 1, one["iteration"]} <= run.keys()]
    copying, charged = [], []
    for offer in offers:
        copying.append({offer["iteration"] - 1, offer["iteration"]})
        since = run[offer["iteration"] - 1]["t"] - NOTICE_SHARE * SAVE_EVERY_S - 1
        charged.append({number for number, one in run.items() if since < one["t"] < offer["t"] + 1 + one["wall_s"]})
    usual_s = median(one["wall_s"] for one in run.values())

    def lost_s(numbers: set[int]) -> float:
        return sum(run[number]["wall_s"] - usual_s for number in numbers)

    total_s = sum(one["wall_s"] for one in run.values())
    return (
        f"{lost_s(set().union(*charged)) / total_s:.2%} of {total_s:.0f} s lost; iterations of {usual_s * 1e3:.0f} ms; "
        f"ms lost on either side of a copy's boundary {[round(lost_s(numbers) * 1e3) for numbers in copying]}, "
        f"and in all {[round(lost_s(numbers) * 1e3) for numbers in charged]}; "
        f"stored in {median(offer['t'] - run[offer['iteration'] - 1]['t'] for offer in offers):.1f} s"
    )
