# Bug 206: `--cancel` leaves a retry pending

A model tester found it on 04284e4. `pay --cancel` on a second machine reported a row as `rejected`, and the first machine's pending retry then paid it.

**Cause.** A rejected row got a next generation only with `--retry-rejected`, so the cancel consumed nothing.

**Fix.** `--cancel` cancels the next generation of every unpaid row, also after an earlier cancel, and repeats that until its own cancel is the row's last result. It sends no marker, so that the documented `--retry-rejected` after a cancel still pays.

**Test.** `test_bug_206_cancel_stops_the_pending_retry_of_another_copy` in `crates/cli/tests/operations/pay_copies.rs`. With the program of 04284e4, the retry settled.

**Cost.** Each `--cancel` uses one of a row's 127 generations, and needs the key and a block.
