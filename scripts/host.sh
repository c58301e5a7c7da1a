# Sourced by scripts/steps.sh: measures the machine that runs the tests.

# `nproc` ignores a container's CPU quota.
count_cores() {
  local core_count quota=max period
  core_count=$(nproc)
  [ ! -r /sys/fs/cgroup/cpu.max ] || read -r quota period </sys/fs/cgroup/cpu.max
  [ "$quota" = max ] || ((quota >= core_count * period)) || core_count=$(((quota + period - 1) / period))
  echo "$core_count"
}

# Prints the CPU ticks that a virtual machine's host has taken, and all ticks in which the machine wanted to run.
read_steal_ticks() {
  awk '/^cpu / { print $9, $2 + $3 + $4 + $7 + $8 + $9 }' /proc/stat
}

# Usage: compute_steal_percent STEAL_TICKS BUSY_TICKS, with an earlier output of read_steal_ticks.
compute_steal_percent() {
  local steal_ticks busy_ticks
  read -r steal_ticks busy_ticks < <(read_steal_ticks)
  echo $((100 * (steal_ticks - $1) / (busy_ticks - $2 + 1)))
}

MAX_STEAL_PERCENT=10
# All waits of one run together.
remaining_host_wait_s=900

# A host takes time only from a core that has work, so this keeps half of them busy for 2 s.
measure_steal_percent() {
  local start_ticks core_count
  start_ticks=$(read_steal_ticks) core_count=$(count_cores)
  seq $(((core_count + 1) / 2)) | xargs -P 0 -I INDEX timeout 2 sh -c 'while :; do :; done' || true
  compute_steal_percent $start_ticks
}

# Waits in CI while the host is busy, for a limited time.
wait_for_quiet_host() {
  local steal_percent
  [ -n "${CI:-}" ] || return 0
  while steal_percent=$(measure_steal_percent) && ((steal_percent > MAX_STEAL_PERCENT && remaining_host_wait_s > 0)); do
    echo "the host takes $steal_percent% of the CPU time; waiting for at most $remaining_host_wait_s s"
    sleep 18
    remaining_host_wait_s=$((remaining_host_wait_s - 20))
  done
}

# Prints a directory in memory if it has room and can hold programs, because one fsync on a shared disk can take seconds.
select_temporary_directory() {
  local required_kib=$(((4 + $(count_cores) / 2) << 20))
  if [ -w /dev/shm ] && ! grep -q ' /dev/shm .*noexec' /proc/mounts &&
    (($(df --output=avail /dev/shm | tail -n 1) >= required_kib)) &&
    (($(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo) >= 2 * required_kib)); then
    echo /dev/shm
  else
    echo "${TMPDIR:-/tmp}"
  fi
}
