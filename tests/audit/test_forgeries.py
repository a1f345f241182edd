"""Each way of breaking a promise is forged into a real history, and the check that it concerns must catch it."""

import pytest

from ebbtide.lab.audit import CHECKS, audit

FORGERIES = {}


def caught_by(check):
    def register(forge):
        FORGERIES[forge.__name__] = check, forge

    return register


def leaver(h):
    """The first line of a worker that gave all of its blocks away."""
    return h.file_of(h.first("worker", "enter", blocks=[]))[0]


def release_of(h, task):
    return next(event for event in h.all("coordinator", "released") if task in event["seats"])


def delay(h, since, seconds):
    """Everything from `since` on happens this much later, and it all ends as long ago as it did."""
    for events in h.files.values():
        for event in events:
            for name in {"t", "asked", "at", "by"} & event.keys():
                if isinstance(event[name], float) and event[name] < since:
                    event[name] -= seconds


@caught_by("readable")
def a_line_lacks_a_fact(h):
    del h.first("coordinator", "epoch")["owners"]


@caught_by("readable")
def a_file_has_an_unknown_format(h):
    h.first("reaper", "open")["format"] = 3


@caught_by("complete")
def a_members_file_is_missing(h):
    h.drop_file(h.first("worker", "computed"))


@caught_by("complete")
def an_agents_file_is_missing(h):
    h.drop_file(h.first("agent", "seat_started"))


@caught_by("complete")
def every_tasks_file_is_missing(h):
    for head in h.all("worker", "open") + h.all("coordinator", "open"):
        h.drop_file(head)


@caught_by("complete")
def the_controllers_files_are_missing(h):
    for head in h.all("controller", "open"):
        h.drop_file(head)


@caught_by("one-map")
def a_worker_sees_another_map(h):
    h.first("worker", "enter", epoch=1)["map"] = "0" * 32


@caught_by("one-map")
def a_worker_keeps_a_block_that_is_anothers(h):
    h.first("worker", "enter", blocks=[])["blocks"] = [0]


@caught_by("one-map")
def an_epoch_is_named_twice(h):
    epoch = h.first("coordinator", "epoch", number=1)
    h.put_after(epoch, epoch | {"owners": epoch["owners"][::-1]})


@caught_by("one-epoch")
def a_worker_switches_an_iteration_late(h):
    h.first("worker", "computed", epoch=1, seat=h.first("worker", "open")["seat"])["epoch"] = 0


@caught_by("one-epoch")
def a_leaver_computes_on(h):
    last = h.all("worker", "computed", seat=leaver(h)["seat"])[-1]
    h.put_after(last, last | {"iteration": last["iteration"] + 1})


@caught_by("once-each")
def an_iteration_is_computed_twice(h):
    computed = h.first("worker", "computed", iteration=1)
    h.put_after(computed, dict(computed))


@caught_by("once-each")
def an_iteration_is_skipped(h):
    h.drop(h.first("worker", "computed", iteration=1))


@caught_by("once-each")
def an_iteration_ends_without_a_leaver(h):
    h.drop(h.all("worker", "computed", seat=leaver(h)["seat"])[-1])


@caught_by("one-leader")
def two_controllers_share_a_leader_term(h):
    h.all("controller", "leading")[1]["leader"] = h.first("controller", "leading")["leader"]


@caught_by("saved-whole")
def a_checkpoint_lacks_a_block(h):
    h.first("worker", "copied")["blocks"].pop()


@caught_by("saved-whole")
def a_block_is_copied_an_iteration_late(h):
    copied = h.first("worker", "copied")
    computed = h.first("worker", "computed", iteration=copied["iteration"], seat=h.file_of(copied)[0]["seat"])
    h.drop(copied)
    h.put_after(computed, copied)


@caught_by("saved-whole")
def a_checkpoint_is_recorded_and_was_never_stored(h):
    h.drop(h.first("coordinator", "offer"))


@caught_by("saved-forward")
def a_crashed_attempts_checkpoint_is_recorded_before_the_next_has_tasks(h):
    term = h.first("controller", "term")
    saved = h.all("controller", "saved", term=term["term"] - 1)[-1]
    h.put_after(term, saved | {"iteration": saved["iteration"] + 1, "leader": term["leader"]})


@caught_by("saved-forward")
def an_old_attempt_saves(h):
    term = h.first("controller", "term")
    h.put_after(term, h.first("controller", "saved") | {"iteration": 10_000, "leader": term["leader"]})


@caught_by("saved-forward")
def a_late_manifest_winds_the_job_back(h):
    first, second = h.all("controller", "saved")[:2]
    h.put_after(second, dict(first))


@caught_by("rollback")
def an_attempt_goes_back_past_the_last_checkpoint(h):
    h.first("controller", "term")["restore"] = h.first("controller", "saved")


@caught_by("rollback")
def one_worker_restores_another_checkpoint(h):
    h.first("worker", "restoring")["keys"] = [h.first("controller", "saved")["key"]]


@caught_by("kept")
def an_old_attempt_deletes_what_the_next_restores(h):
    h.first("coordinator", "sweep")["keep_from"] = h.first("controller", "term")["restore"]["iteration"] + 1


@caught_by("inherited")
def the_record_store_loses_a_checkpoint(h):
    h.first("controller", "inherited")["checkpoints"].pop()


@caught_by("inherited")
def the_record_store_loses_a_job(h):
    h.all("controller", "leading")[1]["jobs"] = []


@caught_by("told")
def a_client_is_told_of_a_save_that_never_was(h):
    h.all("client", "status")[-1]["saved"] = 10_000


@caught_by("told")
def a_client_gets_a_stale_answer(h):
    h.all("client", "status")[-1]["term"] = 1


@caught_by("handed-over")
def a_block_is_acknowledged_and_never_arrived(h):
    h.drop(h.first("worker", "took"))


@caught_by("released-after")
def a_leaver_goes_unacknowledged(h):
    h.drop(h.all("worker", "acknowledged", seat=leaver(h)["seat"])[-1])


@caught_by("released-after")
def a_leaver_is_let_go_before_the_word_comes(h):
    task = leaver(h)["seat"]
    cleared, released = h.all("coordinator", "cleared", seat=task)[-1], release_of(h, task)
    h.drop(cleared)
    h.put_after(released, cleared)


@caught_by("released-after")
def a_leaver_goes_with_its_part_unstored(h):
    task = leaver(h)["seat"]
    last = h.all("worker", "computed", seat=task)[-1]
    h.put_after(last, {"e": "copied", "t": last["t"], "iteration": 10_000, "blocks": [0]})


@caught_by("released-after")
def the_controller_frees_a_member_on_its_own(h):
    task = leaver(h)["seat"]
    release_of(h, task)["seats"].remove(task)


@caught_by("dismissed-after")
def an_agent_ends_a_member_early(h):
    h.first("agent", "seat_ended", why="dismissed by the controller")["t"] -= 1.0


@caught_by("machine-empty")
def a_busy_machine_is_released(h):
    assignment = h.first("controller", "assignment")
    idle = {"machine": assignment["coordinator_machine"], "text": "empty, with 3 s paid for"}
    h.put_after(assignment, h.first("controller", "pool", kind="releasing") | idle | {"leader": assignment["leader"]})


@caught_by("machine-empty")
def a_machine_is_terminated_before_the_record_says_so(h):
    h.drop(h.first("controller", "pool", kind="releasing"))


@caught_by("machine-empty")
def a_machine_is_told_to_power_off_and_no_release_is_recorded(h):
    started = h.first("agent", "seat_started")
    machine = h.file_of(started)[0]["machine"]
    h.put_after(h.file_of(started)[-1], {"t": started["t"], "e": "powering_off", "why": "released by the controller"})
    for event in h.all("controller", "pool", kind="releasing", machine=machine):
        h.drop(event)
    for event in h.all("controller", "terminate"):
        event["machines"] = [other for other in event["machines"] if other != machine]
    for event in h.all("controller", "leading"):
        event["states"].pop(machine, None)


@caught_by("request-once")
def a_repeated_key_takes_effect_again(h):
    h.put_after(h.first("controller", "repeat"), h.first("controller", "request", key="grow").copy())


@caught_by("request-once")
def an_overtaken_request_comes_back(h):
    h.all("controller", "assignment")[-1]["request"] = "grow"


@caught_by("request-once")
def a_granted_request_is_later_refused(h):
    h.all("client", "reply", key="grow")[-1]["body"]["state"] = "refused"


@caught_by("request-once")
def a_confirmed_request_is_on_no_record(h):
    h.drop(h.first("controller", "request", key="shrink"))


@caught_by("granted-true")
def a_size_is_granted_and_never_had(h):
    h.first("client", "scaled", key="grow")["workers"] = 11


@caught_by("assignment-once")
def an_assignment_is_applied_twice(h):
    change = h.first("coordinator", "change")
    h.put_after(change, dict(change))


@caught_by("seat-once")
def a_task_is_started_twice(h):
    started = h.first("agent", "seat_started")
    h.put_after(started, dict(started))


@caught_by("launch-once")
def one_token_buys_twice(h):
    requested = h.first("cloud", "requested")
    h.put_after(requested, requested | {"machine": "another"})


@caught_by("no-leak")
def a_machine_that_no_ledger_knows_runs_on(h):
    requested = h.first("cloud", "requested")
    h.put_after(requested, requested | {"machine": "orphan", "t": requested["t"] - 121})


@caught_by("no-leak")
def a_released_machine_runs_on(h):
    delay(h, h.all("cloud", "ended")[-1]["t"], 121.0)


@caught_by("no-leak")
def the_clouds_statement_is_missing(h):
    h.drop_file(h.first("cloud", "open"))


@caught_by("keeps-size")
def a_shortage_shrinks_a_job(h):
    assignment = h.first("controller", "assignment", request="grow")
    assignment["workers"] = dict(list(assignment["workers"].items())[:2])


@caught_by("keeps-running")
def a_job_waits_for_a_machine(h):
    refused = next(event for event in h.all("cloud", "launch") if not event["machines"])
    h.drop_file(h.first("injector", "open"))  # with no fault to excuse it
    delay(h, refused["t"], 60.0)


@caught_by("keeps-running")
def a_job_stays_held_after_its_suspension_is_called_off(h):
    a_job_is_held(h, stopping_s=10.0)


def a_job_is_held(h, stopping_s):
    at = next(event for event in h.all("cloud", "launch") if not event["machines"])["t"]
    h.drop_file(h.first("injector", "open"))
    delay(h, at, 60.0)
    for event in h.all("coordinator", "iteration"):
        h.put_after(event, event | {"e": "held", "iteration": event["iteration"] + 1})
    line = h.first("controller", "assignment")
    for begins, t in (False, at - 60 + stopping_s), (True, at - 60):
        h.put_after(line, {"e": "stopping", "t": t, "job": line["job"], "begins": begins})


@caught_by("same-bits")
def a_rollback_recomputes_other_bits(h):
    again = h.first("coordinator", "offer", term=2)
    h.put_after(h.all("coordinator", "offer", term=1)[-1], again | {"digest": "0" * 32, "key": "unrecorded"})


@caught_by("same-bits")
def a_client_is_given_another_answer(h):
    h.first("client", "result")["digest"] = "0" * 32


@caught_by("reopened")
def a_completed_job_is_reopened(h):
    h.first("controller", "ended")["state"] = h.first("controller", "reopened")["was"] = "completed"


def drop_the_request_to_resume(h):
    h.drop(asked := next(event for event in h.all("client", "request") if event["path"].endswith("/resume")))
    h.drop(h.first("controller", "request", key=asked["key"]))


@caught_by("reopened")
def a_cancelled_job_is_reopened_unasked(h):
    drop_the_request_to_resume(h)


@caught_by("inherited")
def a_new_leader_revives_a_cancelled_job_unasked(h):
    drop_the_request_to_resume(h)
    ended, (*_, saved) = (
        h.first("controller", "ended"),
        h.all("controller", "saved", term=h.first("controller", "ended")["term"]),
    )
    found = {"t": ended["t"], "term": ended["term"] + 1, "assignment": 1000, "checkpoints": [saved]}
    h.put_after(ended, h.first("controller", "inherited") | found)


@caught_by("reopened")
def a_running_job_is_reopened(h):
    h.drop(h.first("controller", "ended"))


@caught_by("rollback")
def an_ended_job_gets_an_attempt_without_being_reopened(h):
    h.drop(h.first("controller", "reopened"))


@caught_by("told")
def a_client_is_told_that_an_ended_attempt_runs(h):
    cancelled = h.first("client", "status", state="cancelled")
    h.put_after(cancelled, cancelled | {"state": "running", "asked": cancelled["t"] + 1e-6, "t": cancelled["t"] + 2e-6})


@caught_by("saved-whole")
def an_attempt_takes_steps_after_the_last(h):
    h.first("controller", "term", term=3)["restore"]["stopped"] = True


@caught_by("readable")
def a_full_disk_leaves_a_gap(h):
    h.put_after(h.first("coordinator", "epoch"), {"e": "gap", "t": h.first("coordinator", "epoch")["t"], "events": 3})


@caught_by("right-answer")
def one_process_finds_another_answer(h):
    h.first("injector", "expected")["digest"] = "0" * 32


@caught_by("right-answer")
def one_process_finds_another_result(h):
    h.first("injector", "expected")["value"] = "0" * 64


@caught_by("on-a-core")
def a_block_sleeps_with_no_core(h):
    h.all("worker", "computed")[-1]["work_s"] += 1


@caught_by("cores-fit")
def one_worker_too_many_computes_at_once(h):
    machine = h.first("worker", "open")["machine"]
    workers = [h.file_of(event) for event in h.all("worker", "shares_cores", machine=machine)]
    lasts = [done[-1] for events in workers if (done := [event for event in events if event["e"] == "computed"])]
    cores = h.first("worker", "shares_cores")["cores"]
    for event in h.all("worker", "shares_cores", machine=machine):
        event["cores"] = min(cores, len(lasts) - 1)
    for event in lasts:
        event["spans"].append([1e9, 1e9 + 1])


def start_again_before_the_first_attempt(h):
    """As if the job had set its checkpoints aside long ago. That must excuse nothing that comes later."""
    request = h.first("controller", "request")
    line = {"e": "set_aside", "t": request["t"], "job": request["job"], "why": "older_release", "key": "old"}
    h.put_after(request, line)
    return line


@caught_by("rollback")
def a_job_starts_again_twice_for_one_cause(h):
    line = start_again_before_the_first_attempt(h)
    h.put_after(line, line | {"key": "newer"})


@caught_by("inherited")
def the_record_store_loses_a_checkpoint_after_a_new_start(h):
    start_again_before_the_first_attempt(h)
    h.first("controller", "inherited")["checkpoints"].pop()


@caught_by("kept")
def a_needed_checkpoint_is_deleted_after_a_new_start(h):
    start_again_before_the_first_attempt(h)
    restore = h.first("controller", "term", term=3)["restore"]
    h.first("coordinator", "sweep", term=2)["keep_from"] = restore["iteration"] + 1


@caught_by("told")
def a_save_is_taken_back_after_a_new_start(h):
    start_again_before_the_first_attempt(h)
    h.all("client", "status")[-1]["saved"] = None


def make_stateless(h):
    for offer in h.all("coordinator", "offer"):
        offer["stateless"] = True


@caught_by("right-answer")
def only_the_digest_of_a_job_with_no_state_is_compared(h):
    make_stateless(h)


@caught_by("same-bits")
def two_clients_are_given_different_results(h):
    result = next(event for event in h.all("client", "result") if "value" in event)
    h.put_after(result, result | {"value": "0" * 64})


def test_the_digests_of_a_job_with_no_state_are_no_evidence(forgery):
    make_stateless(forgery)
    for result in forgery.all("client", "result"):
        result.pop("value", None)
    assert [check.name for check in audit(forgery.write()).checks if not check.facts] == ["same-bits"]


def test_the_real_history_is_clean_and_tries_every_check(forgery):
    verdict = audit(forgery.write())
    assert verdict.ok, verdict.complaints
    assert [check.name for check in verdict.checks if not check.facts] == []


def test_a_job_may_stand_still_while_it_is_being_suspended(forgery):
    a_job_is_held(forgery, stopping_s=60.0)
    (check,) = (check for check in audit(forgery.write()).checks if check.name == "keeps-running")
    assert check.facts and not check.broken


def test_every_check_has_a_forgery():
    assert {check for check, _ in FORGERIES.values()} == set(CHECKS)


@pytest.mark.parametrize("name", FORGERIES)
def test_a_forgery_is_caught(name, forgery):
    check, forge = FORGERIES[name]
    forge(forgery)
    verdict = audit(forgery.write())
    assert not verdict.ok
    assert check in [each.name for each in verdict.checks if each.broken], verdict.complaints


def breaks_same_bits(forgery):
    return bool(next(check for check in audit(forgery.write()).checks if check.name == "same-bits").broken)


def end_in_failure(forgery, is_recorded, **facts):
    """Adds an earlier offer with other bits, which a controller may have recorded as a failed ending."""
    again, saved = forgery.first("coordinator", "offer", term=2), forgery.first("controller", "saved")
    offer = {key: value for key, value in again.items() if key != "program_failed"}
    offer |= {"digest": "0" * 32, "key": "failed"} | facts
    forgery.put_after(forgery.all("coordinator", "offer", term=1)[-1], offer)
    if is_recorded:
        forgery.put_after(saved, saved | {"e": "exited", "key": "failed"})
    return offer


@pytest.mark.parametrize("is_recorded", [True, False])
@pytest.mark.parametrize("is_program", [True, False])
def test_only_a_programs_failed_ending_need_not_have_the_bits_of_a_later_one(forgery, is_program, is_recorded):
    end_in_failure(forgery, is_recorded, program_failed=is_program)
    assert breaks_same_bits(forgery) != is_program


def test_a_failed_ending_of_an_earlier_release_is_not_compared(forgery):
    end_in_failure(forgery, is_recorded=True)
    assert not breaks_same_bits(forgery)


@pytest.mark.parametrize("has_ended_again", [True, False])
def test_a_client_may_be_given_a_failed_ending_only_until_the_program_has_ended_again(forgery, has_ended_again):
    offer, result = end_in_failure(forgery, True, program_failed=True), forgery.first("client", "result")
    at = (result if has_ended_again else forgery.first("controller", "saved"))["t"]
    given = {"e": "result", "t": at, "job": result["job"], "digest": offer["digest"], "iterations": offer["iteration"]}
    forgery.put_after(result, given)
    assert breaks_same_bits(forgery) == has_ended_again
