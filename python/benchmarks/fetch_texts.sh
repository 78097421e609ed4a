#!/usr/bin/env bash
# Usage: fetch_texts.sh OUTPUT_DIRECTORY
# Writes the text sets of the honest matrix from Debian packages: one directory per set, one file per language.
set -euo pipefail
output_directory=$(realpath -m "$1")
package_directory=$(mktemp -d)
trap 'rm -rf "$package_directory"' EXIT
cd "$package_directory"

# Usage: extract_text OUTPUT_FILE PACKAGE FIND_EXPRESSION...
extract_text() {
  apt-get download -qq "$2"
  dpkg -x "$2"_*.deb "$2"
  mkdir -p "texts/$(dirname "$1")"
  find "$2" -type f "${@:3}" -print0 | LC_ALL=C sort -z | xargs -0 zcat --force >"texts/$1"
}

fortune_files=(-path '*/games/fortunes/*' ! -name '*.dat')
extract_text tuning/1-python.txt python3-django -name '*.py'
extract_text tuning/2-go.txt golang-golang-x-tools-dev -name '*.go'
extract_text tuning/3-english.txt fortunes "${fortune_files[@]}"
extract_text tuning/4-chinese.txt fortunes-zh "${fortune_files[@]}"
extract_text evaluation/1-german.txt fortunes-de "${fortune_files[@]}"
extract_text evaluation/2-perl.txt libbio-perl-perl -name '*.pm'
extract_text evaluation/3-c.txt libc6-dev -name '*.h'
extract_text evaluation/4-russian.txt fortunes-ru "${fortune_files[@]}"
extract_text large/1-english.txt dict-gcide -name '*.dict.dz'
mkdir -p "$(dirname "$output_directory")"
mv --no-target-directory texts "$output_directory"
