#!/usr/bin/env bash
# Checks formatting and the uses of co_await, then runs clang-tidy, ruff, mypy and go vet.
# Usage: lint.sh [FILE...]    The default is every file in the repository.
# clang-tidy needs a configured build/release with its generated Protocol Buffers headers.
set -euo pipefail

root=$(realpath "$(dirname "$0")/..")
if (($# > 0)); then
  mapfile -t files < <(realpath --relative-to="$root" "$@")
else
  mapfile -t files < <(git -C "$root" ls-files)
fi
cd "$root"
scripts/install_packages.sh clang-format clang-tidy
make --silent python-environment

select_files() { printf '%s\n' "${files[@]}" | grep --extended-regexp "$1" || true; }
mapfile -t cpp_files < <(select_files '\.(cc|h)$')
mapfile -t source_files < <(select_files '^(src|tests)/.*\.cc$')
mapfile -t python_files < <(select_files '\.py$')
mapfile -t go_files < <(select_files '\.go$')

failed_checks=()
run_check() {
  local name=$1
  shift
  echo "lint: $name"
  "$@" || failed_checks+=("$name")
}

check_go_files() {
  ! gofmt -l "${go_files[@]}" | grep . || return 1
  # A newer toolchain would accept library functions that Debian's lacks.
  scripts/install_packages.sh golang-1.19-go
  local module_file oldest_go=/usr/lib/go-1.19/bin/go
  while read -r module_file; do
    if [[ -n $(select_files "^$(dirname "$module_file")/.*\.go$") ]]; then
      (cd "$(dirname "$module_file")" && "$oldest_go" vet ./...) || return 1
    fi
  done < <(git ls-files --cached --others --exclude-standard '*go.mod')
}

if ((${#cpp_files[@]} > 0)); then
  run_check clang-format clang-format --dry-run --Werror "${cpp_files[@]}"
  run_check coroutines build/venv/bin/python scripts/check_coroutines.py "${cpp_files[@]}"
fi
if ((${#source_files[@]} > 0)); then
  run_check clang-tidy build/venv/bin/python scripts/run_clang_tidy.py "${source_files[@]}"
fi
if ((${#python_files[@]} > 0)); then
  run_check "ruff format" build/venv/bin/ruff format --quiet --diff "${python_files[@]}"
  run_check "ruff check" build/venv/bin/ruff check --quiet "${python_files[@]}"
  run_check mypy build/venv/bin/mypy "${python_files[@]}"
fi
if ((${#go_files[@]} > 0)); then
  run_check "gofmt and go vet" check_go_files
fi

if ((${#failed_checks[@]} > 0)); then
  printf 'lint: %s failed\n' "${failed_checks[@]}" >&2
  exit 1
fi
