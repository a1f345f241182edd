PYTHON ?= python3
BIN := .venv/bin
PYTEST := PATH="$(CURDIR)/.tools/bin:$(CURDIR)/$(BIN):$$PATH" $(BIN)/pytest
# Tests of whole clusters mostly wait, so even two cores carry four of them. Past twelve, they slow each other.
JOBS ?= $(shell $(PYTHON) -c "import os; print(min(12, max(4, len(os.sched_getaffinity(0)) * 2 // 5)))")

.PHONY: demo test lint

demo: .venv/installed
	$(BIN)/ebbtide demo

test: .venv/installed-dev .tools/installed
	$(PYTEST) -m "not alone" -n $(JOBS) --dist worksteal
	$(PYTEST) -m alone

lint: .venv/installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports --no-cache --no-logo
	$(BIN)/python scripts/check_import_circles.py

$(BIN)/python:
	$(PYTHON) -m venv .venv

.venv/installed: pyproject.toml | $(BIN)/python
	$(BIN)/pip install --quiet --editable .
	touch $@

.venv/installed-dev: pyproject.toml | $(BIN)/python
	$(BIN)/pip install --quiet --editable ".[dev]"
	touch $@ .venv/installed

.tools/installed: scripts/install-servers | .venv/installed-dev
	$(BIN)/python scripts/install-servers
	mkdir -p .tools
	touch $@
