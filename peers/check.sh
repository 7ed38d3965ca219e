#!/usr/bin/env bash
# Runs the formatters, linters and type checker on this directory. It needs shellcheck, and installs the Python tools.
set -euo pipefail
cd "$(dirname "$0")"
tool_directory=../target/peers

shellcheck ./*.sh
python3 -m venv ../target/python
PATH=../target/python/bin:$PATH
pip install --quiet --disable-pip-version-check -r requirements-lint.txt
ruff format --no-cache --check .
ruff check --no-cache .
mypy --cache-dir "$tool_directory/mypy" .
cargo fmt --check
cargo clippy --locked --target-dir "$tool_directory" -- --deny warnings
