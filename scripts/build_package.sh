#!/usr/bin/env bash
# Packs build/release/tidemark, its systemd unit, its configuration and the manual as tidemark_VERSION_ARCH.deb.
# Usage: build_package.sh OUTPUT_DIRECTORY
set -euo pipefail
output_directory=$(realpath "$1")
cd "$(dirname "$0")/.."
umask 022

version=$(build/release/tidemark --version | cut --delimiter ' ' --fields 2)
architecture=$(dpkg --print-architecture)
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
root=$work_directory/debian/tidemark

# Symbol names stay, for stack traces and profiles.
install -D build/release/tidemark "$root/usr/bin/tidemark"
strip --strip-debug "$root/usr/bin/tidemark"
install -D --mode 644 --target-directory "$root/lib/systemd/system" packaging/tidemark.service
install -D --mode 640 --target-directory "$root/etc/tidemark" packaging/tidemark.toml
install -D --mode 644 --target-directory "$root/usr/share/tidemark" packaging/alerts.yml
mkdir --parents "$root/usr/share/doc/tidemark"
cp --recursive --no-preserve=mode docs "$root/usr/share/doc/tidemark"
install -D --target-directory "$root/DEBIAN" packaging/debian/{postinst,prerm}
echo /etc/tidemark/tidemark.toml >"$root/DEBIAN/conffiles"

# dpkg-shlibdeps runs only in a source tree that has this file.
touch "$work_directory/debian/control"
libraries=$(cd "$work_directory" && dpkg-shlibdeps --warnings=0 -O "$root/usr/bin/tidemark")
cat >"$root/DEBIAN/control" <<END
Package: tidemark
Version: $version
Architecture: $architecture
Maintainer: The Tidemark developers <root@localhost>
Section: database
Priority: optional
Installed-Size: $(du --summarize --block-size 1K "$root" | cut --fields 1)
Depends: adduser, procps, tzdata, ${libraries#shlibs:Depends=}
Description: sharded, multi-writer, three-region database that speaks CQL
 One binary runs a node, a local test cluster and the administrative commands.
END
dpkg-deb --root-owner-group -Zzstd --build "$root" "$output_directory/tidemark_${version}_$architecture.deb"
