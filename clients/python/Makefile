ROOT := $(abspath ../..)
PYTHON ?= python3
BIN := $(CURDIR)/.venv/bin

.PHONY: test lint

# The tests build the server from this checkout unless SHARDLINE_BIN names one.
# Many of them start clusters and count seconds, so each of pytest's processes gets four cores.
test: .venv/installed
	OPENBLAS_NUM_THREADS=1 $(BIN)/pytest -q -n $$(( ($$(nproc 2>/dev/null || sysctl -n hw.ncpu) + 3) / 4 ))

lint: .venv/installed
	$(BIN)/ruff check $(ROOT)
	$(BIN)/ruff format --check $(ROOT)
	$(BIN)/mypy

.venv/installed: pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[test,lint]'
	touch $@
