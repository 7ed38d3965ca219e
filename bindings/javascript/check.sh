#!/usr/bin/env bash
# Lints the sources, installs the packages $1 (ruvo) and $2 (ruvo-web) outside the checkout, and type-checks and runs the tests
# and the web chat there. It needs both packages built in the checkout, and `ruvo`, `chromium` and `openssl` on the PATH.
set -euo pipefail
packages=("$(realpath "$1")" "$(realpath "$2")")
checkout=$(realpath "$(dirname "$0")/../..")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

cd "$checkout"
for package in "${packages[@]}"; do
    [[ $package == *-"$(ruvo --version | cut -d ' ' -f 2)".tgz ]] || { echo "$package lacks the version of ruvo" >&2; exit 1; }
done
(
    npm run --silent lint
    # shellcheck source=bindings/web/toolchain.sh
    source bindings/web/toolchain.sh
    CLIPPY_CONF_DIR=$checkout/bindings/web cargo clippy --quiet --locked --profile web --target "$WASM_TARGET" \
        --package ruvo-js -- --deny warnings
) &

# The lock file gives the tools their versions.
cp package.json package-lock.json "$work_directory"
git ls-files --cached --others --exclude-standard -z bindings/javascript/{test,tsconfig.base.json} examples |
    xargs --null cp --parents --target-directory "$work_directory"
cd "$work_directory"
npm pkg set --json workspaces='["examples/web-chat"]'
npm pkg set --workspace examples/web-chat "dependencies.ruvo-web=file:${packages[1]}"
npm install --silent --no-audit --no-fund "${packages[@]}"
npx --no-install tsc --project examples/web-chat
npx --no-install tsc --project bindings/javascript/test
node --test --test-concurrency 3 --test-timeout 600000 --test-reporter spec bindings/javascript/test/dist/*.test.js
wait $!
