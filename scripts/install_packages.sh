#!/usr/bin/env bash
# Installs the Debian packages that are missing, with sudo unless run as root.
# Usage: install_packages.sh [PACKAGE...]    The default is every line of packages.txt.
set -euo pipefail

packages=("$@")
if ((${#packages[@]} == 0)); then
  mapfile -t packages <"$(dirname "$0")/packages.txt"
fi

installed_packages=$(dpkg-query --show --showformat='${db:Status-Status} ${Package}\n' | sed -n 's/^installed //p')
missing_packages=()
for package in "${packages[@]}"; do
  # Any Go toolchain on PATH replaces Debian's.
  if [[ $package == golang-go ]] && command -v go >/dev/null; then continue; fi
  grep --quiet --line-regexp --fixed-strings "$package" <<<"$installed_packages" || missing_packages+=("$package")
done
((${#missing_packages[@]} > 0)) || exit 0

echo "Installing ${missing_packages[*]}"
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
