#!/usr/bin/env bash
# Installs the wheel $1 in a new environment outside the checkout, and runs the linter, the type checker and the tests.
# It needs `ruvo` and `ruvo-chat` on the PATH.
set -euo pipefail
wheel=$(realpath "$1")
source_directory=$(realpath "$(dirname "$0")")
work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT

python3 -m venv "$work_directory/python"
PATH=$work_directory/python/bin:$PATH
pip install --quiet --disable-pip-version-check -r "$source_directory/requirements-test.txt" "$wheel"

cd "$source_directory"
ruff format --no-cache --check .
ruff check --no-cache .
mypy --cache-dir "$work_directory/mypy" ./*.py benchmark examples tests
cd "$work_directory"
# Checks the package as it is installed, with its generated stub.
cp -r python/lib/python*/site-packages/ruvo .
mypy --strict ruvo
rm -r ruvo
"$source_directory/../with-cluster" pytest --quiet -p no:cacheprovider "$source_directory/tests"
