# Sourced by scripts/test and .ci/run: runs named steps, continues after a failure and reports each step's duration.

source scripts/host.sh

step_results=()
failed_step_count=0
log_directory=${CARGO_TARGET_DIR:-target}/test-logs
mkdir -p "$log_directory"

# Usage: record_step NAME EXIT_STATUS SECONDS
record_step() {
  local verdict=ok
  (($2 == 0)) || { verdict=FAILED; failed_step_count=$((failed_step_count + 1)); }
  step_results+=("$(printf '%-7s%5d s  %s' "$verdict" "$3" "$1")")
}

# Usage: run_step NAME COMMAND...
run_step() {
  local name=$1 start_seconds=$SECONDS start_ticks steal_percent status=0
  shift
  echo "==> $name"
  start_ticks=$(read_steal_ticks)
  "$@" || status=1
  steal_percent=$(compute_steal_percent $start_ticks)
  ((steal_percent == 0 || SECONDS - start_seconds < 10)) || name+=" (the host took $steal_percent% of the CPU time)"
  record_step "$name" $status $((SECONDS - start_seconds))
}

declare -A background_process_ids
failed_background_steps=()
# The output goes to NAME.log in log_directory. Usage: start_background_step NAME COMMAND...
start_background_step() {
  rm -f "$log_directory/$1.seconds"
  (
    # A background job may ignore these, and the programs under test would inherit that.
    trap - INT QUIT
    SECONDS=0 status=0
    "${@:2}" || status=1
    echo $SECONDS >"$log_directory/$1.seconds"
    exit $status
  ) >"$log_directory/$1.log" 2>&1 &
  background_process_ids[$1]=$!
}

# Prints the output of a failed step. Usage: wait_for_background_step NAME DESCRIPTION
wait_for_background_step() {
  local status=0
  echo "==> $2"
  wait "${background_process_ids[$1]}" || { status=1; cat "$log_directory/$1.log"; failed_background_steps+=("$1"); }
  record_step "$2 (in the background)" $status "$(cat "$log_directory/$1.seconds" || echo 0)"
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
  ' | cut -c 1-1500
}

# For steps that the following ones depend on.
exit_after_failure() {
  ((failed_step_count == 0)) || { print_step_results; exit 1; }
}

# With --tests, the programs get the dependency features of `cargo test`, which therefore does not rebuild them.
build_programs_and_tests() {
  cargo build --locked --release --workspace --bins --tests
}

# The lock lets a second caller wait for a running installation.
install_python_packages() {
  flock 9 && { [ -x .venv/bin/pip ] || python3 -m venv .venv; } &&
    .venv/bin/pip install --quiet --disable-pip-version-check --requirement requirements-dev.txt
} 9>"$log_directory/venv.lock"
