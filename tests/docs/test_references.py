"""Whatever a page names exists, even if it is too slow to run: links, commands, options, scripts and keys."""

import ast
import importlib.util
import json
import re
import tomllib

import click
import pytest

from ebbtide.cli.main import cli
from ebbtide.client.submission import load_job_config
from ebbtide.cluster.config import load_config
from ebbtide.job.loading.parsing import parse
from tests.docs.pages import JOURNAL, MANUAL, PAGES, ROOT, listings, prose, text

each_page = pytest.mark.parametrize("page", PAGES)


def anchors(page):
    return {
        re.sub(r"[^\w\- ]", "", head.lower()).replace(" ", "-") for head in re.findall(r"^#+ (.*)", prose(page), re.M)
    }


def command_lines(page):
    blocks = "\n".join(listings(page, "sh") + listings(page, "console"))
    return [*blocks.splitlines(), *(" ".join(span.split()) for span in re.findall(r"`([^`]+)`", prose(page)))]


@pytest.mark.parametrize("page", [*PAGES, *JOURNAL])
def test_links_resolve(page):
    broken = []
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", prose(page)):
        file, _, anchor = link.partition("#")
        target = (ROOT / page).parent / file if file else ROOT / page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            broken.append(link)
    assert broken == []


def test_the_readme_lists_every_page():
    assert [page for page in MANUAL if f"]({page})" not in text("README.md")] == []


def test_pages_that_the_source_names_exist():
    files = [file for folder in ("src", "benchmarks") for file in (ROOT / folder).rglob("*.py")]
    named = {page for file in files for page in re.findall(r"\b(?:docs|journal)/[\w-]+\.md", file.read_text())}
    assert named and [page for page in sorted(named) if not (ROOT / page).exists()] == []


@each_page
def test_commands_and_their_options_exist(page):
    for line in command_lines(page):
        if found := re.search(r"(?:^|[ /(])ebbtide ([a-z]+)\b([^#|;)]*)", line):
            command = cli.get_command(click.Context(cli), found[1])
            if isinstance(command, click.Group) and (words := found[2].split()):
                command = command.commands[words[0]]
            known = {"--help", *(name for param in command.params for name in param.opts)}
            assert set(re.findall(r"(?<= )--?[A-Za-z][\w-]*", found[2].partition(" -- ")[0])) <= known, line


@each_page
def test_scripts_and_modules_exist(page):
    for line in command_lines(page):
        for module in re.findall(r"python -m ([\w.]+)", line):
            assert importlib.util.find_spec(module), line
        for path in re.findall(r"(?<![\w/.])(?:benchmarks|scripts|tests|workloads|src)/[\w./-]+(?![\w*{<./-])", line):
            assert (ROOT / path).exists() or any(map(str.isupper, path)), line  # capitals are for the reader to fill in


def defines(file, dotted_name):
    """Whether the Python file defines a top-level name, or `Class.method`."""
    scope = parse(file.read_text())
    for name in dotted_name.split("."):
        by_name = {getattr(node, "name", None): node for node in scope.body}
        by_name |= {node.target.id: node for node in scope.body if isinstance(node, ast.AnnAssign)}
        if (scope := by_name.get(name)) is None:
            return False
    return True


def test_the_code_and_the_tests_that_the_architecture_names_exist():
    named = re.findall(r"`(\w+/[\w/]+\.py)(?::[: ]([^`]+))?`", prose("docs/architecture.md"))
    assert named
    for path, names in named:
        file = ROOT / path if path.startswith("tests/") else ROOT / "src" / "ebbtide" / path
        assert file.exists(), path
        assert [name for name in names.replace(",", " ").split() if not defines(file, name)] == [], path


def test_the_architecture_shows_the_layers_that_are_enforced():
    (contract,) = tomllib.loads(text("pyproject.toml"))["tool"]["importlinter"]["contracts"]
    rows = re.findall(r"^\| (`[^|]+) \|", text("docs/architecture.md"), re.M)
    shown = [row.replace("`", "").replace(",", " |") for row in rows]
    assert shown == [layer for layer in contract["layers"] if layer != "__main__"]


@each_page
def test_files_of_settings_load(page, tmp_path):
    for listing in listings(page, "json"):
        json.loads(listing)
    file = tmp_path / "listing.toml"
    for listing in listings(page, "toml"):
        file.write_text(listing)
        assert load_job_config(str(file)) if re.match("target|command", listing) else load_config(file)


def test_the_manual_has_every_format_at_its_version():
    source = ROOT / "src" / "ebbtide"
    declaration = r"^(?:\w*(?:FORMAT|VERSION) = |    (?:format|version): (?:Literal\[(?:\d+, )*|int = ))(\d+)"
    declared = {
        (version, str(file.relative_to(source)))
        for file in source.rglob("*.py")
        for version in re.findall(declaration, file.read_text(), re.M)
    }
    listed = set(re.findall(r"\| (\d+) \|.*\| `(\S+\.py)` \|$", text("docs/formats.md"), re.M))
    # The audit declares the history's format again, so as to share no code with what it judges.
    assert declared - {("1", "lab/audit/reading.py")} == listed - {("1", "protocol/api.py")}
