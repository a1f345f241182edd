"""Requests, reports and links that are repeated or out of date."""

from tests.mutation.mutant import AGENT, AGENTS, ATTEMPTS, INTAKE, SEEDS, mutant

MUTANTS = [
    mutant(
        "key-ignored",
        "A repeated key has no further effect",
        SEEDS,
        (INTAKE, "record, job = core.keys.known.get(key),", "record, job = None,"),
    ),
    mutant(
        "key-unrecorded",
        "A key is recorded with its effect",
        SEEDS,
        (
            "control/core/keys.py",
            'self._write(group or f"keys/{key}", key, record)',
            "pass",
        ),
    ),
    mutant(
        "submitted-twice",
        "A repeated submission makes one job",
        SEEDS,
        (
            "control/core/requests/submissions.py",
            "if job := self.vet(key, spec, code_checksum, start, environment, after_as_given):",
            "if (job := self.vet(key, spec, code_checksum, start)) and False:",
        ),
    ),
    mutant(
        "any-incarnation",
        "An agent ignores orders for an earlier run of itself",
        "tests/agent/test_machine.py::test_an_older_controller_has_no_effect",
        (AGENT, "orders.incarnation != self._incarnation or ", ""),
    ),
    mutant(
        "stale-agent",
        "Reports of an agent's earlier run count for nothing",
        ATTEMPTS + "a_restarted_agent_has_lost_its_tasks_and_its_old_reports_count_for_nothing",
        (AGENTS, "return report.incarnation in agent.record.retired", "return False"),
    ),
    mutant(
        "restart-unnoticed",
        "A restarted agent has lost its tasks",
        SEEDS,
        (AGENTS, "return known is not None", "return False"),
    ),
    mutant(
        "other-attempt-joins",
        "A link is let in only by the task and attempt that it was meant for",
        "tests/runtime/test_fencing.py::test_a_task_of_another_attempt_is_not_let_in",
        ("runtime/mesh.py", 'return f"{attempt}/{task}"', 'return f"0/{task}"'),
        ("runtime/mesh.py", "attempt != str(self._context.order.term) or ", ""),
    ),
]
