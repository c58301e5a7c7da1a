# Sourced by scripts/test and .ci/run: runs named steps, continues after a failure and reports each step's duration.

step_results=()
failed_step_count=0

# Usage: run_step NAME COMMAND...
run_step() {
  local name=$1 start_seconds=$SECONDS verdict=ok
  shift
  echo "==> $name"
  "$@" || { verdict=FAILED; failed_step_count=$((failed_step_count + 1)); }
  step_results+=("$(printf '%-7s%5d s  %s' "$verdict" $((SECONDS - start_seconds)) "$name")")
}

print_step_results() {
  printf '%s\n' "" "${step_results[@]}"
}

# For steps that the following ones depend on.
exit_after_failure() {
  ((failed_step_count == 0)) || { print_step_results; exit 1; }
}

install_python_packages() {
  { [ -x .venv/bin/pip ] || python3 -m venv .venv; } &&
    .venv/bin/pip install --quiet --disable-pip-version-check --requirement requirements-dev.txt
}
