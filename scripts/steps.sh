# Sourced by scripts/test and .ci/run: runs named steps, continues after a failure and reports each step's duration.

step_results=()
failed_step_count=0
log_directory=${CARGO_TARGET_DIR:-target}/test-logs
mkdir -p "$log_directory"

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

# Prints one line for each failed test of scripts/test, because a CI service may keep only the end of the output.
print_failed_tests() {
  cat "$log_directory"/{rust,python}.log 2>/dev/null | awk '
    function start_failure(text) { if (failure != "") print failure message; failure = text; message = ""; line_count = 0 }
    /^---- .* stdout ----$/ { start_failure("FAILED " $2 " -"); next }
    /^(FAILED|ERROR) [^ ]+\.py|^ *process didn.t exit successfully/ { start_failure($0); next }
    /^(failures:|stack backtrace:|note: run with|running [0-9]+ test|SKIPPED |[0-9]+ (passed|failed|error))/ { start_failure("") }
    # The output of a Rust test before its panic or error is dropped.
    sub(/^(thread .* panicked at|Error:) /, "") { message = ""; line_count = 0 }
    NF && line_count++ < 4 { message = message " " $0 }
    END { start_failure("") }
  ' | cut -c 1-500
}

# For steps that the following ones depend on.
exit_after_failure() {
  ((failed_step_count == 0)) || { print_step_results; exit 1; }
}

install_python_packages() {
  { [ -x .venv/bin/pip ] || python3 -m venv .venv; } &&
    .venv/bin/pip install --quiet --disable-pip-version-check --requirement requirements-dev.txt
}
