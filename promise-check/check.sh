#!/usr/bin/env bash
# Runs the formatter, linters, type checker and unit tests of this directory. It needs shellcheck.
set -euo pipefail
cd "$(dirname "$0")"
source environment.sh requirements-lint.txt

shellcheck run ./*.sh
ruff format --no-cache --check .
ruff check --no-cache .
MYPYPATH=$generated_directory${MYPYPATH:+:$MYPYPATH} mypy --follow-imports silent --cache-dir "$target_directory/promise-check/mypy" .
pytest --quiet -p no:cacheprovider
