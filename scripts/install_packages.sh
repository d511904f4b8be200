#!/bin/bash
# Usage: install_packages.sh GROUP...
# Installs the packages of these groups in packages.txt that are missing, with sudo unless root.
set -euo pipefail

missing_packages=()
while read -r group package; do
  if [[ -n $group && " $* " == *" $group "* ]] &&
    [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>&1) != installed ]]; then
    missing_packages+=("$package")
  fi
done <"$(dirname "$0")/../packages.txt"
((${#missing_packages[@]})) || exit 0

echo "Installing ${missing_packages[*]}"
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
