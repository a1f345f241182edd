"""A mutant is a safety rule, the edit to `src/ebbtide` that takes it out, and the test that must then fail."""

import re
from dataclasses import dataclass
from pathlib import Path

SEEDS = "seeds"  # the simulation's first seeds catch it, with no test written for the purpose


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

    def attributes(self) -> set[str]:
        """The attribute names that its replacements use."""
        return {name for _, _, new in self.edits for name in re.findall(r"\.(\w+)", new)}


def mutant(name, rule, caught_by, *edits):
    return Mutant(name, rule, caught_by, edits)


# Source files, and then groups of tests, that mutants of several areas name.
CONTROLLER, JOB, TASKS = "control/core/controller.py", "control/core/job.py", "control/core/tasks.py"
DETECTOR, COMMANDS, AGENTS = "control/core/failure_detector.py", "control/core/commands.py", "control/core/agents.py"
RUNTIME, WORK, INTAKE = "control/core/runtime.py", "control/core/saved_work.py", "control/core/requests/intake.py"
COORDINATOR, RECONFIGURATION = "runtime/coordinator/core.py", "runtime/coordinator/reconfiguration.py"
ATTEMPT, BOUNDARIES = "runtime/coordinator/attempt.py", "runtime/coordinator/boundaries.py"
FAILURES, SUCCESSION = "runtime/coordinator/failures.py", "runtime/coordinator/succession.py"
MOVES, UNSAVED = "runtime/worker/moves.py", "runtime/worker/unsaved.py"
WORKER, WATCHDOG = "runtime/worker/core.py", "runtime/coordinator/watchdog.py"
OCCUPANCY, PLACEMENT = "scheduler/occupancy.py", "scheduler/place.py"
LEDGER, AGENT, CHECKPOINT = "scheduler/ledger.py", "agent/machine.py", "store/checkpoint.py"
SCENARIOS = "tests/sim/test_scenarios.py::test_"
ATTEMPTS, RECORDS = "tests/control/test_attempts.py::test_", "tests/store/test_records_contract.py::test_"
LIFECYCLE = "tests/control/test_lifecycle.py::test_"
