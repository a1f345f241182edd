"""The known issues, the journal's open bugs and the expected failures are one set."""

import re

from tests.docs.pages import ROOT, text

PAGE = "docs/known-issues.md"


def rows(markdown):
    return [row for row in re.findall(r"^\| .*", markdown, re.M) if not row.startswith(("| What goes wrong", "| ---"))]


def open_bugs():
    entries = {entry.name: entry.read_text() for entry in (ROOT / "journal" / "bugs").glob("*.md")}
    return {name: entry for name, entry in entries.items() if re.search(r"^Status: (open|partly)", entry, re.M)}


def test_each_row_links_to_an_open_bug_and_each_open_bug_has_a_row():
    links = {row: re.findall(r"journal/bugs/([\w-]+\.md)", row) for row in rows(text(PAGE))}
    assert [row for row, entries in links.items() if not entries] == []
    assert {entry for entries in links.values() for entry in entries} == set(open_bugs())


def test_each_open_bug_names_its_expected_failure_and_none_is_left_over():
    named = {name: re.findall(r"tests/known_issues/(\w+\.py)", entry) for name, entry in open_bugs().items()}
    untested = [name for name, files in named.items() if not files]
    assert untested == []
    failing = {file.name for file in (ROOT / "tests" / "known_issues").glob("*.py") if "xfail" in file.read_text()}
    assert {file for files in named.values() for file in files} == failing


def test_every_expected_failure_is_strict():
    sources = {file.name: file.read_text() for file in (ROOT / "tests" / "known_issues").glob("*.py")}
    assert [name for name, source in sources.items() if source.count("xfail(") != source.count("strict=True")] == []
