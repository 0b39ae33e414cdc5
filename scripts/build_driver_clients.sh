#!/usr/bin/env bash
# Builds the Go, Java, Node.js and Rust programs of tests/drivers in build/drivers, installing missing toolchains.
set -euo pipefail
cd "$(dirname "$0")/.."

install_if_missing() {
  local program=$1
  shift
  command -v "$program" > /dev/null || scripts/install_packages.sh "$@"
}

install_if_missing javac default-jdk-headless
install_if_missing mvn maven
install_if_missing npm nodejs npm
# Debian's default rustc is too old for the driver.
install_if_missing cargo cargo-web rustc-web

# The package managers work on a copy, so that their lock files stay out of the source tree.
mkdir -p build/drivers
cp --recursive --preserve=timestamps tests/drivers/. build/drivers
cd build/drivers

(cd go && export GOFLAGS=-buildvcs=false && go build -o client . && go build -o pairs/ ./pairs && go build -o load/ ./load &&
  go build -o recommended/ ./recommended) &
process_ids=($!)
(cd java && mvn --quiet --batch-mode dependency:copy-dependencies && javac -cp 'target/dependency/*' ./*.java ./*/*.java) &
process_ids+=($!)
(cd node && npm install --silent --no-audit --no-fund) &
process_ids+=($!)
(cd rust && cargo build --quiet --target-dir target) &
process_ids+=($!)
for process_id in "${process_ids[@]}"; do
  wait "$process_id"
done
