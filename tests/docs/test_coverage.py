"""The reference pages list all that the product has, and nothing that it lacks."""

import re

import pytest

from ebbtide.autoscale.registry import POLICIES
from ebbtide.scheduler.plan import Cause
from tests.docs.pages import text
from tests.docs.reference import GENERATED, current


def section(page, heading):
    return re.search(rf"^#+ {heading}\n(.*?)(?=^#+ |\Z)", text(page), re.S | re.M)[1]


def first_column(markdown):
    return set(re.findall(r"^\| `([^`]+)` \|", markdown, re.M))


@pytest.mark.parametrize("page", GENERATED)
def test_the_generated_references_are_current(page):
    assert text(page) == current(page), "run `make docs`, or `python -m tests.docs.reference`"


def test_every_policy_and_every_cause_of_a_wait_is_described():
    assert first_column(section("docs/scaling.md", "Policies")) == set(POLICIES)
    assert first_column(section("docs/scaling.md", "When machines are short")) == set(Cause)
