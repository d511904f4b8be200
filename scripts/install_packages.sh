#!/bin/bash
# Usage: install_packages.sh GROUP...
# Installs the packages of these groups in packages.txt that are missing, with sudo unless root.
set -euo pipefail

missing_packages=()
declare -A flags
while read -r group package flag; do
  if [[ -n $group && " $* " == *" $group "* ]] &&
    [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>&1) != installed ]]; then
    missing_packages+=("$package")
    flags[$package]=$flag
  fi
done <"$(dirname "$0")/../packages.txt"
((${#missing_packages[@]})) || exit 0

echo "Installing ${missing_packages[*]}"
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
"${apt_get[@]}" update
selected_packages=()
for package in "${missing_packages[@]}"; do
  if [[ ${flags[$package]} != optional || -n $(apt-cache madison "$package") ]]; then
    selected_packages+=("$package")
  fi
done
"${apt_get[@]}" install --yes --no-install-recommends "${selected_packages[@]}"
