"""All the mutants, in one module for each area."""

from tests.mutation.mutants import (
    answers,
    baseline,
    claims,
    copies,
    cores,
    handoffs,
    holds,
    leaks,
    messages,
    races,
    repeated_requests,
    saved_work,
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
    claims,
    baseline,
    answers,
    holds,
    copies,
    turns,
)
MUTANTS = [mutant for area in AREAS for mutant in area.MUTANTS]
