"""Promise 2: a saved checkpoint is whole and stays saved, and a crash rolls the job back to exactly that checkpoint,
or to exactly its newest fast copy if that is no earlier and has not been lost."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Mapping
from itertools import accumulate

from .attempts import SETUP, Attempt
from .checks import Checks
from .reading import Event
from .records import ENDED, JobRecord, copy_in


def judge_record(checks: Checks, job: str, record: JobRecord, damaged: bool, resumes: int) -> None:
    """Checks that the controllers' record of the job only ever moved forward.

    `damaged` says that one of the job's checkpoints was damaged, which is the only excuse for skipping one.
    `resumes` counts the requests to resume the job. Each allows it to be reopened once after a failure or cancellation.
    """
    attempt, assignment, ended = 1, 0, None
    last_to_run = 1  # the newest attempt that has had tasks
    stopped = None  # the same, if a stop may have ended it. Only then may a resume find one of its checkpoints.
    last: Event | None = record.origin
    causes = {"older_release", "file_in_parts"}  # for which it may yet start again; the second in older histories
    _judge_copies(checks, job, record)
    for event in record.events:
        match event["e"]:
            case "saved" | "resaved":
                checks["saved-forward"].expect(
                    event["term"] in (attempt, stopped) and not ended and _rank(event) > _rank(last),
                    "job %s: attempt %d saved iteration %d, when the record stood at attempt %d and iteration %d",
                    *(job, event["term"], event["iteration"], attempt, _rank(last)[0]),
                )
                last = event
            case "found_again" | "turned_to":
                checks["rollback"].expect(event["key"] in record.saved, "job %s found what it never saved", job)
                last = event
            case "set_aside":
                # No cause can recur, since the checkpoints of the new run are of this release.
                is_due = event.get("why") in causes
                checks["rollback"].expect(is_due, "job %s started again, with no new cause", job)
                causes.discard(event.get("why"))
                last = record.origin
            case "term":
                expect, restore = checks["rollback"].expect, event["restore"]
                expect(
                    event["term"] == attempt + 1 and not ended, "job %s: attempt %d is out of turn", job, event["term"]
                )
                known = _key(restore) == _key(record.origin) or _key(restore) in record.saved
                older = damaged and _rank(restore) < _rank(last) and known
                expect(
                    _key(restore) == _key(last) or older,
                    "job %s: attempt %d was to begin from %s, but the last saved was %s",
                    *(job, event["term"], _key(restore), _key(last)),
                )
                attempt, last = event["term"], restore
                if event.get("state") == "suspended":
                    stopped = last_to_run
            case "assignment":
                assignment, last_to_run, stopped = event["number"], attempt, None
            case "ended":
                ended, stopped = event["state"], last_to_run
            case "reopened":
                may = ended == event["was"] and ended != "completed" and resumes > 0
                checks["reopened"].expect(may, "job %s was %s, and was reopened unasked", job, ended or "unfinished")
                ended, resumes = None, resumes - 1
            case "inherited":
                newest = event["checkpoints"][-1] if event["checkpoints"] else record.origin
                if ended not in (None, "completed") and event["term"] > attempt and resumes > 0:
                    # A leader has reopened the job, and died before it could say so.
                    ended, resumes = None, resumes - 1
                whole = event["term"] >= attempt and (event["assignment"] or 0) >= assignment
                has_restarted = event["term"] > attempt and event["term"] in record.restarts
                aside = event.get("set_aside") if has_restarted else None
                is_current = max(_rank(newest), _rank(aside)) >= _rank(last) or damaged
                checks["inherited"].expect(
                    whole and is_current and ended in (None, event["state"]),
                    "job %s: leader %d found it %s in attempt %d, assignment %s, at %s; it had been in %d, %d, at %s",
                    *(job, event["leader"], event["state"], event["term"], event["assignment"], _key(newest)),
                    *(attempt, assignment, _key(last)),
                )
                if (event["assignment"] or 0) > assignment:
                    last_to_run, stopped = event["term"], None
                elif event["term"] > attempt or event["state"] in ENDED:  # the leader died before it could say why
                    stopped = last_to_run
                attempt, last, assignment = event["term"], newest, event["assignment"] or 0
                ended = event["state"] if event["state"] in ENDED else None


def _judge_copies(checks: Checks, job: str, record: JobRecord) -> None:
    """Checks that the job's fast copy only moved forward, and that each attempt was to begin from it."""
    attempt, saved_at, copy = 1, SETUP, None
    for event in record.events:
        match event["e"]:
            case "copy":
                checks["saved-forward"].expect(
                    event["term"] == attempt and event["iteration"] > max(saved_at, _rank(copy)[0]),
                    "job %s: a copy of iteration %d by attempt %d was recorded out of turn",
                    *(job, event["iteration"], event["term"]),
                )
                copy = event
            case "saved" | "resaved":
                saved_at, copy = event["iteration"], copy if _rank(copy) >= _rank(event) else None
            case "copy_lost" | "damaged" | "set_aside" | "found_again" | "ended":
                copy = None
            case "term":
                copy, named = None if event.get("state") == "suspended" else copy, copy_in(event, "restore_copy")
                checks["rollback"].expect(
                    _key(named) == _key(copy),
                    "job %s: attempt %d was to begin from the copy %s, but the newest was %s",
                    *(job, event["term"], named and named["key"], copy and copy["key"]),
                )
                attempt, saved_at = event["term"], _rank(event["restore"])[0]
            case "inherited":
                found, newest = copy_in(event, "copy"), event["checkpoints"][-1] if event["checkpoints"] else None
                has_moved_on = event["term"] > attempt or event["state"] in ENDED
                is_kept = has_moved_on or max(_rank(found), _rank(newest)) >= _rank(copy)
                checks["inherited"].expect(is_kept, "job %s: leader %d lacks its newest copy", job, event["leader"])
                attempt, saved_at, copy = event["term"], _rank(newest)[0], found


def judge_lost_copies(checks: Checks, job: str, record: JobRecord, faults: list[Event]) -> None:
    """Checks that faults explain each lost copy: they struck more holders than it could spare, or cut one off."""
    for loss in (event for event in record.events if event["e"] == "copy_lost"):
        copy = record.copies[loss["key"]]
        made_at = copy.get("t", 0.0)  # a leader that inherits it does not say
        earlier = [fault for fault in faults if fault.get("at", fault["t"]) <= loss["t"] and "pid" not in fault]
        struck = {fault.get("machine") for fault in earlier} & {*copy["holders"]}
        was_cut_off = any(fault["t"] + fault["for_s"] >= made_at for fault in earlier if fault.get("for_s"))
        checks["rollback"].expect(
            len(struck) > max(copy.get("spares", 1), 1) or was_cut_off,
            "job %s lost its copy %s, with no fault to explain it",
            job,
            loss["key"],
        )


def judge_takeovers(checks: Checks, events: list[Event]) -> None:
    """Checks that each new leader knew of every unfinished job."""
    known: set[str] = set()
    for event in events:
        if event["e"] == "leading":
            # An ended job may have been archived just before the old leader died, so only unfinished jobs are expected.
            lost = sorted(known.difference(event["jobs"]))
            checks["inherited"].expect(not lost, "leader %d knows nothing of jobs %s", event["leader"], lost)
        elif event["e"] == "reopened":
            known.add(event["job"])
        elif event["e"] in ("request", "inherited", "ended") and event["job"]:
            if event.get("state") in ENDED:
                known.discard(event["job"])
            elif event["e"] == "inherited" or event["action"].startswith("submit "):
                known.add(event["job"])


def judge_attempts(checks: Checks, job: str, record: JobRecord, attempts: Mapping[int, Attempt], damaged: bool) -> None:
    """Checks that each checkpoint was whole, and that each attempt began from the right one."""
    kept = [*record.saved.values(), *record.copies.values()]
    for number in {ref["term"] for ref in kept}:
        if checks["complete"].expect(
            number in attempts, "job %s: attempt %d saved, and has left no record", job, number
        ):
            refs = [ref for ref in kept if ref["term"] == number]
            _checkpoints(
                checks, attempts[number], refs, record.restores.get(number), record.restored_copies.get(number)
            )
    deleted_before = run = 0
    for number, attempt in sorted(attempts.items()):
        if record.run_of(number) > run:
            deleted_before, run = 0, record.run_of(number)
        if checks["complete"].expect(number in record.restores, "%s is in no controller's record", attempt):
            restore = record.restores[number]
            _beginning(checks, attempt, record.restored_copies.get(number) or restore)
            if restore and restore != record.origin and not damaged:
                checks["kept"].expect(
                    restore["iteration"] >= deleted_before, "%s began from a deleted checkpoint", attempt
                )
        deleted_before = max([deleted_before, *(event["keep_from"] for event in attempt.lines_of["sweep"])])
    if not damaged:
        newest = max((ref["iteration"] for ref in record.saved.values()), default=0)
        checks["kept"].expect(
            deleted_before <= newest, "job %s: its last checkpoint, of iteration %d, was deleted", job, newest
        )


def judge_client(checks: Checks, events: list[Event], records: Mapping[str, JobRecord]) -> None:
    """Checks that what one client was told had been recorded, and never went backwards.

    One client has one clock, so its lines show which answers it already had when it asked again.
    """
    told = defaultdict(list)
    for event in events:
        if event["e"] == "status":
            told[event["job"]].append(event)
    for job, answers in told.items():
        record = records.get(job) or JobRecord()
        recorded = {None, *(ref["iteration"] for ref in record.saved.values())}
        answers.sort(key=lambda answer: answer["t"])
        times = [answer["t"] for answer in answers]
        # A job that has ended goes on only in a higher attempt.
        positions = [
            ((answer["term"], answer["state"] in ENDED), (record.run_of(answer["term"]), answer["saved"] or 0))
            for answer in answers
        ]
        lowest = (0, False), (0, 0)
        highest = list(accumulate([lowest, *positions], lambda a, b: (max(a[0], b[0]), max(a[1], b[1]))))
        for answer, position in zip(answers, positions, strict=True):
            true = answer["saved"] in recorded and answer["term"] <= record.attempt
            checks["told"].expect(
                true and (answer["state"] not in ENDED or answer["state"] == record.endings.get(answer["term"])),
                "job %s: a client was told %s, attempt %d and saved %s, which no controller recorded",
                *(job, answer["state"], answer["term"], answer["saved"]),
            )
            before = highest[bisect_left(times, answer["asked"])]
            checks["told"].expect(
                position[0] >= before[0] and position[1] >= before[1],
                "job %s: a client that knew of ((attempt, ended), (restarts, saved)) = %s was then told %s",
                *(job, before, position),
            )


def _checkpoints(
    checks: Checks, attempt: Attempt, refs: list[Event], restore: Event | None, copy: Event | None
) -> None:
    expect = checks["saved-whole"].expect
    offered = {(event["key"], event["iteration"], event["final"]) for event in attempt.lines_of["offer"]}
    offered |= {(one["key"], one["iteration"], False) for one in attempt.lines_of["copy_made"] if one["whole"]}
    copies: defaultdict[int, dict[int, list[int] | None]] = defaultdict(dict)
    ends: defaultdict[int, dict[int, list[int] | None]] = defaultdict(dict)
    for task, worker in attempt.workers.items():
        for event in worker.lines_of["copied"]:
            on_boundary = event["after"] == event["iteration"] - 1
            copies[event["iteration"]][task] = event["blocks"] if on_boundary else None
        # A program's final checkpoint has no copies. Each of its ranks must have ended instead.
        for event in worker.lines_of["finishing"]:
            ends[event["iteration"]][task] = event.get("ended") if event["after"] == event["iteration"] - 1 else None
    rescued = {event["iteration"] for event in attempt.lines_of["rescuing_copy"]}
    for ref in refs:
        iteration = ref["iteration"]
        expect((ref["key"], iteration, ref["final"]) in offered, "%s never stored %s", attempt, ref["key"])
        if "holders" in ref:
            expect(len(set(ref["holders"])) > 1, "%s: its copy of iteration %d is on one machine", attempt, iteration)
        if restore and restore.get("stopped"):
            only_result = ref["final"] and iteration == restore["iteration"] and not attempt.lines_of["iteration"]
            expect(only_result, "%s took more steps, though it began after the job's last", attempt)
            continue
        is_rescue = iteration in rescued and not (ref["final"] or ref.get("stopped") or "holders" in ref)
        if is_rescue and copy and iteration == copy["iteration"]:
            continue  # it has saved the copy that it began from, which is judged with the attempt that made it
        epoch = attempt.epoch_of(iteration - 1)
        expect(
            epoch and (copies[iteration] == epoch.blocks or (ref["final"] and ends[iteration] == epoch.blocks)),
            "%s: iteration %d was saved, though its blocks were not each copied by their owner at that boundary",
            *(attempt, iteration),
        )


def _beginning(checks: Checks, attempt: Attempt, restore: Event | None) -> None:
    if (first_epoch := attempt.epochs.get(0)) is None:
        return
    expect, first = checks["rollback"].expect, restore["iteration"] if restore else SETUP
    expect(first_epoch.first == first, "%s began at iteration %d, not at %d", attempt, first_epoch.first, first)
    for task, worker in attempt.workers.items():
        fetched = worker.lines_of["restoring"]
        if restore is None or task not in first_epoch.blocks:
            expect(not fetched, "%s: task %d restored state that it should not have", attempt, task)
        elif worker.runs or fetched:
            source = (restore["term"], first) if "holders" in restore else _stem(restore["key"])
            found = [(event["iteration"], event["blocks"], _sources(event)) for event in fetched]
            right = found == [(first, first_epoch.blocks[task], {source})]
            expect(right, "%s: task %d did not restore its blocks from %s alone", attempt, task, restore["key"])


def _sources(restoring: Event) -> set[object]:
    """The checkpoints that a worker read, or else the attempt and iteration of each fast copy."""
    return set(map(tuple, restoring["copies"]) if "copies" in restoring else map(_stem, restoring["keys"]))


def _stem(key: str) -> str:
    """Names the job, the iteration and the attempt."""
    return key.rpartition("-")[0]


def _rank(ref: Event | None) -> tuple[int, int, bool, bool]:
    return (ref["iteration"], ref["term"], ref.get("stopped", False), ref["final"]) if ref else (SETUP, 0, False, False)


def _key(ref: Event | None) -> str:
    return str(ref["key"]) if ref else "setup"
