# Every script of a test starts with these. The scripts under test do not.
unset BASH_ENV
set -euo pipefail

fail() { echo "FAILED: $*" >&2; exit 1; }

# Waits until a command succeeds. The test's own limit ends a hang, and the last line then says where.
await() {
  echo "$SECONDS s: awaiting $1" >&2
  until eval "$1"; do sleep 0.3; done
}

expect() { eval "$1" || fail "$1"; }
