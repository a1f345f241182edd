"""Which hosts can be claimed, and in what order. It has no I/O and no clock."""

from collections import Counter
from collections.abc import Collection, Container, Iterable

from ebbtide.cloud.hosts.messages import Entry, Report, Traits
from ebbtide.transport import handshake

FEW_HOSTS = 7  # so many may well fail together


def newest(entries: Iterable[Entry]) -> list[Entry]:
    """One entry for each host, from those of several rosters."""
    known: dict[str, Entry] = {}
    for entry in entries:
        other = known.setdefault(entry.report.name, entry)
        if other.report.incarnation == entry.report.incarnation:
            is_newer = entry.report.serial > other.report.serial
            entry.is_linked = other.is_linked = entry.is_linked or other.is_linked
        else:
            is_newer = entry.silent_s < other.silent_s
        if is_newer:
            known[entry.report.name] = entry
    return list(known.values())


def not_lost(entries: Collection[Entry]) -> Collection[Entry]:
    """The hosts whose machines are listed. The controller waits long for many listed machines that fall silent at once.

    That is right if its own network may be at fault. While enough other hosts are heard, it is not.
    """
    heard = [entry for entry in entries if entry.is_heard]
    silent = sum(not entry.is_heard and entry.report.running is not None for entry in entries)
    return heard if heard and silent <= max(len(heard), FEW_HOSTS) else entries


def usual_kind(entries: Iterable[Entry]) -> tuple[str, str]:
    """The mode and the processor that most slots have. A rank cannot move freely between those and any others."""
    slots: Counter[tuple[str, str]] = Counter()
    for traits in (entry.report.traits for entry in entries if entry.is_heard):
        slots[traits.mode, traits.processor] += traits.slots
    return max(sorted(slots), key=slots.__getitem__, default=("", ""))


def why_no_ranks(traits: Traits) -> str:
    return "it cannot trace ranks, which needs ptrace and x86-64" if traits.mode == "untraced" else ""


def obstacle(report: Report) -> str:
    """What an operator must mend before the host can be used."""
    if report.traits.link_version != handshake.VERSION:
        return f"it runs another release of Ebbtide than the cluster, {report.traits.release}"
    return why_no_ranks(report.traits) or report.obstacle


def offers(entries: Collection[Entry], barred: Container[str] = (), last: Iterable[str] = ()) -> dict[str, int]:
    """The ids and slots of the machines that can be had, best first. `barred` and `last` name hosts.

    The largest go first, since a job then spans the fewest hosts. Those in `last` follow, in its order.
    """
    usual, late = usual_kind(entries), {name: place for place, name in enumerate(last, 1)}

    def place(report: Report) -> tuple[int, bool, int, str]:
        traits = report.traits
        return late.get(report.name, 0), (traits.mode, traits.processor) != usual, -traits.slots, report.name

    heard = sorted((entry.report for entry in entries if entry.is_heard), key=place)
    fit = (one for one in heard if one.name not in barred and not obstacle(one))
    return {one.offer: one.traits.slots for one in fit if one.offer}
