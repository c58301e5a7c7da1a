# The memory that a chain's limits need

**Problem.** The default limits need about 31 GiB at 400M accounts, and nothing told an operator so before the kernel killed the node.

**Measurement.** Four validators on one loaded machine, caches of 16 MB, one run, with 61fe9b97's executors. Resident MiB:

| | The node: anonymous; files | Each executor |
|---|---|---|
| Idle, 1M accounts | 19-21; 75-76 | 3-4 |
| Idle, 10M accounts | 102-103; 487-488 | 11-15 |
| **Bytes per account** | **9.6; 48** | **0.9-1.3** |
| 1M accounts, 0.9M hashes (bulks at 30,000/s) | 156-167; 95-98 | 46-59 |
| The same run at 8.1M hashes | 313-317; 220-221 | 219-249 |
| **Bytes per hash** | **22-23; 18** | **25-28** |

The formula adds 3 bytes per account for the changed accounts' slots and values (calculated). Its buffers cover what remained at 450,000/s with 40M accounts: about 550 MiB in the node and 230 MiB
in an executor. The figures before rule version 4 are from earlier profiles. No larger state was measured for this.

| Option | Result |
|---|---|
| Refuse to start | Rejected. The sum is for a full window, which most chains never reach, and an upgrade would stop nodes that work |
| Check after the ledger has opened | Rejected. Loading the state can already exhaust the memory, and `node check` cannot open a running node's ledger |
| **Warn, from the newest checkpoint's head and layout** | Kept. It needs no lock and no new file. A change of `window_limit` shows only at a start or check after the next checkpoint |
