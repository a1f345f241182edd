"""All the mutants, in one module for each area."""

from tests.mutation.mutants import (
    answers,
    baseline,
    copies,
    cores,
    handoffs,
    holds,
    leaks,
    messages,
    races,
    repeated_requests,
    saved_work,
    steering,
    stores,
    turns,
)

AREAS = (
    races,
    leaks,
    handoffs,
    repeated_requests,
    saved_work,
    stores,
    messages,
    cores,
    steering,
    baseline,
    answers,
    holds,
    copies,
    turns,
)
MUTANTS = [mutant for area in AREAS for mutant in area.MUTANTS]
