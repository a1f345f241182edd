"""What `run`, `attach`, `batch`, `logs`, `wait` and `submit --array` print, bring back and exit with."""

# ruff: noqa: B023 (`Record.check` calls its function at once)

import itertools
import math
import re
from collections import Counter, defaultdict

from tests.load import models
from tests.load.record import ENDED, has_ended_for, unedited

SHIPPED_NOTES = models.SHIPPED["notes.txt"]


def streams(text):
    found = defaultdict(list)
    for line in text.splitlines():
        if line[:2] in ("O ", "E ") and line.split()[1].isdigit():
            found[int(line.split()[1]), 1 + (line[0] == "E")].append(line)
    return found


def check_printed(record, name, life, text, where, least=None, most=None, only=(1, 2), gaps=False):
    """Each stream is the start of what the model prints. `least` and `most` are counts of iterations."""
    first, end = record.extent(life)
    m, got = record.model(life), streams(text)
    bounds = [
        m.printed(first, n) if n is not None and (n == end or life[0] not in record.programs) else None
        for n in (least, most)
    ]
    for stream, want in m.printed(first, end).items():
        have, want = got[stream], want * (stream[1] in only)
        if have and least != end and len(have) <= len(want) and want[len(have) - 1].startswith(have[-1]):
            have = [*have[:-1], want[len(have) - 1]]  # a save may fall in mid-line
        if gaps:
            record.check(name, set(have) <= set(want) or "E " in text, lambda: where)
            continue
        at = next((n for n, line in enumerate(have) if want[n : n + 1] != [line]), None)
        record.check(
            name,
            at is None,
            lambda: (
                f"{where} {stream} line {at}: {[one[:40] for one in have[max(0, at - 1) : at + 2]]} for "
                f"{[one[:40] for one in want[max(0, at - 1) : at + 2]]}"
            ),
        )
        record.check(
            f"{name} (none lost)",
            not bounds[0] or not want or len(have) >= len(bounds[0][stream]),
            lambda: f"{where} {stream} {len(have)} of {len(bounds[0][stream])}",
        )
        record.check(
            f"{name} (none unsaved)",
            not bounds[1] or len(have) <= len(bounds[1][stream]),
            lambda: f"{where} {stream} {len(have)} of {len(bounds[1][stream])}",
        )


def folder_at_end(record, life):
    mine = models.SHIPPED | (models.MEDDLED if was_meddled(record, life[0]) else {})
    kept = {f".ebbtide-kept/{life[0]}/{name}": mine.pop(name) for name in ("stale.txt", "notes.txt")}
    return without_shipped_notes(mine | record.model(life).files() | kept, life[0])


def without_shipped_notes(files, job):
    """The program only appends to notes.txt, so that needs no kept copy unless the user has rewritten it."""
    return {
        name: text for name, text in files.items() if (name, text) != (f".ebbtide-kept/{job}/notes.txt", SHIPPED_NOTES)
    }


def was_meddled(record, job):
    return any(e["job"] == job for e in record.of("meddled"))


def has_clashed(record, ran):
    """Whether the program's last append to notes.txt has come back to a folder whose user had rewritten that file."""
    return was_meddled(record, ran["job"]) and ran["files"].get("notes.txt") != models.MEDDLED["notes.txt"]


def status_of(record, ran):
    """A script does not hear of status 74, since that stops it. Its log names it."""
    logs = (e["err"] for e in record.of("script") if e["job"] == ran["job"])
    return 74 if ran["code"] is None and any("has ended with status 74" in log for log in logs) else ran["code"]


def has_run_to_its_end(record, ran, status):
    if not was_meddled(record, ran["job"]):
        return ran["code"] == status
    own_end = rf"failed after .*: exit status {status}:" if status else "completed after"
    return status_of(record, ran) == 74 and bool(re.search(own_end, ran["err"]))


def was_overtaken(record, ran):
    """Whether the job was resumed before the command had brought its ending back, and the command said so."""
    resumes = record.effects(ran["job"], "resume")
    return "has been resumed meanwhile" in ran["err"] and any(a < ran["at"] for a, _, _ in resumes)


def check_again(record):
    """A program that was stopped, resumed and taken up again ends as if it had never been stopped."""
    for ran in record.of("ran again"):
        id, where = ran["job"], f"{ran['job']} {record.when(ran)}"
        if len(record.lives[id]) != 1 or any(a < ran["at"] for a, _, _ in record.effects(id, "delete")):
            continue
        life, files = (id, record.lives[id][0]), without_shipped_notes(unedited(ran["files"]), id)
        for stream, text in enumerate((ran["out"], ran["err"]), 1):
            check_printed(record, "the output across resumes", life, text, where, 10**6, only=[stream])
        files.pop(f".ebbtide-kept/{id}.later", None)
        want = folder_at_end(record, life)
        record.check(
            "the files across resumes",
            files == want,
            lambda: f"{where} {[n for n in {*files, *want} if files.get(n) != want.get(n)]}",
        )


def check_scripts(record):
    """`batch` runs a script once. It goes on after its program's own end, with the files, and after no other."""
    for e in (e for e in record.of("script") if not e["given_up"]):
        id, trace, where = e["job"], e["trace"], f"{e['job']} {record.when(e)} exit {e['code']} {e['err'][-700:]}"
        if not e["is_started"]:
            away = record.faults_near(e["began"], e["at"], "contr|etcd|records|down|black", 10)
            record.check("`batch` starts its script unless no controller leads", away and not trace, lambda: where)
            continue
        record.check("a script runs once", trace.count("begun") == 1, lambda: f"{trace} {where}")
        killed = e["signalled"] and e["code"] == 143
        record.check(
            "`batch --wait` exits as the script did", e["code"] == (7 if trace[1:] else 143) or killed, lambda: where
        )
        if not id or not record.lives[id]:
            record.check("a refused job stops its script", not trace[1:], lambda: where)
            continue
        out, err, code = e["repeat"]
        record.check("a repeated `batch` is the first", code == e["code"] or not out, lambda: f"{code} {err} {where}")
        life, status = (id, record.lives[id][0]), record.programs[id]["case"]["status"]
        if was_meddled(record, id):
            record.check("a clash stops a script", not trace[1:], lambda: f"{trace} {where}")
        elif re.search(rf"failed after .*: exit status {status}:", record.ran[id]["err"]) and not e["signalled"]:
            good = trace[1:] or was_overtaken(record, record.ran[id])
            record.check("a script goes on when its program fails", good, lambda: where)
        if trace[1:]:
            found, want = unedited(e["found"]), record.model(life).files()
            good = trace[1:] == [str(status)] and found.items() >= want.items()
            record.check("a script goes on only with finished results", good, lambda: f"{trace} {where}")
        elif e["signalled"] and not record.faults_near(e["began"], e["at"], "controllers|down"):
            record.check(
                "`kill` cancels a script's job",
                re.search("cancelled|completed|failed|suspended|no job", record.ran[id]["err"]),
                lambda: where,
            )


def check_commands(record):
    for id, ran in record.ran.items():
        case, where = record.programs[id]["case"], f"{id} {record.when(ran)} exit {ran['code']}"
        own = [line for line in ran["err"].splitlines() if line[:2] != "E "]
        if ran["given_up"] or any(a < ran["at"] for a, _, _ in record.effects(id, "delete")):
            stopped = [
                s
                for born in record.lives[id]
                for s in record.seen[id, born]
                if s["state"] in ENDED and s["at"] < ran["at"] - 60
            ]
            record.check(
                "`run` exits when its job ends",
                not ran["given_up"] or not stopped or list(record.effects(id, "resume")),
                lambda: where,
            )
            continue
        if not record.lives[id]:
            record.check(
                "`run` submits",
                re.search("to start after|no job|being taken down", ran["err"])
                or record.faults_near(ran["began"], ran["at"], "controllers|garages|records|down|black"),
                lambda: f"{where} {own[-3:]}",
            )
            continue
        life = id, record.lives[id][0]
        m, seen, ended = record.model(life), record.seen[life], has_run_to_its_end(record, ran, case["status"])
        cancelled = (
            any(a < ran["at"] for a, _, _ in record.effects(id, "cancel"))
            or record.awaited(id)
            or case["outside"] == "stray"
        )
        limited = any(s["limits"]["max_time_s"] or s["limits"]["max_cost"] for s in seen) or record.faults_near(
            ran["began"], ran["at"], "down"
        )
        record.check(
            "the exit status of `run`",
            ended
            or (ran["code"] == 1 and cancelled)
            or (ran["code"] == 75 and limited)
            or (ran["code"] in (74, None) and was_overtaken(record, ran))
            or (ran["code"] == 74 and has_clashed(record, ran) and (cancelled or limited))
            or (ran["code"] is None and (cancelled or limited))  # its script was stopped
            or -(ran["code"] or 0) in ran["signalled"],
            lambda: f"{where} {own[-4:]}",
        )
        if has_clashed(record, ran):
            is_cut_short = -(ran["code"] or 0) in ran["signalled"] or (ran["code"] is None and ran["signalled"])
            is_named = "notes.txt has been written both here and in the job" in ran["err"]
            record.check(
                "a clash is named, and gives status 74",
                (is_named and status_of(record, ran) == 74) or is_cut_short,
                lambda: f"{where} {own[-4:]}",
            )
        if ran["code"] == 75 and "was shut down" in ran["err"]:
            down = max(
                (
                    e["at"]
                    for e in record.events
                    if e["kind"] == "strike" and e["what"] == "down" and e["at"] < ran["at"]
                ),
                default=0,
            )
            gone = min(
                e["at"]
                for e in [*record.events, {"words": ["down"], "at": math.inf}]
                if e.get("words") == ["down"] and e["at"] > down
            )
            spawned_at, attached_at = ran.get("attaching") or (0, 0)
            had_leader = spawned_at < down and not record.faults_near(spawned_at, down, "contr|black", 5)
            if attached_at < gone or had_leader:
                record.check("`run` exits at `down`, and not at the next `up`", ran["at"] < gone + 1, lambda: where)
            else:  # no controller had answered this command, so none could tell it
                record.check(
                    "`attach` to a job that `down` has suspended exits", ran["at"] < attached_at + 6, lambda: where
                )
        if re.search(r"no controller answered.*\n\Z", ran["err"]) and ran["attached"]:
            record.check("`attach` does not take an outage for a failure", ran["code"] == 75, lambda: where)
        record.check(
            "its own lines are marked",
            all(line.startswith("ebbtide: ") for line in own if "ibrar" not in line),
            lambda: f"{where} {[one for one in own if not one.startswith('ebbtide: ')][:5]}",
        )
        record.check(
            "standard output is the program's",
            all(line[:2] in ("O ", "K ", "C ", "T ") for line in ran["out"].splitlines()),
            lambda: where,
        )
        check_printed(record, "the output of `run`", life, ran["out"], where, 10**6 if ended else None, only=[1])
        check_printed(record, "the output of `run`", life, ran["err"], where, 10**6 if ended else None, only=[2])
        files, want = without_shipped_notes(unedited(ran["files"]), id), folder_at_end(record, life)
        if any(e["job"] == id and e["at"] < ran["at"] for e in record.of("meddled")):
            record.check(
                "nothing of the user's is lost", {*models.MEDDLED.values()} <= {*files.values()}, lambda: where
            )
        if case["status"]:  # the list by which a resumed job knows the files of its own ending
            files.pop(f".ebbtide-kept/{id}.later", None)
        if case["outside"] == "stray" and not any(
            "unsaved" in c["body"] for c in record.posts[id] if c["op"] == "resume" and c["began"] < ran["at"]
        ):
            record.check(
                "a change outside the job's own places stops it first", not ended and not ran["outside"], lambda: where
            )
        if ended and case["outside"] == "own":
            record.check("an --own folder comes back", ran["outside"] == m.outside(), lambda: where)
        if ended and ran["attached"]:
            record.tried["`attach` loses and doubles nothing (see the output of `run`)"] += 1
        if ended:
            record.check(
                "the files that come back",
                files == want,
                lambda: f"{where} {[n for n in {*files, *want} if files.get(n) != want.get(n)]}",
            )
        elif (
            not any(a < ran["at"] for a, _, _ in record.effects(id, "resume"))
            and not ((ran["code"] or 0) < 0 and ran["attached"] and "cancel" not in ran["err"])
            and not re.search("may still be running|broke.*\n.*cancelled after", "\n".join(own))
        ):
            steps, out = [files.get(f"rank{r}/log.txt", "").count("\n") for r in range(m.blocks)], streams(ran["out"])
            whole = all(
                m.log(r).startswith(files.get(f"rank{r}/log.txt", "")) and abs(len(out[r, 1]) - steps[r] / 3) < 2
                for r in range(m.blocks)
            )
            record.check(
                "a stopped program's files and output are of one moment",
                whole and max(steps) - min(steps) <= 1,
                lambda: f"{where} {steps} {[len(v) for v in out.values()]}",
            )
    for e in (e for e in record.events if e["kind"] == "unsaved" and len(record.lives[e["job"]]) == 1):
        life = e["job"], record.lives[e["job"]][0]
        if any(s["at"] < e["began"] and has_ended_for(record, s, e["at"]) for s in record.seen[life]):
            for name, want in record.model(life).outside().items():  # a rollback may repeat lines there
                record.check(
                    "an unsaved file has every line, and no other",
                    set(e["files"].get(name, "").splitlines()) == set(want.splitlines()),
                    lambda: f"{e['job']} {record.when(e)} {name}",
                )
    for e in record.of("followed"):
        id, where = e["job"], f"{e['job']} {record.when(e)} {e['words']} exit {e['code']}"
        if (
            e["given_up"]
            or len(record.lives[id]) != 1
            or any(a < e["at"] for a, _, _ in record.effects(id, "delete"))
            or not record.full(life := (id, record.lives[id][0]))
        ):
            continue
        seen, end = record.seen[life], record.extent(life)[1]
        stops = (
            list(record.effects(id, "cancel", "resume"))
            or record.awaited(id)
            or any(s["state"] == "failed" or s["stop_cause"] in ("limit", "shutdown") for s in seen)
        )
        away = e["code"] == 75 and record.faults_near(e["began"], e["at"], "controllers|records|down|black|garages")
        whole = end if not stops and not away and not record.faults_near(e["began"], e["at"], "down") else None
        if e["words"] == ["wait"]:
            later = [s for s in seen if s["asked"] > e["at"]]
            record.check(
                "`wait` exits as the job did",
                all(s["state"] == "completed" for s in later) if e["code"] == 0 else whole is None,
                lambda: f"{where} {e['err'][-300:]}",
            )
            continue
        record.check("a follower succeeds", e["code"] == 0 or away, lambda: f"{where} {e['err'][-400:]}")
        if "--saved" in e["words"]:
            check_printed(record, "`logs --follow --saved`", life, e["out"], where, whole)
            continue
        want, at = record.model(life).printed(*record.extent(life)), Counter()
        for part in re.split(r"(?m)^ebbtide: rollback: .*\n", e["out"]):
            for stream, have in streams(part).items():
                have = have[:-1] if have[-1] not in want[stream] else have
                start = want[stream].index(have[0]) if have and have[0] in want[stream] else 0
                good = start <= at[stream] and have == want[stream][start : start + len(have)]
                record.check(
                    "`logs --follow` marks rollbacks and gaps",
                    good or "are missing here" in part,
                    lambda: f"{where} {stream} from {start}, after {at[stream]}",
                )
                at[stream] = start + len(have) if have else at[stream]
        record.check(
            "`logs --follow` gives all", whole is None or all(at[s] == len(want[s]) for s in want), lambda: where
        )
    for e in record.of("array"):
        made = {id for (id, _), seen in record.seen.items() if seen[0]["name"].startswith(e["name"] + "-")}
        excused = e["who"] == "wall" or (
            e["code"] and record.faults_near(e["began"], e["at"], "controllers|records|down|black|garages")
        )
        record.check(
            "an array makes each job once",
            made <= set(e["ids"]) and (e["out"].split() == e["ids"] or excused),
            lambda: f"{record.when(e)} {made} {e['out']} {e['err'][-300:]}",
        )


def check_syncs(record):
    """`run` brings a program's files back at every save, so its logs only grow, and keep up with what others fetch."""
    samples, fetches = defaultdict(list), defaultdict(list)
    for sample in record.of("synced"):
        samples[sample["job"]].append(sample)
    for read in record.of("read"):
        if read["op"] == "files" and read.get("value"):
            fetches[read["job"]].append(read)
    for id, taken in samples.items():
        if len(record.lives[id]) != 1:
            continue
        m, seen = record.model(life := (id, record.lives[id][0])), record.seen[life]
        steady = not any(s["state"] in ("failed", "cancelled") for s in seen) and not any(
            e["job"] == id for e in record.of("signal")
        )
        for earlier, sample in itertools.pairwise(taken):
            where = f"{id} {record.when(sample)}"
            logs = [sample["files"].get(f"rank{r}/log.txt", "") for r in range(m.blocks)]
            record.check(
                "a synced file is the start of the whole",
                all(m.log(r).startswith(log) for r, log in enumerate(logs)),
                lambda: where,
            )
            if steady and not list(record.effects(id, "resume")):
                record.check(
                    "a synced file only grows",
                    all(sample["files"].get(name, "").startswith(text) for name, text in earlier["files"].items()),
                    lambda: where,
                )
            due = [read for read in fetches[id] if read["at"] < sample["began"] - 20]
            if (
                steady
                and due
                and not record.faults_near(
                    sample["began"] - 20, sample["began"], "contr|etcd|garage|cut|black|down", 10
                )
            ):
                record.check(
                    "`run` syncs at every save",
                    len(logs[0]) >= len(due[-1]["value"].get("rank0/log.txt", "")),
                    lambda: where,
                )
