"""Each safety rule, the edit to `src/ebbtide` that takes it out, and the test that must then fail."""

from dataclasses import dataclass
from pathlib import Path

SEEDS = "seeds"  # the simulation's first seeds catch it, with no test written for the purpose
CHATTY_SEEDS = "seeds --chatty"


@dataclass(frozen=True)
class Mutant:
    name: str
    rule: str
    caught_by: str
    edits: tuple[tuple[str, str, str], ...]  # file, text that is there once, replacement

    def sources(self, package: Path) -> dict[str, str]:
        """The files that it changes, as changed."""
        changed: dict[str, str] = {}
        for file, old, new in self.edits:
            text = changed.get(file) or (package / file).read_text()
            if text.count(old) != 1:
                raise LookupError(f"{self.name}: {file} has {old!r} {text.count(old)} times, not once")
            changed[file] = text.replace(old, new)
        return changed


MUTANTS: list[Mutant] = []


def mutant(name, rule, caught_by, *edits):
    MUTANTS.append(Mutant(name, rule, caught_by, edits))


CONTROLLER, JOB, SEATING = "control/core/controller.py", "control/core/job.py", "control/core/seating.py"
HEARING, COMMANDS, AGENTS = "control/core/hearing.py", "control/core/commands.py", "control/core/agents.py"
REPORTS = "control/core/reports.py"
COORDINATOR, STEERING = "runtime/coordinator/core.py", "runtime/coordinator/steering.py"
SUCCESSION = "runtime/coordinator/succession.py"
WORKER, WATCHDOG = "runtime/worker/core.py", "runtime/coordinator/watchdog.py"
LEDGER, ALLOCATOR, AGENT, SHELF = "pool/ledger.py", "pool/allocator.py", "agent/machine.py", "store/checkpoint.py"
SCENARIOS = "tests/sim/test_scenarios.py::test_"
TERMS, RECORDS = "tests/control/test_terms.py::test_", "tests/store/test_records_contract.py::test_"

# Known races.
mutant(
    "free-unasked",
    "A slot is freed only on the coordinator's word",
    SEEDS,
    (SEATING, "needed = {*report.holding, *report.members, report.seat}", "needed = {*report.members, report.seat}"),
)
mutant(
    "free-unseen",
    "That word frees no seat that the coordinator has yet to hear of",
    TERMS + "a_late_report_frees_no_seat_that_a_newer_assignment_names",
    (SEATING, "if seat.named_by <= report.seen and n not in needed", "if n not in needed"),
    (SEATING, "needed.update(newest.workers, [newest.coordinator])", "pass"),
)
mutant(
    "release-unrecorded",
    "A release is recorded before the cloud is called",
    SEEDS,
    (
        LEDGER,
        "        self._note(now, machine.id, state.value, reason)\n",
        "        if state is State.RELEASING:\n            del self._dirty[MACHINES + machine.id]\n",
    ),
)
mutant(
    "release-undone",
    "A release is never undone",
    SEEDS,
    ("pool/machines.py", "State.RELEASING: frozenset({State.GONE})", "State.RELEASING: frozenset(State)"),
    (LEDGER, "if known.state is State.BOOTING:", "if known.state in (State.BOOTING, State.RELEASING):"),
)
mutant(
    "unfenced-sqlite",
    "A deposed leader writes nothing to SQLite",
    RECORDS + "a_paused_leader_is_succeeded_and_changes_nothing_when_it_wakes[sqlite]",
    ("store/sqlite.py", '".claim")) != self.number:', '".claim")) < self.number:'),
)
mutant(
    "unfenced-etcd",
    "A deposed leader writes nothing to etcd",
    RECORDS + "a_leader_that_has_not_heard_of_its_successor_writes_nothing[etcd]",
    ("store/etcd.py", "transact([self._still_leads, *compare],", "transact([],"),
)
mutant(
    "agent-obeys-older",
    "An agent refuses an older controller, and older orders",
    SEEDS,
    (AGENT, " or stamp < self._newest:", ":"),
)
mutant(
    "coordinator-obeys-older",
    "So does a coordinator",
    "tests/runtime/test_fencing.py::test_a_coordinator_ignores_an_older_controller",
    (COORDINATOR, "if older or directive.term != self._order.term:", "if directive.term != self._order.term:"),
)
mutant(
    "old-term-saves",
    "Only the current term saves",
    TERMS + "offers_that_are_late_or_of_an_older_term_are_refused",
    (REPORTS, "if offer.term != record.term or not own:", "if not own:"),
)
mutant(
    "late-manifest",
    "A late manifest does not wind the job back",
    TERMS + "offers_that_are_late_or_of_an_older_term_are_refused",
    (REPORTS, "if newest and (offer.iteration, offer.term, offer.final) <= (", "if False and (0,) <= ("),
)
mutant("sweep-kept", "Only strictly older checkpoints are deleted", SEEDS, (SHELF, "< keep_from]", "<= keep_from]"))
mutant(
    "sweep-constants",
    "Constant data is never deleted",
    SEEDS,
    (SHELF, '"constant": "constant", "output"', '"constant": "state", "output"'),
)
mutant(
    "succession-forgets",
    "A successor inherits the applied assignment's number",
    SEEDS,
    (SUCCESSION, "steering.settled, steering.plan = word.assignment, word.plan", "steering.plan = word.plan"),
)
mutant(
    "predecessor-resumes",
    "A coordinator that has handed over has no more say",
    TERMS + "a_predecessors_late_report_frees_nothing_and_does_not_put_it_back_in_charge",
    (REPORTS, " and report.seat >= job.seating.record.in_charge:", ":"),
)
mutant(
    "predecessor-dropped",
    "It is kept until every worker has turned to its successor",
    "tests/runtime/test_handoff.py::test_a_coordinator_is_held_until_every_worker_has_turned_to_its_successor",
    (COORDINATOR, "return seats if self._predecessor is None else seats | {self._predecessor}", "return seats"),
)
mutant(
    "succession-mid-save",
    "It does not hand over in the middle of a checkpoint",
    SEEDS,
    (STEERING, "elif may_succeed and not self.unacknowledged:", "elif not self.unacknowledged:"),
)
mutant(
    "copy-after-move",
    "At a switch, a block's old owner copies it for the checkpoint",
    SEEDS,
    (WORKER, "order_copy(held, blocks,", "order_copy(held, [one for one in blocks if owners[one] == self.seat],"),
)
mutant(
    "run-before-copy",
    "No block runs before it is copied",
    SEEDS,
    (WORKER, "withhold=copying", "withhold=False"),
)
mutant(
    "copy-deadlocks",
    "A block that waits for its copy is not blocked",
    "tests/runtime/test_copies.py::test_a_slow_copy_is_no_deadlock",
    (WORKER, " and not self._engine.expecting:", " and len(self._engine.held) == len(self._mine):"),
)
mutant(
    "final-unsaved",
    "The final state is saved before any worker goes",
    SEEDS,
    (COORDINATOR, "holding |= self._reporter.holding", "holding = {self._seat}"),
    (SEATING, "needed = {*report.holding, *report.members, report.seat}", "needed = {*report.holding, report.seat}"),
)
mutant(
    "busy-is-dead",
    "A worker that does not answer while it computes is not taken for dead",
    "tests/runtime/test_bad_jobs.py::test_a_slow_worker_is_no_deadlock",
    (WATCHDOG, "if self._round_s > self._stall_s:", "if self._quiet_s > UNDELIVERED_S:"),
)
mutant(
    "reset-ignored",
    "A reset link between members ends the term",
    "tests/runtime/test_recovery.py::test_a_reset_link_between_members_starts_a_new_term",
    (WORKER, "self._tell(peer.Lost(seat, cause))", "pass"),
)
mutant(
    "no-watchdog",
    "A watchdog ends a term that makes no progress",
    "tests/runtime/test_handoff.py::test_row_05_a_stuck_recipient_ends_the_handoff_in_bounded_time",
    (COORDINATOR, "self.broken = Broken(verdict.cause)", "pass"),
)
mutant(
    "stopped-for-good",
    "The agent ends a worker that stays stopped",
    SCENARIOS + "a_worker_that_stays_stopped_is_replaced_in_seconds",
    (AGENT, "now - process.stopped_since >= self._timeouts.stopped_s", "False"),
)
mutant(
    "rollbacks-forgotten",
    "Rollbacks without progress are counted durably, up to a limit",
    TERMS + "rollbacks_without_progress_are_counted_across_leaders_and_end_the_job",
    (JOB, "        self.record = record\n", "        self.record = record\n        record.fruitless = 0\n"),
)
mutant(
    "paused-blames",
    "A controller that was paused blames nobody for the silence",
    "tests/control/test_leadership.py::test_a_controller_that_wakes_to_some_reports_does_not_blame_the_rest",
    (HEARING, "            self._excuse(now, gap_s)\n", ""),
)
mutant("deaf-blames", "Nor does one that was cut off", SEEDS, (HEARING, "self._excuse(now, deaf_s)", "pass"))
mutant(
    "partial-holding",
    "A job below its minimum takes all that it needs, or nothing",
    SEEDS,
    (ALLOCATOR, "if survivors >= _least(demand):", "if survivors:"),
)
mutant(
    "growth-first",
    "Recovery outranks growth",
    "tests/pool/test_allocator.py::test_slots_gather_for_a_recovery_that_must_wait_and_no_growth_takes_them",
    (ALLOCATOR, "self._wait(demand, least, least, gather=least)", "self._wait(demand, least, least, gather=0)"),
)

# Leaks.
mutant(
    "launch-unrecorded",
    "A launch's token is recorded before the call",
    SEEDS,
    (LEDGER, "self._dirty[LAUNCHES + launch.token] = launch", "launch"),
)
mutant(
    "launch-twice",
    "A launch in doubt is repeated with the same token",
    "tests/pool/test_ledger.py::test_row_15_one_request_gives_one_set_of_machines",
    (
        LEDGER,
        "            self._in_doubt[token] = now\n        elif",
        "            self._forget_launch(token)\n        elif",
    ),
)
mutant(
    "untagged",
    "A deployment ends only machines that bear its tag",
    "tests/cloud/test_books.py::test_deployments_share_nothing_but_capacity",
    ("cloud/simulated/books.py", "listed = self.accounts[deployment].listed", "listed = self.machines"),
)
mutant(
    "orphans-kept",
    "The cloud's listing is compared with the ledger, and orphans end",
    "tests/pool/test_ledger.py::test_an_orphan_ends_within_30_s",
    (LEDGER, "if launch is None or self.closed:", "if self.closed:"),
)
mutant(
    "no-standby",
    "A standby takes over from a silent leader",
    RECORDS + "a_paused_leader_is_succeeded_and_changes_nothing_when_it_wakes[sqlite]",
    ("store/records.py", "return SqliteRecords(spec)", "return SqliteRecords(SqliteSpec(spec.path, 1e9))"),
)
mutant(
    "never-off", "An abandoned machine powers itself off", SEEDS, (AGENT, "if now >= self._lease.ends_at:", "if False:")
)
mutant(
    "release-untold",
    "A released machine that the cloud does not end is told to power off",
    SCENARIOS + "a_released_machine_that_the_cloud_cannot_be_asked_to_end_is_told_to_power_off",
    (LEDGER, "self._next.power_off.append(machine)", "pass"),
)
mutant(
    "released-unanswered",
    "Even if it dials in only after its release",
    SCENARIOS + "an_orphan_that_the_cloud_will_not_end_is_told_to_power_off",
    (CONTROLLER, "return self.ledger.is_releasing(machine, token)", "return False"),
)
mutant(
    "crash-loop-keeps",
    "Only a leader that lasts keeps a machine on",
    SCENARIOS + "a_controller_that_dies_whenever_it_takes_over_keeps_no_idle_machine",
    ("agent/lease.py", "if now - self._heard_since < STEADY_S:", "if False:"),
)
mutant(
    "cut-off-renews",
    "An idle machine does not outlast by long a leader that has lost the cloud",
    SCENARIOS + "an_idle_machine_does_not_outlast_by_long_a_leader_that_was_cut_off_from_the_cloud",
    (AGENTS, "renews = self._keeps_idle or bool(seats)", "renews = True"),
)
mutant(
    "seats-unrenewed",
    "One with seats does",
    SCENARIOS + "a_job_that_waits_for_the_store_outlasts_a_leader_that_was_cut_off_from_the_cloud",
    (AGENTS, "renews = self._keeps_idle or bool(seats)", "renews = self._keeps_idle"),
)
mutant(
    "stranded-kept",
    "No machine idles for a job that cannot start until the cloud is back",
    SCENARIOS + "no_machine_but_a_spare_idles_for_a_job_that_cannot_start_until_the_cloud_is_back",
    ("control/core/machines.py", "            self._release_stranded(now)\n", "            pass\n"),
)
mutant(
    "stale-vouch",
    "What a cut link held keeps no machine on",
    SCENARIOS + "with_no_controller_what_a_cut_link_held_keeps_no_machine_on",
    ("runtime/worker/vouching.py", "if now >= self._doubted_until:", "if True:"),
)
mutant(
    "lively-unvouched",
    "A long iteration keeps its machines, however lively it is",
    "tests/runtime/test_watchdog.py::test_a_long_round_is_probed_however_lively_it_is",
    (WATCHDOG, "(quiet or self._round_s >= VOUCH_EVERY_S)", "quiet"),
)
mutant(
    "successor-dropped",
    "A deposed leader's last word does not cut a machine off from its successor",
    "tests/net/test_uplink.py::test_a_deposed_leaders_last_word_does_not_cut_its_successor_off",
    ("net/uplink.py", " and not other.open:", ":"),
)
mutant(
    "no-reaper",
    "The reaper ends machines that never came up",
    SCENARIOS + "with_no_controller_every_machine_ends_within_two_minutes",
    ("cloud/reaper.py", "overdue.append(instance.id)", "pass"),
)

# The four steps of a handoff.
mutant(
    "act-unrecorded",
    "Nothing leaves the controller before it is recorded",
    "tests/control/test_shell.py::test_no_answer_leaves_before_its_commit",
    (
        "control/shell/spell.py",
        "            if batch.steps:\n",
        "            await in_slices(self._release(batch, []))\n            if batch.steps:\n",
    ),
)
mutant(
    "assignment-unrecorded",
    "Ask: an assignment is recorded before anyone acts on it",
    SEEDS,
    (
        SEATING,
        "        self._changed()\n        return record.assignment",
        "        self._recount()\n        self._outbox.stale_jobs[self._job] = None\n        return record.assignment",
    ),
)
mutant(
    "assignment-twice",
    "Ask: a coordinator applies a number at most once",
    SEEDS,
    (STEERING, "self.assignment.number > self.settled else", "self.assignment.number >= self.settled else"),
)
mutant(
    "switch-unready",
    "Prepare: no epoch is named until every party is ready",
    SEEDS,
    (STEERING, "handoff.step in (Step.ASKED, Step.PREPARING) or", "handoff.step is Step.ASKED or"),
)
mutant(
    "newcomer-vital",
    "Prepare: a newcomer's death costs no rollback",
    SEEDS,
    (STEERING, "if self.handoff and self.handoff.step is Step.SWITCHING else set()", "if self.handoff else set()"),
)
mutant(
    "newcomer-waited-for",
    "Prepare: a newcomer that stalls is dropped at a deadline",
    "tests/runtime/test_handoff.py::test_row_01_a_frozen_newcomer_is_dropped_while_the_job_carries_on",
    (STEERING, "and now > handoff.deadline:", "and False:"),
)
mutant(
    "switch-dropped",
    "Switch: a named epoch is never taken back",
    "tests/runtime/test_handoff.py::test_a_switch_that_outlasts_the_deadline_for_preparing_is_not_declined",
    (STEERING, "        if handoff and handoff.step is Step.SWITCHING:\n            return\n", ""),
)
mutant(
    "early-letters",
    "Switch: a message that is early is kept",
    SEEDS,
    (WORKER, "self._early[message.iteration].append(message)", "pass"),
)
mutant(
    "release-unacknowledged",
    "Release: a leaver stays until its blocks are acknowledged",
    SEEDS,
    (STEERING, "return switching.union(*self.unacknowledged.values())", "return switching"),
)
mutant(
    "release-unsaved",
    "Release: and until its part of a checkpoint is stored",
    SEEDS,
    (COORDINATOR, "{self._seat} | self.saving.owing |", "{self._seat} |"),
)
mutant(
    "release-occupied",
    "Release: a machine goes only when it holds no worker and no coordinator",
    SEEDS,
    (ALLOCATOR, "used.setdefault(demand.coordinator, 0)", "pass"),
)

# Keys, incarnations, checksums and bits.
mutant(
    "key-ignored",
    "A repeated key has no further effect",
    SEEDS,
    (COMMANDS, "return record is not None", "return False"),
)
mutant(
    "key-unrecorded",
    "A key is recorded with its effect",
    SEEDS,
    (
        "control/core/keys.py",
        "        self.known[key] = record\n        self._save(key, record)\n",
        "        self.known[key] = record\n",
    ),
)
mutant(
    "submitted-twice",
    "A repeated submission makes one job",
    SEEDS,
    (COMMANDS, "if job := self.vet(key, spec, code_checksum):", "if self.vet(key, spec, code_checksum) and False:"),
)
mutant(
    "any-incarnation",
    "An agent ignores orders for an earlier run of itself",
    "tests/agent/test_machine.py::test_row_13_an_older_controller_has_no_effect",
    (AGENT, "orders.incarnation != self._incarnation or ", ""),
)
mutant(
    "stale-agent",
    "Reports of an agent's earlier run count for nothing",
    TERMS + "a_restarted_agent_has_lost_its_seats_and_its_old_reports_count_for_nothing",
    (AGENTS, "return report.incarnation in agent.record.retired", "return False"),
)
mutant(
    "restart-unnoticed",
    "A restarted agent has lost its seats",
    SEEDS,
    (AGENTS, "return known is not None", "return False"),
)
mutant(
    "other-term-joins",
    "A link is let in only by the seat and term that it was meant for",
    "tests/runtime/test_fencing.py::test_a_seat_of_another_term_is_not_let_in",
    ("runtime/mesh.py", 'return f"{term}/{seat}"', 'return f"0/{seat}"'),
    ("runtime/mesh.py", "term != str(self._seat.order.term) or ", ""),
)
mutant(
    "no-checksums",
    "A damaged checkpoint is never restored",
    SEEDS,
    (SHELF, "if values.checksum([data]) != checksum:", "if False:"),
)
mutant(
    "damage-retried",
    "After damage, the job goes back to an earlier checkpoint",
    SEEDS,
    (JOB, "record.checkpoints.remove(record.restore)", "pass"),
)
mutant(
    "arrival-order",
    "Reductions combine in an order fixed by block number",
    SEEDS,
    (
        "job/collectives.py",
        "            self._tree.add(call, first.iteration, contribution.keys, contribution.values)\n",
        "            for value in contribution.values:\n"
        "                self._tree.add(call, first.iteration, [1], [value + self._tree.known.pop(1, 0.0)])\n",
    ),
)
mutant(
    "turns-mixed",
    "A speaker that is one collective ahead is counted apart",
    CHATTY_SEEDS,
    ("runtime/relay.py", "self._tallies[turn % 2]", "self._tallies[0]"),
)
mutant("output-twice", "Output is published once", SEEDS, ("runtime/worker/copies.py", "one.outputs.clear()", "pass"))
mutant(
    "output-dropped",
    "Output that is not yet saved moves with its block",
    SEEDS,
    ("runtime/worker/cargo.py", "Move(iteration, block, held.outputs)", "Move(iteration, block, [])"),
)

# Rules that the simulation showed to be missing.
mutant(
    "grant-before-freeing",
    "A slot's freeing is recorded no later than its next holder",
    SCENARIOS + "a_commit_cut_short_never_leaves_a_slot_with_two_holders",
    ("control/core/planning.py", "self._outbox.seal()", "pass"),
)
mutant(
    "seats-on-booting",
    "A machine with seats on record is not taken for still booting",
    SCENARIOS + "a_machine_with_seats_is_never_taken_for_still_booting",
    (CONTROLLER, "self.ledger.were_up(now * self.setup.speed, seated)", "pass"),
)
mutant(
    "seats-on-unknown",
    "A machine is on record no later than its first seat",
    SCENARIOS + "a_commit_cut_short_never_leaves_seats_on_a_machine_that_the_ledger_lacks",
    (LEDGER, "        self._sighted.append(machine)\n", ""),
)
mutant(
    "machine-revived",
    "A machine is remembered for as long as its launch is open",
    SCENARIOS + "a_late_reply_to_a_launch_revives_no_machine",
    (LEDGER, "if machine.token in self.launches:", "if False:"),
)
mutant(
    "finished-kept",
    "With no controller, a job that has ended keeps no machine on",
    SCENARIOS + "with_no_controller_a_job_keeps_its_machines_while_it_iterates_and_no_longer",
    (
        COORDINATOR,
        "current is None:\n            return False",
        'current is None:\n            return self.phase == "finishing"',
    ),
)
mutant(
    "unbegun-kept",
    "Nor does a term that cannot begin",
    SCENARIOS + "a_term_that_cannot_begin_without_a_controller_keeps_no_machine",
    (
        COORDINATOR,
        "current is None:\n            return False",
        'current is None:\n            return self.phase == "starting"',
    ),
)
mutant(
    "stalled-kept",
    "Nor one that has stalled",
    "tests/runtime/test_recovery.py::test_a_job_that_gets_nowhere_does_not_keep_its_machines_on",
    (
        WATCHDOG,
        "return self._round_s + self._excused_s > max(OVERDUE_S, 3 * iteration_s - ABANDONED_S)",
        "return False",
    ),
)
mutant(
    "unled-stalls",
    "Waiting for a controller is not a stall",
    SCENARIOS + "a_term_that_waits_for_a_controller_to_begin_has_not_stalled",
    (COORDINATOR, " or unled):", "):"),
)
mutant(
    "restore-stalls",
    "Nor is waiting for the store in mid-restore",
    SCENARIOS + "a_term_that_waits_for_the_store_in_mid_restore_has_not_stalled",
    (COORDINATOR, "if self.iteration == self._first:", "if False:"),
)
