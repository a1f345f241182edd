PYTHON ?= python3
BIN := .venv/bin
# A test of a whole cluster needs about a core. With two on each core, some run out of time.
JOBS ?= $(shell $(PYTHON) -c "import os; print(min(24, max(2, len(os.sched_getaffinity(0)) * 3 // 4)))")
PYTEST = PATH="$(CURDIR)/.tools/bin:$(CURDIR)/$(BIN):$$PATH" $(BIN)/pytest --durations 10
PARALLEL = -n $(JOBS) --dist worksteal

.PHONY: demo docs test test-heavy test-slow test-all lint

demo: .venv/installed
	$(BIN)/ebbtide demo

docs: .venv/installed-dev
	$(BIN)/python -m tests.docs.reference

test: .venv/installed-dev .tools/installed
	$(PYTEST) $(PARALLEL) -m quick

# Among all the others, these would starve them or be starved.
test-heavy: .venv/installed-dev .tools/installed .tools/fetched-mpi4py-tests
	$(PYTEST) -n $$(( ($(JOBS) + 3) / 4 )) --dist loadfile -m heavy

test-slow: test-heavy
	$(PYTEST) $(PARALLEL) -m "not quick and not heavy"

test-all: test-heavy
	$(PYTEST) $(PARALLEL) -m "not heavy"

lint: .venv/installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports --no-cache --no-logo
	$(BIN)/python scripts/check_import_circles.py
	$(BIN)/python -m tests.mutation.check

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

# On a loaded host this download takes most of a minute, which is no part of the test that uses it.
.tools/fetched-mpi4py-tests: .venv/installed-dev
	PATH="$(CURDIR)/$(BIN):$$PATH" $(BIN)/python -c "from tests.programs.mpi4py_suite import suite_folder; suite_folder()"
	touch $@
