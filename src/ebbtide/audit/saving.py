"""Promise 2: what is saved is whole and stays saved, and a crash goes back to exactly that."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Mapping
from itertools import accumulate

from .reading import Event
from .records import ENDED, JobRecord
from .terms import SETUP, Term
from .verdict import Checks


def judge_record(checks: Checks, job: str, record: JobRecord, damaged: bool, resumes: int) -> None:
    """`damaged`: an injector spoilt one of the job's checkpoints, which alone excuses going back past one.

    `resumes` counts the requests to resume the job. Each excuses one reopening after it failed or was cancelled.
    """
    term, assignment, ended = 1, 0, None
    last: Event | None = record.origin
    for event in record.events:
        match event["e"]:
            case "saved" | "resaved":
                checks["saved-forward"].expect(
                    event["term"] == term and not ended and _rank(event) > _rank(last),
                    "job %s: term %d saved iteration %d, when the record stood at term %d and iteration %d",
                    *(job, event["term"], event["iteration"], term, _rank(last)[0]),
                )
                last = event
            case "term":
                expect, restore = checks["rollback"].expect, event["restore"]
                expect(event["term"] == term + 1 and not ended, "job %s: term %d is out of turn", job, event["term"])
                known = _key(restore) == _key(record.origin) or _key(restore) in record.saved
                older = damaged and _rank(restore) < _rank(last) and known
                expect(
                    _key(restore) == _key(last) or older,
                    "job %s: term %d was to begin from %s, but the last saved was %s",
                    *(job, event["term"], _key(restore), _key(last)),
                )
                term, last = event["term"], restore
            case "assignment":
                assignment = event["number"]
            case "ended":
                ended = event["state"]
            case "reopened":
                may = ended == event["was"] and ended != "completed" and resumes > 0
                checks["reopened"].expect(may, "job %s was %s, and was reopened unasked", job, ended or "unfinished")
                ended, resumes = None, resumes - 1
            case "inherited":
                newest = event["checkpoints"][-1] if event["checkpoints"] else record.origin
                if ended not in (None, "completed") and event["term"] > term and resumes > 0:
                    # A leader has reopened the job, and died before it could say so.
                    ended, resumes = None, resumes - 1
                whole = event["term"] >= term and (event["assignment"] or 0) >= assignment
                checks["inherited"].expect(
                    whole and (_rank(newest) >= _rank(last) or damaged) and ended in (None, event["state"]),
                    "job %s: leader %d found it %s in term %d, assignment %s, at %s; it had been in %d, %d, at %s",
                    *(job, event["leader"], event["state"], event["term"], event["assignment"], _key(newest)),
                    *(term, assignment, _key(last)),
                )
                term, last, assignment = event["term"], newest, event["assignment"] or 0
                ended = event["state"] if event["state"] in ENDED else None


def judge_takeovers(checks: Checks, events: list[Event]) -> None:
    known: set[str] = set()
    for event in events:
        if event["e"] == "leading":
            # One that has ended may have been forgotten, with no time left to say so.
            lost = sorted(known.difference(event["jobs"]))
            checks["inherited"].expect(not lost, "leader %d knows nothing of jobs %s", event["leader"], lost)
        elif event["e"] == "reopened":
            known.add(event["job"])
        elif event["e"] in ("request", "inherited", "ended") and event["job"]:
            if event.get("state") in ENDED:
                known.discard(event["job"])
            elif event["e"] == "inherited" or event["action"].startswith("submit "):
                known.add(event["job"])


def judge_terms(checks: Checks, job: str, record: JobRecord, terms: Mapping[int, Term], damaged: bool) -> None:
    for number in {ref["term"] for ref in record.saved.values()}:
        if checks["complete"].expect(number in terms, "job %s: term %d saved, and has left no record", job, number):
            refs = [ref for ref in record.saved.values() if ref["term"] == number]
            _checkpoints(checks, terms[number], refs, record.restores.get(number))
    swept = 0
    for number, term in sorted(terms.items()):
        if checks["complete"].expect(number in record.restores, "%s is in no controller's record", term):
            restore = record.restores[number]
            _beginning(checks, term, restore)
            if restore and restore != record.origin and not damaged:
                checks["kept"].expect(restore["iteration"] >= swept, "%s began from a deleted checkpoint", term)
        swept = max([swept, *(event["keep_from"] for event in term.said["sweep"])])
    if not damaged:
        newest = max((ref["iteration"] for ref in record.saved.values()), default=0)
        checks["kept"].expect(swept <= newest, "job %s: its last checkpoint, of iteration %d, was deleted", job, newest)


def judge_client(checks: Checks, events: list[Event], records: Mapping[str, JobRecord]) -> None:
    """One client has one clock, so it knows which answers it already had when it asked again."""
    told = defaultdict(list)
    for event in events:
        if event["e"] == "status":
            told[event["job"]].append(event)
    for job, answers in told.items():
        record = records.get(job) or JobRecord()
        recorded = {None, *(ref["iteration"] for ref in record.saved.values())}
        answers.sort(key=lambda answer: answer["t"])
        times = [answer["t"] for answer in answers]
        # A job that has ended goes on only in a higher term.
        standings = [((answer["term"], answer["state"] in ENDED), answer["saved"] or 0) for answer in answers]
        highest = list(accumulate([((0, False), 0), *standings], lambda a, b: (max(a[0], b[0]), max(a[1], b[1]))))
        for answer, standing in zip(answers, standings, strict=True):
            true = answer["saved"] in recorded and answer["term"] <= record.term
            checks["told"].expect(
                true and (answer["state"] not in ENDED or answer["state"] == record.endings.get(answer["term"])),
                "job %s: a client was told %s, term %d and saved %s, which no controller recorded",
                *(job, answer["state"], answer["term"], answer["saved"]),
            )
            before = highest[bisect_left(times, answer["asked"])]
            checks["told"].expect(
                standing[0] >= before[0] and standing[1] >= before[1],
                "job %s: a client that knew of ((term, ended), saved) = %s was then told %s",
                *(job, before, standing),
            )


def _checkpoints(checks: Checks, term: Term, refs: list[Event], restore: Event | None) -> None:
    expect = checks["saved-whole"].expect
    offered = {(event["key"], event["iteration"], event["final"]) for event in term.said["offer"]}
    copies: defaultdict[int, dict[int, list[int] | None]] = defaultdict(dict)
    for seat, worker in term.workers.items():
        for event in worker.said["copied"]:
            on_boundary = event["after"] == event["iteration"] - 1
            copies[event["iteration"]][seat] = event["blocks"] if on_boundary else None
    for ref in refs:
        iteration = ref["iteration"]
        expect((ref["key"], iteration, ref["final"]) in offered, "%s never stored %s", term, ref["key"])
        if restore and restore.get("stopped"):
            only_result = ref["final"] and iteration == restore["iteration"] and not term.said["iteration"]
            expect(only_result, "%s took more steps, though it began after the job's last", term)
            continue
        epoch = term.epoch_of(iteration - 1)
        expect(
            epoch and copies[iteration] == epoch.blocks,
            "%s: iteration %d was saved, though its blocks were not each copied by their owner at that boundary",
            *(term, iteration),
        )


def _beginning(checks: Checks, term: Term, restore: Event | None) -> None:
    if (founding := term.epochs.get(0)) is None:
        return
    expect, first = checks["rollback"].expect, restore["iteration"] if restore else SETUP
    expect(founding.first == first, "%s began at iteration %d, not at %d", term, founding.first, first)
    for seat, worker in term.workers.items():
        fetched = worker.said["restoring"]
        if restore is None or seat not in founding.blocks:
            expect(not fetched, "%s: seat %d restored state that it should not have", term, seat)
        elif worker.runs or fetched:
            stem = restore["key"].rpartition("-")[0]  # names the job, the iteration and the term
            found = [
                (event["iteration"], event["blocks"], {key.rpartition("-")[0] for key in event["keys"]})
                for event in fetched
            ]
            right = found == [(first, founding.blocks[seat], {stem})]
            expect(right, "%s: seat %d did not restore its blocks from %s alone", term, seat, restore["key"])


def _rank(ref: Event | None) -> tuple[int, int, bool, bool]:
    return (ref["iteration"], ref["term"], ref.get("stopped", False), ref["final"]) if ref else (SETUP, 0, False, False)


def _key(ref: Event | None) -> str:
    return str(ref["key"]) if ref else "setup"
