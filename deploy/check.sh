#!/usr/bin/env bash
# Checks the files of this directory, and runs a cluster behind a real HAProxy and under a real Prometheus.
set -euo pipefail
cd "$(dirname "$0")"

missing_packages=()
for package in haproxy prometheus shellcheck; do
  command -v "$package" >/dev/null || missing_packages+=("$package")
done
command -v systemd-analyze >/dev/null || missing_packages+=(systemd)
if ((${#missing_packages[@]} > 0)); then
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "${missing_packages[@]}"
fi

shellcheck check.sh rolling-restart
haproxy -c -f haproxy.cfg
promtool check config prometheus.yml
promtool test rules alerts.test.yml
sed -n 's/.*- alert: //p' alerts.yml | while read -r alert; do
  grep -qx "### $alert" ../docs/monitoring.md || { echo "$alert has no runbook" && exit 1; }
  grep -q "alertname=\"$alert\"" alerts.test.yml || { echo "$alert has no test" && exit 1; }
done

# systemd-analyze requires the executable to exist, and only warns about an unknown setting.
unit_directory=$(mktemp -d)
trap 'rm -r "$unit_directory"' EXIT
sed 's|/usr/local/bin/ruvo|/bin/true|' ruvo.service >"$unit_directory/ruvo.service"
warnings=$(systemd-analyze verify "$unit_directory/ruvo.service" 2>&1)
[[ $warnings != *ruvo.service* ]] || { echo "$warnings" && exit 1; }

cargo test --locked --workspace --test cluster -- --ignored deployment::
