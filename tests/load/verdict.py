"""Runs all checks on a record, and prints what they found."""

from collections import Counter

from tests.load.check_commands import check_again, check_commands, check_scripts, check_syncs
from tests.load.check_cores import check_cores, check_waves
from tests.load.check_data import check_data
from tests.load.check_edits import check_edits
from tests.load.check_jobs import check_losses, check_pace, check_status
from tests.load.check_people import check_people, check_queue
from tests.load.check_pool import check_pool
from tests.load.check_requests import check_lists, check_repeats, check_requests

CHECKS = (
    check_status,
    check_pace,
    check_losses,
    check_requests,
    check_repeats,
    check_lists,
    check_data,
    check_edits,
    check_commands,
    check_again,
    check_scripts,
    check_syncs,
    check_cores,
    check_waves,
    check_people,
    check_queue,
    check_pool,
)


def report(record, verbosity):
    """Returns whether every promise held."""
    for check in CHECKS:
        check(record)
    rollbacks, resizes = (
        sum(max(s[k] for s in seen) for seen in record.seen.values() if seen) for k in ("rollbacks", "resizes")
    )
    print(f"{len(record.seen)} jobs ({len(record.programs)} programs), {resizes} resizes, {rollbacks} rollbacks")
    print(f"{len(record.calls)} requests, {len(record.of('read'))} reads of saved data")
    print(f"{len(record.faults)} faults: {dict(Counter(f['what'] for f in record.faults))}")
    sharers = [[s["rollbacks"] for s in seen if s["claim"] is not None] for seen in record.seen.values()]
    print(f"{sum(map(bool, sharers))} jobs shared cores, {sum(len(set(one)) > 1 for one in sharers)} across a rollback")
    copies = [
        note
        for path in record.out.glob("history/controller-*")
        for note in path.read_text().splitlines()
        if '"e":"copy"' in note
    ]
    coded = sum('"spares":1,' not in note for note in copies)
    print(f"{len(copies)} fast copies, of which {coded} would outlast several machines")
    for name, tries in sorted(record.tried.items()):
        if (broken := record.broken.get(name, ())) or verbosity:
            print(f"{'BROKEN' if broken else 'held  '} {name}: {len(broken)} of {tries}")
            for why in list(dict.fromkeys(broken))[: 400 if verbosity > 1 else 4]:
                print(f"      {why[:2500]}")
    print(f"{len(record.broken)} of {len(record.tried)} checks are broken")
    return not record.broken


def tell_story(record, job, low=0.0, high=1e9):
    last = None
    for e in (e for e in record.events if low <= e["at"] - record.began <= high):
        when, reply = f"{e.get('began', e['at']) - record.began:7.2f}..{e['at'] - record.began:7.2f}", e.get("reply")
        if e["kind"] == "fault" or (e["kind"] in ("signal", "program") and e["job"] == job):
            print(when, e["kind"].upper(), {k: v for k, v in e.items() if k not in ("kind", "at", "began")})
        if e["kind"] == "call" and e["job"] == job and e["method"] == "POST":
            body, outcome = "" if e["op"] == "submit" else e["body"], reply.get("error") or reply.get("state")
            print(when, e["op"].upper(), e["key"], body, e["status"], outcome, "again" * bool(e.get("repeat")))
        for s in reply if isinstance(reply, list) else [reply]:
            if isinstance(s, dict) and s.get("id") == job and "state" in s:
                brief = [s[k] for k in ("state", "stop_cause", "workers", "pinned", "saved", "rollbacks")]
                if brief != last:
                    print(
                        when,
                        "   ",
                        *(last := brief),
                        "at",
                        s["iteration"],
                        "attempt",
                        s.get("term"),
                        s["reason"][-150:],
                    )
