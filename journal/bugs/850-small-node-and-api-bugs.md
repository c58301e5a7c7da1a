# Bug 850: small bugs of the node and its API

Model testers found them on 04284e4, most by reading.

| How it showed | Fix |
|---|---|
| A percent-encoded query integer could exceed 2^63 - 1 | The decoded value is checked |
| `/v1/status` gave `supply` to a monitoring token | It is null for that token |
| An account opening that expired kept its charge | It is refunded |
| `genesis entry` and `membership rotate` accepted addresses that no peer can dial | They use the configuration's check, which now also checks the host |
| A `data_dir` that is not UTF-8 passed `node check`, and `tree` then refused every import | The configuration is refused |
| SIGHUP killed a node before its API had started | The handler is installed with that of SIGTERM |
| `qledger signer` ignored SIGTERM as process 1, and left its directory with mode 0755 | It handles the signal, and restricts the directory |
| A parent of `data_dir` with mode 0711 failed every start | The file system is synced instead. No test covers it, because CI runs as root |
| SIGTERM with a paused signer exited with 1 | The close waits longer than a signer request. No test covers it |

**Test.** `test_bug_850_*` in `testing/system/deployment/test_node_input_validation.py` and `crates/node/api/src/opening_budgets.rs`.

**Cost.** None measured.
