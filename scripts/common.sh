# shellcheck shell=bash
# What the scripts share. Sourcing it moves to the top of the checkout.

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

cores=$(nproc)
# How many compilers, linters or unit tests run at once.
: "${HALVARD_JOBS:=$cores}"
cache=${XDG_CACHE_HOME:-$HOME/.cache}/halvard
# Debian's Python, which sees Debian's numpy and pytest whatever else is on the PATH.
# shellcheck disable=SC2034
python=/usr/bin/python3
# The unit tests that start real etcd members, which give a request up if the disk is slow.
# shellcheck disable=SC2034
with_etcd='^Etcd(Store|Alarm)Test\.'

say() { printf '==> %s\n' "$*" >&2; }

die() {
  printf '%s: %s\n' "$0" "$*" >&2
  exit 1
}

as_root() {
  if [ "$(id -u)" = 0 ]; then
    "$@"
  elif command -v sudo >/dev/null; then
    sudo "$@"
  else
    die "this needs root, and there is no sudo. As root, run: $*"
  fi
}

apt_get() {
  as_root env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 "$@"
}

# install_missing LIST...: installs what is missing of scripts/packages/LIST.txt.
install_missing() {
  command -v dpkg-query >/dev/null || {
    say "This is not Debian: install the equivalents of scripts/packages/*.txt yourself."
    return
  }
  local list package missing=()
  for list in "$@"; do
    while read -r package; do
      [ "$(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null)" = installed ] ||
        missing+=("$package")
    done < <(grep -v '^#' "scripts/packages/$list.txt")
  done
  # Node.js often comes from elsewhere, and then conflicts with Debian's npm.
  command -v npm >/dev/null || missing+=(npm)
  [ ${#missing[@]} -gt 0 ] || return 0

  say "Installing ${missing[*]}"
  apt_get update
  # These packages would start a system-wide server. Halvard and its tests run their own.
  local servers=()
  if [ -d /run/systemd/system ]; then
    for package in "${missing[@]}"; do
      case $package in etcd-server | prometheus) servers+=("${package%-server}.service") ;; esac
    done
  fi
  [ ${#servers[@]} = 0 ] || as_root systemctl mask --quiet --runtime "${servers[@]}"
  apt_get install -y --no-install-recommends "${missing[@]}" >/dev/null
  if [ ${#servers[@]} != 0 ]; then
    as_root systemctl unmask --quiet --runtime "${servers[@]}"
    as_root systemctl disable --quiet --now "${servers[@]}"
  fi
}

# conda_prefix PACKAGE...: prints the folder of a cached conda-forge environment with these.
# Fails if there is none and no micromamba to make it.
conda_prefix() {
  local prefix
  prefix=$cache/conda-$(printf '%s\n' "$@" | sha256sum | cut -c1-12)
  if [ ! -e "$prefix/complete" ]; then
    command -v micromamba >/dev/null || return 1
    say "Installing $* from conda-forge"
    mkdir -p "$cache"
    # shellcheck disable=SC2016
    flock "$cache/conda.lock" bash -c '[ -e "$0/complete" ] || {
      rm -rf "$0" && micromamba create -q -y -p "$0" -c conda-forge "$@" && touch "$0/complete"
    }' "$prefix" "$@" >&2 || return 1
  fi
  echo "$prefix"
}

# epics_base: prints the folder of $EPICS_BASE, or else of conda-forge's EPICS Base.
epics_base() {
  local prefix
  if compgen -G "${EPICS_BASE-}/lib/*/libdbCore.a" >/dev/null; then
    echo "$EPICS_BASE"
  else
    prefix=$(conda_prefix epics-base=7.0.9 epics-base-static-libs=7.0.9) && echo "$prefix/epics"
  fi
}

# configure FOLDER [CMAKE OPTION...]
configure() {
  cmake -B "$1" -G Ninja --log-level=WARNING "${@:2}" >/dev/null
}

# configure_release [CMAKE OPTION...]: a new build joins each folder's files (cmake/unity.cmake).
configure_release() {
  local unity=() rdkafka epics
  [ -e build/CMakeCache.txt ] || unity=(-DHALVARD_UNITY=ON)
  rdkafka=$(conda_prefix 'librdkafka>=2.6.1,<3') ||
    say "Using the system's librdkafka. If it is older than 2.6.1, the bridge will refuse SCRAM."
  epics=$(epics_base) || say "Without micromamba or EPICS_BASE, \`halvard epics\` is left out."
  configure build -DCMAKE_BUILD_TYPE=Release -DHALVARD_RDKAFKA="$rdkafka" \
    -DHALVARD_EPICS_BASE="$epics" "${unity[@]}" "$@"
}

# compile FOLDER [TARGET...]: a compiler can take 2 GiB, so memory limits the jobs too.
# It gives way to any tests that are running.
compile() {
  local room
  room=$(awk '/^MemAvailable/ { print int($2 / 2097152) + 1 }' /proc/meminfo)
  nice -n "${niceness:-10}" ninja -C "$1" -j "$((room < HALVARD_JOBS ? room : HALVARD_JOBS))" \
    "${@:2}"
}

# unit_tests FOLDER [CTEST OPTION...]
unit_tests() {
  # Seconds until a test is taken for hung. A sanitizer slows the simulations several times over.
  local limit=600
  case $1 in *-asan | *-tsan) limit=1200 ;; esac
  ctest --test-dir "$1" -j "$HALVARD_JOBS" --timeout "$limit" --output-on-failure --no-tests=error \
    ${HALVARD_REPORT:+--output-junit "$HALVARD_REPORT"} "${@:2}" |
    grep -v -E '^ +Start +[0-9]+:| Passed +[0-9.]+ sec$'
}

# python_tests FOLDER [PYTEST OPTION...]
python_tests() {
  HALVARD=$PWD/$1/halvard "$python" -m pytest \
    -n "${HALVARD_CLUSTERS:-$((cores / 2))}" --dist loadgroup \
    ${HALVARD_REPORT:+"--junitxml=$HALVARD_REPORT"} "${@:2}"
}

# allotments: prints the folder by which one user's tests share out the cores and the disk.
allotments() {
  mkdir -p "$cache/allotments" && echo "$cache/allotments"
}

# find_peers: tells the tests where the programs are that they compare against.
find_peers() {
  local science prefix
  mapfile -t science < <(grep -v '^#' scripts/packages/conda.txt)
  if prefix=$(conda_prefix "${science[@]}"); then
    export HALVARD_CONDA_PYTHON=$prefix/bin/python
  else
    say "No micromamba: the tests that need ${science[*]} from conda-forge will skip."
  fi
  HALVARD_EPICS_BASE=$(epics_base || true)
  export HALVARD_EPICS_BASE
}

# new_results KIND: prints a new folder for logs and times, which outlasts the checkout.
new_results() {
  mkdir -p "$cache/results" && mktemp -d "$cache/results/$1-$(date +%Y%m%d-%H%M%S)-XXX"
}
